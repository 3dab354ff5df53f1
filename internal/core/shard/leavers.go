package shard

import (
	"prearm/internal/core/ledger"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// leaversOffer returns how much of its offer counts for a home that is leaving. It gives up its share only while the
// floor covers the target. So however many leave at once, they go as fast as others take over, and the shard is short
// by one home at most. They all go if nobody has power to spare, or if a gap outlasts a lease and the return of load:
// a home that offers power and never takes it must not stop a move (promise 8). After the lease alone every home has been
// asked, so they wait on only while something may yet change: the spare power may be all in loads too large to fit.
// While plans are being relearnt, only those go that the shard does not need.
func (s *Shard) leaversOffer(a *ledger.Account, offer, target unit.Watts) unit.Watts {
	l, counted := &s.ledger, a.Floor().Watts
	switch {
	case s.learning() && l.Floor.Total-counted < target: // nobody can be given its share yet, and its own floor may be forgotten
		s.leaversWaitUntil = 0
		return offer
	case l.Floor.Total >= target:
		s.leaversWaitUntil = 0
		return 0
	case counted == 0, l.Fillable <= l.Planned.Total:
		return 0
	case s.leaversWaitUntil == 0:
		s.leaversWaitUntil = l.Now.Slow.Add(s.assignment.Terms.Lease + plan.ReturnWindow)
	case l.Now.Slow > s.leaversWaitUntil:
		return 0
	case l.Now.Slow.Add(plan.ReturnWindow) > s.leaversWaitUntil && s.plansAtRest():
		return 0
	}
	if a.Switched {
		return offer // it can shed only all that it draws
	}
	return min(offer, counted)
}

// plansAtRest reports whether no home is in a dip, no raise is on its way, and no room under the ceiling is yet to come free.
func (s *Shard) plansAtRest() bool {
	l := &s.ledger
	return l.Frozen == 0 && l.Ceiling.Total-l.Headroom <= l.Floor.Total
}
