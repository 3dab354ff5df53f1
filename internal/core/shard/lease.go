package shard

import (
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

// shallowLevels are the first sixth of the droop staircase.
const shallowLevels = plan.Deepest / 6

// lease returns the length of a device's lease.
//
// In a staggered region half of the devices get one that is a check-in interval shorter,
// as though they had missed a renewal. Each device's cut is fixed, so a renewal never ends
// sooner than the plan before it. The intervals vary as true ones do, so the second half's
// leases start to end just as fast as the first half's stop.
//
// The shallow steps of the droop staircase are all in the first half. A lender must keep
// the slope of its steepest step, and one at level 1 holds thirty times its watts.
func (a *Assignment) lease(id checkin.DeviceID, c plan.Curve) time.Duration {
	if !a.Staggered {
		return a.Terms.Lease
	}
	fixed := newDraw(id, 0)
	shallow := c.Level > 0 && c.Level <= shallowLevels
	if shallow || fixed.phase%2 == 1 {
		return a.Terms.Lease - fixed.usual(a.Terms.CheckIn)
	}
	return a.Terms.Lease
}

// leastLeaseLeft returns how little of its lease a device may have left when it renews on time.
func (a *Assignment) leastLeaseLeft() time.Duration {
	longestInterval := a.Terms.LongestInterval()
	if a.Staggered {
		return a.Terms.Lease - 2*longestInterval
	}
	return a.Terms.Lease - longestInterval
}
