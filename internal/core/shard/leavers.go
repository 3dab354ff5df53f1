package shard

import (
	"prearm/internal/core/ledger"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// leaversOffer returns how much of its offer counts for a home that is leaving. It gives up its share only while the
// floor covers the target. So however many leave at once, they go as fast as others take over, and the shard is short
// by one home at most. They all go if nobody has power to spare, or if a gap outlasts a lease and the return of load:
// a home that offers power and never takes it must not stop a move (promise 8).
func (s *Shard) leaversOffer(a *ledger.Account, offer, target unit.Watts) unit.Watts {
	l, counted := &s.ledger, a.Floor().Watts
	switch {
	case l.Floor.Total >= target:
		s.roster.leaversWaitUntil = 0
		return 0
	case counted == 0, l.Fillable <= l.Planned.Total:
		return 0
	case s.roster.leaversWaitUntil == 0:
		s.roster.leaversWaitUntil = l.Now.Slow.Add(s.assignment.Terms.Lease + plan.ReturnWindow)
	case l.Now.Slow > s.roster.leaversWaitUntil:
		return 0
	}
	if a.Switched {
		return offer // it can shed only all that it draws
	}
	return min(offer, counted)
}
