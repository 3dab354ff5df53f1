package planner

import (
	"testing"

	"prearm/internal/core/ledger"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Promise 5. Five loads of 3 kW are still off, and other batteries have plans for 23 kW.
func TestARestedBatteryGivesUpWhatLoadsThatAreOffStillTake(t *testing.T) {
	b := Budget{Product: contract.FCRDUp, Target: 35_000, Limit: 35_000, Over: true}
	for responses, want := range map[unit.Watts]unit.Watts{15_000: 1750, 37_500: 2500, 50_000: 3000} {
		others := static(23_000, 38_000)
		others.Barred, others.LoadsBarred, others.UnplannedResponses, others.Responses.Total = 15_000, 5, 15_000, responses
		a := ledger.Account{Offer: 3000}
		a.Held.Curve = plan.Curve{Shape: plan.Line, Rules: b.Product.GrantedRules(), Watts: 3000}
		if got, _ := Decide(&a, others, b, 0, 0); got.Watts != want {
			t.Errorf("beside %d W of responses it keeps %d W, want %d W", responses, got.Watts, want)
		}
	}
}
