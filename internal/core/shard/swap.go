package shard

import (
	"cmp"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/handover"
	"prearm/internal/core/ledger"
	"prearm/internal/core/planner"
	"prearm/protocol/admission"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A region gains a product only as others let go of it, and a home's share passes to another only once its room is free.
// Meanwhile homes keep their plans of the earlier product, which takes no room that they did not have.
// See journal/swapping-products.md.

const (
	// swapMargin is how long before the end of a change's one lease the last such plan ends.
	swapMargin = time.Second
	// leastKeptLease is the shortest lease of such a plan. It outlasts the loss of a leader.
	leastKeptLease = 6 * time.Second
)

// A swap is the shard's last change of product.
type swap struct {
	// renews says that plans of the product that it turned from may have new leases. Any other is kept only for the rest of its own.
	renews bool
	from   contract.Product
	// ends is the shard's age when no plan of an earlier product may be valid any more (promise 5).
	ends time.Duration
}

func (w swap) append(b []byte) []byte {
	if b = wire.Uint(b, w.ends); w.ends == 0 {
		return b
	}
	return w.from.Append(wire.Flags(b, w.renews))
}

func readSwap(r *wire.Reader) (w swap) {
	if w.ends = time.Duration(r.Uint()); w.ends != 0 {
		r.Flags(&w.renews)
		w.from = contract.ReadProduct(r)
	}
	return w
}

// swapTo returns the swap that an assignment of another product begins. There is none if the shard has missed a turn.
// It renews no plan unless it is told when the change began, nor if the plans have yet to follow a smaller share, whose lease may end sooner.
func (s *Shard) swapTo(o *directive.Assignment) swap {
	from, left := s.assignment.Terms.Product, min(s.assignment.Terms.Lease, o.Terms.Lease)-swapMargin
	if o.Kept == 0 {
		return swap{from: from, ends: s.log.Age + max(0, left)}
	}
	if left -= max(0, s.log.Now.Sub(o.TurnedAt)); from != o.TurnedFrom || left <= 0 {
		return swap{}
	}
	return swap{s.budgetFor(s.ledger.Leased.Needs(from)) <= s.budget().Target, from, s.log.Age + left}
}

// swapLeft returns the longest lease that a plan of the earlier product may have.
func (s *Shard) swapLeft() time.Duration { return (s.swap.ends - s.log.Age).Truncate(time.Millisecond) }

// kept returns the budget that the shard has beyond its share, for any product but the present.
func (s *Shard) kept() unit.Watts {
	if s.assignment.Kept == 0 || s.swapLeft() <= 0 || s.learning() {
		return 0
	}
	return max(0, s.assignment.Kept-max(0, s.away()-s.assignment.Share))
}

// lacking returns how much of its product the shard still waits for, once it can no longer make that up with the earlier one.
// It is nothing if the usual surplus of plans covers it.
func (s *Shard) lacking() unit.Watts {
	if a := &s.assignment; a.Kept > a.Share.Percent(planner.Aim-100) && s.kept() == 0 {
		return a.Kept
	}
	return 0
}

// replacesLoads reports whether switched loads have yet to leave their shares to batteries. The more room those have, the faster that goes.
func (s *Shard) replacesLoads() bool {
	return admission.BatteriesOnly(s.assignment.Terms.Product) && s.ledger.PlannedSwitched > 0 && s.assignment.Kept == 0 && s.ledger.Holding == 0
}

// outlastsResponses reports whether the shard is turning to a longer product while responses run. The loads that cannot last that long
// drop out as they turn, and keep their room until they are back. So what other room there is must be filled beforehand.
func (s *Shard) outlastsResponses() bool {
	before := s.swap.from.Endurance
	return s.swapLeft() > 0 && before > 0 && before < s.assignment.Terms.Sustain && s.assignment.Kept == 0 && s.ledger.Holding > 0 && s.leftovers() > 0
}

// keepsEarlier reports whether a curve is of a product that the shard is leaving in a swap.
func (s *Shard) keepsEarlier(c plan.Curve) bool {
	return s.swap.ends > s.log.Age && c.Watts > 0 && !s.assignment.Terms.Product.Granted(c)
}

// keptLease returns the longest lease with which the request's home may be sent such a curve.
func (s *Shard) keptLease(c plan.Curve) time.Duration {
	if s.swap.renews && s.swap.from.Granted(c) {
		return s.swapLeft()
	}
	return min(s.swapLeft(), s.request.Left)
}

// renewableFor returns how much longer plans of the earlier product are renewed. That stops while their homes
// still have time to ask for the next.
func (s *Shard) renewableFor() time.Duration {
	return s.swapLeft() - max(s.assignment.Terms.Lease/10, leastKeptLease)
}

// hasTimeToKeep reports whether the request's home may be sent such a curve once more.
func (s *Shard) hasTimeToKeep(c plan.Curve) bool {
	return s.keepsEarlier(c) && s.renewableFor() > 0 && s.keptLease(c) > leastKeptLease && !s.learning()
}

// homeIsIdle reports whether the request's home is in no activation, and gives nothing.
func (s *Shard) homeIsIdle() bool { return !s.request.Frozen && s.request.Holding.Watts == 0 }

// mayKeep reports whether a home holds such a plan, and may keep it. With room in the present product, only a load at rest
// needs to, or a home that cannot serve that product. Any other turns as it is, or gives way in part.
func (s *Shard) mayKeep(a *ledger.Account, b planner.Budget, suited bool) bool {
	if !s.hasTimeToKeep(a.Gives(a.Held.Curve)) || s.outgrewResponse(a) {
		return false
	}
	return b.Kept > 0 || (a.Switched || !suited) && s.homeIsIdle() && !a.Deaf()
}

// mostEarlier returns how much of a target may still be in such plans. It falls to nothing in the last sixth of a
// lease, so that a swap which is late gives up only what it needs to catch up.
func (s *Shard) mostEarlier(target unit.Watts) unit.Watts {
	ramp := s.assignment.Terms.Lease / 6
	return handover.Portion(target, unit.Watts(min(max(0, s.renewableFor()), ramp)), unit.Watts(ramp))
}

// earlierWithinPart returns how many watts of earlier products, as steep as those in force, fit the shard's part of their share beside one more home.
// The fleet group passes a part on to its region's other shards only once they do.
func (s *Shard) earlierWithinPart() unit.Watts {
	l, a := &s.ledger, &s.assignment
	part, needs := max(0, cmp.Or(a.Resale.From, a.Share)+s.loans.borrowed().outstanding-s.away()-l.Flattened), s.leftovers()
	if needs <= part {
		return ledger.Unbounded
	}
	return handover.Portion(l.Ceiling.Total-l.ByShape[a.Terms.Product.Shape].Total, part, needs) - s.roster.Largest()
}

// passesPart reports whether loads keep an earlier product's plans here, until the region's other shards have their part.
// A loan would count against that product's share too, and drive them out.
func (s *Shard) passesPart() bool {
	l, a := &s.ledger, &s.assignment
	return a.Split && a.Kept == 0 && s.renewableFor() > 0 && l.PlannedEarlier(a.Terms.Product) > 0 && !s.handingOver()
}
