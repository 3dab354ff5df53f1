package planner

import (
	"prearm/internal/core/ledger"
	"prearm/protocol/plan"
)

// Replace raises a curve, in a shard that is relearning its plans, to fill a gap with what other homes have given up.
func Replace(a *ledger.Account, others *ledger.Totals, b Budget, c plan.Curve) plan.Curve {
	b.Limit = b.Target
	d := newDecision(a, others, b, 0, 0)
	if !d.atRest() || others.Planned.Total+c.Watts >= d.mark(low) {
		return c
	}
	vacated := others.Vacated(a, b.Product) - b.SensorMargin
	want := min(a.Offer, d.mark(Aim)-others.Planned.Total, vacated)
	if a.Switched {
		if want = a.Offer; want+a.Headroom(want) > vacated {
			return c
		}
	}
	if raised := d.fit(max(0, want)); raised.Watts > c.Watts && raised.Watts <= want {
		return raised
	}
	return c
}
