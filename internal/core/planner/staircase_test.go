package planner

import (
	"testing"

	"prearm/internal/core/ledger"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Batteries hold 96 kW and one load 6 kW. At level 10 that load needs 18 kW of
// line, which a budget of 125 kW has room for. One of 100 kW has 9 kW.
func TestAStepMovesDownWhenTheBudgetShrinks(t *testing.T) {
	for target, want := range map[unit.Watts]plan.Level{125_000: 10, 100_000: 20} {
		a := ledger.Account{Switched: true, Offer: 6000, Holding: plan.Curve{Watts: 6000, Level: 10}}
		a.Held.Curve = a.Holding
		batteries := ledger.Sum{Total: 96_000, Line: 96_000}
		others := ledger.Totals{Planned: batteries, Floor: batteries, Ceiling: batteries, Offered: 200_000}
		got, _ := Decide(&a, &others, Budget{Product: contract.Droop, Target: target, Limit: 125_000}, 0, 0)
		if got != (plan.Curve{Watts: 6000, Level: want}) {
			t.Errorf("under a budget of %d W it gets %v, want level %d", target, got, want)
		}
	}
}
