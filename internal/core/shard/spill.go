package shard

import (
	"slices"

	"prearm/internal/core/handover"
	"prearm/internal/core/planner"
	"prearm/internal/core/standby"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A shard passes on budget as soon as its ceiling allows, and a dip may then get more from it than the buyer tolerates of
// what it has kept. That is its spill, and whoever gains the budget leaves room for it. See journal/tolerance.md.

// A Spill is what a dip would get from a shard, beyond the tolerance of the budget that it has kept.
type Spill struct {
	_ struct{} `cbor:",toarray"`

	// Plans is that of its plans and responses. It is negative if they leave some of the tolerance free.
	Plans unit.Watts
	// Fallbacks are those of its homes whose leases have ended. They may have no power, and give nothing.
	Fallbacks unit.Watts
}

func (s Spill) append(b []byte) []byte { return wire.Uint(wire.Int(b, s.Plans), s.Fallbacks) }

func readSpill(r *wire.Reader) Spill {
	return Spill{Plans: unit.Watts(r.Int()), Fallbacks: unit.Watts(r.Uint())}
}

func (s *Shard) spill() Spill {
	l := &s.ledger
	given := l.Ceiling.Total - l.Headroom - l.Stuck // a home may be responding by a plan that has been cut
	return Spill{Plans: given - planner.Tolerated(s.assignment.Terms.Product, max(s.held(), s.needs())), Fallbacks: l.Lapsed}
}

// spillTo returns a borrower's part of a lender's spill.
func (m *Summary) spillTo(loan Loan) Spill {
	part := func(watts unit.Watts) unit.Watts {
		return handover.Portion(max(0, watts), min(loan.Outstanding(), m.Lent), m.Lent)
	}
	return Spill{Plans: part(m.Spill.Plans) - part(-m.Spill.Plans), Fallbacks: part(m.Spill.Fallbacks)}
}

// lendersSpill adds up the shard's parts of its lenders' spills. One whose share it has taken over says nothing, but all its leases have ended.
func (s *Shard) lendersSpill(neighbours []Neighbour) (sum Spill) {
	for _, n := range neighbours {
		i := slices.IndexFunc(s.loans.accounts, func(l Loan) bool { return l.Lender == n.Shard && l.Outstanding() > 0 })
		if i < 0 {
			continue
		}
		if n.Unheard && slices.ContainsFunc(s.loans.takeovers, func(t standby.Takeover) bool { return t.Shard == n.Shard && t.Taken > 0 && !t.Closed }) {
			loan := s.loans.accounts[i].Outstanding()
			n.Spill = Spill{Plans: -loan.Percent(handover.SensorPercent), Fallbacks: loan.Percent(s.assignment.Terms.Fallback)}
		}
		sum.Plans, sum.Fallbacks = sum.Plans+n.Spill.Plans, sum.Fallbacks+n.Spill.Fallbacks
	}
	return sum
}

// spilt returns [planner.Budget.Spill]. Only batteries can give way by so little. A shard that awaits its share has had the room kept from it already.
func (s *Shard) spilt(target unit.Watts) unit.Watts {
	l, lenders := &s.ledger, s.loans.spill
	if s.assignment.Awaiting {
		return 0
	}
	room := planner.RoomForFallbacks(target)
	spill := min(l.Lapsed+lenders.Fallbacks, room) + lenders.Plans
	return max(0, min(spill, (l.Planned.Total-l.PlannedSwitched)/2))
}
