package shard

import (
	"slices"

	"prearm/internal/core/handover"
	"prearm/internal/core/ledger"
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
	// Returning says that some of those responses are in no plan, and so end by themselves.
	Returning bool
	// Fallbacks are those of its homes whose leases have ended. They may have no power, and give nothing.
	Fallbacks unit.Watts
	// Doubled is the fallbacks whose homes' shares others hold: see [Shard.doubled].
	Doubled unit.Watts
}

func (s *Shard) spill() Spill {
	l := &s.ledger
	given := l.Ceiling.Total - l.Headroom - l.Stuck // a home may be responding by a plan that has been cut
	return Spill{
		Plans: given - planner.Tolerated(s.assignment.Terms.Product, max(s.held(), s.needs())), Returning: l.UnplannedResponses > l.Stuck,
		Fallbacks: l.Lapsed, Doubled: s.doubled(),
	}
}

// doubled returns the fallbacks of the shard's lapsed homes, less the part of its share that nobody arms. A shard whose
// share it has taken over says nothing, but all its leases have ended, so the taker speaks for its part of those.
func (s *Shard) doubled() unit.Watts {
	unarmed := max(0, s.handover().Gap()-s.loans.lent().notRecalled)
	if l := &s.ledger; l.Frozen > 0 { // silent homes' responses give what the others cannot offer
		unarmed = min(unarmed, max(0, s.ownBudget()-(l.Ceiling.Total-l.Headroom)))
	}
	watts := max(0, s.ledger.Lapsed-unarmed)
	for _, l := range s.loans.accounts {
		if l.Borrower == s.id && slices.ContainsFunc(s.loans.takeovers, func(t standby.Takeover) bool { return t.Shard == l.Lender && t.Taken > 0 && !t.Closed }) {
			watts += l.Outstanding().Percent(max(0, s.assignment.Terms.Fallback-handover.SensorPercent))
		}
	}
	return watts
}

// othersSpill is what a shard last heard of the others'.
type othersSpill struct {
	// lenders is its part of its lenders' [Spill.Plans].
	lenders unit.Watts
	// doubled and shares add up the other shards of its market.
	doubled, shares unit.Watts
}

func (o othersSpill) append(b []byte) []byte {
	return wire.Uint(wire.Uint(wire.Uint(b, o.lenders), o.doubled), o.shares)
}

func readOthersSpill(r *wire.Reader) othersSpill {
	return othersSpill{unit.Watts(r.Uint()), unit.Watts(r.Uint()), unit.Watts(r.Uint())}
}

func (s *Shard) hearSpill(neighbours []Neighbour) (sum othersSpill) {
	for _, n := range neighbours {
		if slices.ContainsFunc(s.loans.accounts, func(l Loan) bool { return l.Lender == n.Shard && l.Outstanding() > 0 }) {
			sum.lenders += n.Spill
		}
		if n.Market() == s.assignment.Market() {
			sum.doubled, sum.shares = sum.doubled+n.Doubled, sum.shares+n.Share
		}
	}
	return sum
}

// spilt returns [planner.Budget.Spill]. The buyer scores all of a market together, so each of its shards makes way for
// the same part of the fallbacks, and none comes nearer to its 97% than it must. Loads give way where batteries cannot.
// A shard that awaits its share has had the room kept from it already.
func (s *Shard) spilt(target unit.Watts) unit.Watts {
	l, others := &s.ledger, s.loans.spill
	if s.assignment.Awaiting {
		return 0
	}
	fallbacks := handover.Portion(s.doubled()+others.doubled, target, max(target, s.assignment.Share+others.shares))
	spill, largest := min(fallbacks+others.lenders, planner.MostSpill(target)), s.roster.Largest()
	if largest <= planner.FinestBand(target) {
		return min(spill, l.Planned.Total/2)
	}
	byBatteries := (l.Planned.Total - l.PlannedSwitched) / 2
	if byBatteries >= spill || fallbacks == 0 {
		return min(spill, byBatteries)
	}
	return max(byBatteries, min(planner.SpillForLoads(spill, largest, target), l.Planned.Total/2))
}

// yields reports whether others wait for responses of this shard that give more than the buyer tolerates of its share.
func (s *Shard) yields() bool {
	l := &s.ledger
	return s.assignment.Yielding && l.Responses.Total-l.Stuck > planner.Tolerated(s.assignment.Terms.Product, s.held())+l.Headroom
}

// withholding returns the budget by which to plan a home. One that is in a dip would respond at once, and the region
// owes nothing more until the release, when every home checks in.
func (s *Shard) withholding(b planner.Budget, a *ledger.Account) planner.Budget {
	if withheld := min(s.assignment.Withheld, b.Target, b.Limit); withheld > 0 && a.InDip() && !b.Over {
		b.Target, b.Limit = b.Target-withheld, b.Limit-withheld
	}
	return b
}
