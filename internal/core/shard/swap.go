package shard

import (
	"time"

	"prearm/internal/core/handover"
	"prearm/internal/core/ledger"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A region gains a product only as others let go of it. Meanwhile its homes' plans of the earlier product are
// renewed, which takes no room that they did not have. See journal/swapping-products.md.

const (
	// swapMargin is how long before the end of a change's one lease the last such plan ends.
	swapMargin = time.Second
	// leastKeptLease is the shortest lease of such a plan. It outlasts the loss of a leader.
	leastKeptLease = 6 * time.Second
)

// A swap is the shard's last change of product.
type swap struct {
	from contract.Product
	// ends is the shard's age when no plan of that product may be valid any more (promise 5).
	ends time.Duration
}

func (w swap) append(b []byte) []byte {
	if b = wire.Uint(b, w.ends); w.ends == 0 {
		return b
	}
	return w.from.Append(b)
}

func readSwap(r *wire.Reader) (w swap) {
	if w.ends = time.Duration(r.Uint()); w.ends != 0 {
		w.from = contract.ReadProduct(r)
	}
	return w
}

// swapTo returns the swap that an assignment of another product begins. There is none if the plans have yet to
// follow an earlier change, whose lease ends sooner, or if the shard has missed one.
func (s *Shard) swapTo(o *Assignment) swap {
	from, lease := s.assignment.Terms.Product, min(s.assignment.Terms.Lease, o.Terms.Lease)
	left := lease - swapMargin - max(0, s.timeline.Now.Sub(o.TurnedAt))
	if o.Kept == 0 || from != o.TurnedFrom || left <= 0 || s.budgetFor(s.ledger.Leased.Needs(from)) > s.budget().Target {
		return swap{}
	}
	return swap{from, s.age + left}
}

// swapLeft returns the longest lease that a plan of the earlier product may have.
func (s *Shard) swapLeft() time.Duration { return (s.swap.ends - s.age).Truncate(time.Millisecond) }

// kept returns the budget that the shard has beyond its share, for any product but the present.
func (s *Shard) kept() unit.Watts {
	if s.assignment.Kept == 0 || s.swapLeft() <= 0 || s.learning() {
		return 0
	}
	return max(0, s.assignment.Kept-max(0, s.away()-s.assignment.Share))
}

// swapIsLate reports whether the shard still waits for room in its product, and can no longer make that up with the earlier one.
// It lacks so much that a full ceiling is within the buyer's tolerance.
func (s *Shard) swapIsLate() bool {
	return s.assignment.Kept > s.assignment.Share.Percent(contract.CeilingPercent-100-contract.TolerancePercent) && s.kept() == 0
}

// keepsEarlier reports whether a curve is of the product that the shard is leaving in a swap.
func (s *Shard) keepsEarlier(c plan.Curve) bool {
	return s.swap.ends > s.age && c.Watts > 0 && s.swap.from.Granted(c) && !s.assignment.Terms.Product.Granted(c)
}

// renewableFor returns how much longer plans of the earlier product are renewed. That stops while their homes
// still have time to ask for the next.
func (s *Shard) renewableFor() time.Duration {
	return s.swapLeft() - max(s.assignment.Terms.Lease/10, leastKeptLease)
}

// mayKeep reports whether a home holds such a plan, and it may be renewed.
func (s *Shard) mayKeep(a *ledger.Account) bool {
	return s.keepsEarlier(a.Gives(a.Held.Curve)) && s.renewableFor() > 0 && !s.outgrewResponse(a)
}

// mostEarlier returns how much of a target may still be in such plans. It falls to nothing in the last sixth of a
// lease, so that a swap which is late gives up only what it needs to catch up.
func (s *Shard) mostEarlier(target unit.Watts) unit.Watts {
	ramp := s.assignment.Terms.Lease / 6
	return handover.Portion(target, unit.Watts(min(max(0, s.renewableFor()), ramp)), unit.Watts(ramp))
}
