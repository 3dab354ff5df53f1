package planner

import (
	"math/rand/v2"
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

// The fleet is turning from the static product. Switched loads offer over half of the power, but batteries hold most of the budget.
func TestAStepLeavesRoomOnTheLineForBatteriesThatHaveYetToTurn(t *testing.T) {
	const target, batteries, switched, car = 200_000, 130_000, 62_000, 7_360
	others := ledger.Totals{PlannedSwitched: switched, Offered: 400_000, OfferedSwitched: 216_000}
	others.Planned = ledger.Sum{Total: batteries + switched, Line: batteries / 2}
	others.Planned.Steps[0] = batteries/2 + switched
	d := decision{a: &ledger.Account{Switched: true, Offer: car}, others: &others, Budget: Budget{Product: contract.Droop, Target: target, Limit: target}}

	turned := ledger.Sum{Total: batteries + car, Line: batteries}
	turned.Steps[d.shallowest(car)] = car
	if needs := turned.Needs(contract.Droop); needs > d.ceiling() {
		t.Errorf("the car's step and the batteries need a line of %d W, and the ceiling is %d W", needs, d.ceiling())
	}
}

// V1192. A deep step has left, so the plans need 104 kW of line. Headroom keeps the plans at 95%, and batteries have power to spare.
func TestAStepMovesDownWhereItsDentKeepsARegionShort(t *testing.T) {
	a := ledger.Account{Switched: true, Offer: 6000}
	a.Held.Curve = plan.Curve{Watts: 6000, Level: 12}
	others := ledger.Totals{Planned: ledger.Sum{Total: 89_000, Line: 89_000}, PlannedHeadroom: 8000}
	d := newDecision(&a, &others, Budget{Product: contract.Droop, Target: 100_000, Limit: 100_000}, 0, 0)
	if level := d.flatten(6000); level <= 12 {
		t.Errorf("it stays at level %d", level)
	}
}

// Promise 5, V5600. A budget has shrunk, and its loads check in one by one. The region may be cut off after any of them.
func TestTheStepsThatAreRenewedFitASmallerLineInAnyOrder(t *testing.T) {
	const line, watts = 20_000, 3000
	b := Budget{Product: contract.Droop, Target: 35_000, Limit: 35_000, Over: true}
	for seed := range uint64(100) {
		levels := []plan.Level{2, 5, 8, 11, 23}
		planned := ledger.Sum{Total: line + 4*watts, Line: line} // without the one that checks in
		for _, level := range levels {
			planned.Steps[level] += watts
		}
		renewed := ledger.Sum{Total: line, Line: line}
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(levels)) {
			a := ledger.Account{Switched: true, Offer: watts}
			a.Held.Curve = plan.Curve{Watts: watts, Level: levels[i]}
			planned.Steps[levels[i]] -= watts
			d := newDecision(&a, &ledger.Totals{Planned: planned}, b, 0, 0)
			level := d.flatten(watts)
			planned.Steps[level] += watts
			renewed.Steps[level] += watts
			renewed.Total += watts
			if needs := renewed.Needs(b.Product); needs > b.ceiling() {
				t.Fatalf("seed %d: with the step of level %d at %d, the renewed plans need %d W, and the ceiling is %d W", seed, levels[i], level, needs, b.ceiling())
			}
		}
	}
}
