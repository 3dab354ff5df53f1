package shard

import (
	"time"

	"prearm/internal/core/cadence"
	"prearm/internal/core/handover"
	"prearm/internal/core/ledger"
	"prearm/internal/core/moves"
	"prearm/internal/core/planner"
)

// This file decides when each device is to check in next.

// scheduleNext decides when the device is to be heard from again.
func (s *Shard) scheduleNext(c *contact, a *ledger.Account, d cadence.Draw, crowded bool) {
	period := s.assignment.Period(s.log.Now)
	c.confirm = a.Sent.Curve != a.Held.Curve || a.Sent.Sustain > a.Held.Sustain || a.MissedPlan() || s.ledger.SureFor(a) < 2*period ||
		c.travel.Presence() == moves.Leaving && c.fallbacks.sent < c.fallbacks.held

	if a.Offer > a.Sent.Curve.Watts {
		// A gap stays open until a device with spare power checks in, so in a small shard those check
		// in more often.
		period = min(period, max(2*recallDelay, time.Duration(s.roster.Served())*maxCheckInGap))
		if s.loans.marketHandingOver || s.loans.recalling || s.waitsToFill() {
			period = min(period, max(2*recallDelay, handover.SpareCheckIn(s.assignment.Terms.CheckIn)))
		}
	}
	if a.Offer > 0 && s.choosesHomes() {
		period = min(period, max(recallDelay, time.Duration(s.roster.Served())*scarceCheckInGap))
	}
	// The wait may last until the silent homes' leases end, and then there is little time left to replan.
	// A leaver takes each step of its move at a check-in, and its new region has nothing of it until the one after those.
	if s.assignment.Awaiting && s.loans.fleetHandingOver || c.travel.Presence() == moves.Leaving {
		period = min(period, max(recallDelay, handover.SpareCheckIn(s.assignment.Terms.CheckIn)))
	}
	if s.keepsEarlier(a.Sent.Curve) {
		period = min(period, s.earlierPeriod(a))
	}
	switch {
	case a.Recalled && s.keepsEarlier(a.Sent.Curve): // those that wait to leave must not come back together
		c.next = cadence.Between(leastPeriod, min(recallDelay, period*5/4), d.Interval)
	case a.Recalled:
		soon := min(recallDelay, period*3/4)
		c.next = cadence.Between(soon, soon*5/4, d.Interval)
	case crowded || !a.Sure():
		c.next = d.AfterCrowd(period)
	default:
		c.next = d.Usual(period)
	}
	if a.Holding.Watts > 0 && !a.Frozen && s.loans.borrowed().outstanding > 0 {
		c.next = min(c.next, s.untilRestored(a)) // a lender may want its share then
	}
}

// leastPeriod leaves a home's acknowledgement time to arrive before its next request.
const leastPeriod = recallDelay / 4

// earlierPeriod returns the period of a home that keeps an earlier product's plan. Another region waits for that room, and
// only such a home's check-in frees any. So the fewer are left, the more often they come.
func (s *Shard) earlierPeriod(a *ledger.Account) time.Duration {
	alike := time.Duration(s.ledger.PlannedEarlier(s.assignment.Terms.Product) / a.Sent.Curve.Watts)
	usual := max(recallDelay, min(handover.SpareCheckIn(s.assignment.Terms.CheckIn), s.swapLeft()/6))
	return min(usual, max(leastPeriod, alike*maxCheckInGap))
}

// scarceCheckInGap is the mean time between check-ins in a shard that must choose its homes.
const scarceCheckInGap = 10 * time.Millisecond

// choosesHomes reports whether the loads' headroom leaves the shard no surplus. It then gains only by an exchange of homes, or
// by moving a step, and each of those waits for a certain home's check-in.
func (s *Shard) choosesHomes() bool {
	l, target := &s.ledger, s.ownBudget()+s.borrowing()
	return l.Frozen == 0 && planner.Displaced(l.PlannedHeadroom, target) > 0 && l.Planned.Total < target
}
