package shard

import (
	"prearm/internal/core/handover"
	"prearm/internal/core/planner"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// In a change of product the fleet keeps to what both contracts ask at the depth where they meet. A shard's part of that
// moves from its part of the earlier contract to its part of the new one. Homes turn at different rates in different shards,
// so that goes by the clock, and the parts always add up. See journal/tolerance.md.

// change returns the change of product that plans are to follow by depth, if there is one. A larger share waits for that
// only while its homes are due to turn, and only if the buyer would not pay for what a shallow dip could otherwise get.
func (s *Shard) change() planner.Change {
	a := &s.assignment
	own, c := a.Resale, planner.Change{Resale: a.FleetResale, Grows: a.Resale.To > a.Resale.From}
	since := a.Terms.Lease - swapMargin - s.swapLeft()
	if _, over := a.Terms.Product.Tolerance(); c.From == 0 || c.Grows && (since >= handover.OverdueAfter(a.Terms.CheckIn) || 100+over >= contract.CeilingPercent) {
		return planner.Change{}
	}
	first, now := c.Scale(own.From), own.To
	// After a dip every home turns at once.
	if period := a.Terms.CheckIn; 0 <= since && since < period && s.ledger.Now.Slow.Sub(s.calm.disturbed) > since {
		now = handover.Portion(first, unit.Watts(period-since), unit.Watts(period)) + handover.Portion(own.To, unit.Watts(since), unit.Watts(period))
		c.Paced = first != own.To
	}
	// Loans are cut and returned only as the earlier plans go, so both sides count on what will be left of them.
	left := func(loans unit.Watts) unit.Watts { return min(loans, c.Scale(loans)) }
	withLoans := func(share unit.Watts) unit.Watts {
		return max(0, share-left(s.away())) + min(s.borrowing(), left(s.loans.borrowed().outstanding))
	}
	c.Target, c.InDip, c.Owed = withLoans(now), withLoans(min(first, own.To)), withLoans(min(own.From, own.To))
	return c
}
