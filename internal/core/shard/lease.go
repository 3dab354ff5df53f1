package shard

import (
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

// shallowLevels are the first sixth of the droop staircase: levels 1 to 5.
const shallowLevels = plan.Deepest / 6

// lease returns the length of a device's lease.
//
// In a staggered region half of the devices get a lease that is one check-in interval shorter, as
// though they had missed a renewal. Each device's cut is fixed, so a renewal never ends sooner than
// the plan before it. The cuts vary as real intervals do, so if the region is cut off, the longer
// leases start to end just as the shorter ones finish, at an even rate.
//
// The shallow steps of the droop staircase all get the shorter lease. A lender must keep enough budget
// for the slope of its steepest step, and a step at level 1 needs thirty times its watts.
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
