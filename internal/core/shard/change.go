package shard

import (
	"cmp"

	"prearm/internal/core/ledger"
	"prearm/internal/core/planner"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// This file says how much budget the plans in force take, and how far they have followed a change of contract.

// needs returns the smallest budget whose 105% ceiling covers the plans in force.
func (s *Shard) needs() unit.Watts {
	return s.budgetFor(s.ledger.Ceiling.Needs(s.assignment.Terms.Product))
}

// budgetFor returns the smallest budget whose ceiling has the given size, and room for hidden plans.
func (s *Shard) budgetFor(size unit.Watts) unit.Watts {
	return ((size+s.ledger.Hidden)*100 + contract.CeilingPercent - 1) / contract.CeilingPercent
}

// mustKeep returns the budget that the shard may neither lend nor return. That is what it needs, unless
// static responses have outlasted their product. No droop line covers those, so promise 5 has three limits in its place.
func (s *Shard) mustKeep() unit.Watts {
	if !s.outlasted() {
		return s.needs() + s.presumedMargin()
	}
	// With no crossing, no share grows beside static responses. The old contract then bounds the fleet at every level.
	return max(s.fleetNeeds(cmp.Or(s.assignment.Crossing, plan.Deepest)), s.regionNeeds()) + s.presumedMargin()
}

// presumedMargin returns the budget for those responses that are presumed to be over, and yet go on by a faulty sensor.
func (s *Shard) presumedMargin() unit.Watts {
	policy := s.handover()
	policy.Retired = s.ledger.PresumedOver
	return policy.SensorMargin(true)
}

// doubt returns how much of that margin the shard's budget has no room for.
func (s *Shard) doubt() unit.Watts {
	spare := max(0, s.budgetWith(s.loans.borrowed().outstanding)-s.needs())
	return max(0, s.presumedMargin()-spare)
}

// fleetNeeds returns the budget that keeps the fleet within promise 5 while static responses outlast their product.
// At levels shallower than the crossing, the limit is the old, static contract, and the line need not cover them.
func (s *Shard) fleetNeeds(crossing plan.Level) unit.Watts {
	return s.budgetFor(s.ledger.Ceiling.NeedsFrom(crossing))
}

// regionNeeds returns the budget that keeps the region within promise 5, both beside such responses and after them.
func (s *Shard) regionNeeds() unit.Watts {
	ceiling := s.ledger.Ceiling.Deferred(s.roster.largest, plan.Deepest) // a region may be one rating over
	besideResponses := ceiling.NeedsAbove(s.staticPeak)
	afterResponses := s.ledger.Planned.Needs(contract.Droop)
	return s.budgetFor(max(besideResponses, afterResponses))
}

// outlasted reports whether the ceiling still has a part that the product's curve cannot cover at any size.
func (s *Shard) outlasted() bool {
	return s.ledger.Ceiling.Needs(s.assignment.Terms.Product) == ledger.Unbounded
}

// noteStaticPeak runs at every entry.
func (s *Shard) noteStaticPeak() {
	if !s.outlasted() {
		s.staticPeak, s.heardPeak, s.outlastedSince = 0, 0, 0
		return
	}
	s.outlastedSince = cmp.Or(s.outlastedSince, s.ledger.Now.Slow)
	off := s.ledger.Responses.Steps[0]
	if s.loadsComingBack() {
		off = min(off, s.ledger.ResponsesNotYetDue()) // the peak is an allowance, so it must not be overstated
	} else {
		s.heardPeak = 0 // promise 5 remembers a peak only for as long as loads take to come back
	}
	s.staticPeak = max(s.staticPeak, off)
	// The allowance is never above the static limit, which falls as a loan is returned.
	limit := s.budgetWith(s.loans.borrowed().outstanding).Percent(contract.CeilingPercent)
	s.heardPeak = min(max(s.heardPeak, off-s.ledger.Overdue), limit)
}

// loadsComingBack reports whether more than a few homes are released, and still have their load off. A home whose
// sensor is stuck has not been released, so no number of those can make this true.
func (s *Shard) loadsComingBack() bool { return s.ledger.Holding-s.ledger.Frozen > minQuorum }

// staticLoads returns what the planner must allow for while the loads of static responses come back under droop.
func (s *Shard) staticLoads() planner.StaticLoads {
	if !s.outlasted() || !s.loadsComingBack() {
		return planner.StaticLoads{}
	}
	// One check-in period is held back, since the shard may have heard late of the change.
	l, terms := &s.ledger, &s.assignment.Terms
	due := s.outlastedSince.Add(terms.Lease - terms.CheckIn)
	return planner.StaticLoads{
		Peak:     s.heardPeak,
		StillOff: min(l.Responses.Steps[0], l.ResponsesAfter(max(0, due.Sub(l.Now.Slow)))),
	}
}

func (s *Shard) shrunk() bool { return s.fits(s.needs()) }

// fitsStatic is what shrunk would be under the static product.
func (s *Shard) fitsStatic() bool { return s.fits(s.budgetFor(s.ledger.Ceiling.Total)) }

// fits reports whether the loans are within the assignment, and leave the shard the budget that it needs.
func (s *Shard) fits(needs unit.Watts) bool {
	share, borrowed := s.assignment.Share, s.loans.borrowed().outstanding
	return !s.relearning() && s.loans.lent().outstanding <= share &&
		borrowed <= share.Percent(s.assignment.Cover) && needs <= s.ownBudget()+borrowed
}

// plansFit reports whether the shard has cut its plans as far as it can. Only running responses may still be
// over its budget.
func (s *Shard) plansFit() bool {
	l, budget := &s.ledger, s.budgetWith(s.loans.borrowed().outstanding)
	switch {
	case s.relearning():
		return false
	case s.needs() <= budget:
		return true
	case l.Hidden > 0:
		return false
	case l.AboutToLeave() > s.handover().Step():
		return false // other shares would be cut, to leave room for responses that there are not
	case l.Leased.Over(s.assignment.Terms.Product, budget.Percent(contract.CeilingPercent)) > s.roster.largest:
		// A home that has yet to take its cut may hold its old plan for longer than its response runs (promise 5).
		return false
	case s.outlasted():
		staticPlans := l.Ceiling.Steps[0] > l.Responses.Steps[0]
		// A larger droop share could not take the place of such a loan: it adds next to nothing near the trigger.
		needsLoan := budget > s.ownBudget() && s.mustKeep() > s.ownBudget()
		return !staticPlans && !needsLoan && s.regionNeeds() <= budget
	case l.Responses.Total > 0 && s.budgetFor(l.Planned.Needs(s.assignment.Terms.Product)) <= budget &&
		s.needs() <= budget+s.roster.largest*100/contract.CeilingPercent:
		// A region may be one rating over. So a stuck sensor's response costs the others its excess, and no more (promise 8).
		return true
	default:
		return l.Ceiling.Within(s.assignment.Terms.Product, budget.Percent(contract.CeilingPercent), &l.Responses)
	}
}

// excess returns how much more than its share the shard has in use or on loan. That cannot rise under one assignment.
func (s *Shard) excess() unit.Watts {
	inUse := s.needs()
	if s.outlasted() {
		inUse = s.fleetNeeds(s.assignment.Crossing)
	}
	overdrawn := max(0, s.loans.lent().outstanding-s.assignment.Share)
	return overdrawn + s.doubt() + max(0, inUse-s.budgetWith(s.loans.borrowed().outstanding))
}

// outlasting returns how much of that excess only responses take, under the static product.
func (s *Shard) outlasting() unit.Watts {
	l := &s.ledger
	return max(0, s.budgetFor(l.Ceiling.Total)-max(s.budgetFor(l.Leased.Total), s.budgetWith(s.loans.borrowed().outstanding)))
}

// budgetWith returns the shard's own budget, and what the assignment leaves of a loan.
func (s *Shard) budgetWith(loan unit.Watts) unit.Watts {
	return s.ownBudget() + loan*unit.Watts(WholeCut-s.assignment.LoanCut)/WholeCut
}

// loanFor returns the least loan of which the assignment leaves the given watts.
func (s *Shard) loanFor(watts unit.Watts) unit.Watts {
	left := unit.Watts(max(1, WholeCut-s.assignment.LoanCut))
	return (min(watts, ledger.Unbounded/WholeCut)*WholeCut + left - 1) / left
}
