package planner

import (
	"testing"

	"prearm/internal/core/ledger"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
)

// Promise 5. Another load has been sent to the deepest level, but its plan at the first is valid until it acknowledges that.
func TestARespondingHomeIsNotRaisedIntoTheRoomOfAPlanThatIsStillValid(t *testing.T) {
	b := Budget{Product: contract.Droop, Target: 100_000, Limit: 100_000, Over: true}
	var others ledger.Totals
	others.Planned = ledger.Sum{Total: 17_000, Line: 14_000}
	others.Leased = others.Planned
	others.Planned.Steps[plan.Deepest], others.Leased.Steps[1] = 3000, 3000

	var a ledger.Account
	a.Offer, a.Holding = 5000, plan.Curve{Watts: 5000, Shape: plan.Line, Rules: b.Product.Rules}
	if got := BesideResponse(&a, &others, b); got.Watts != 1000 {
		t.Errorf("the line has room for 1000 W, and the battery is given %d W", got.Watts)
	}
	a.Held.Curve = a.Holding
	if got := BesideResponse(&a, &others, b); got != a.Held.Curve {
		t.Errorf("a plan that it already held is cut to %d W", got.Watts)
	}
}
