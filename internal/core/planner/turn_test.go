package planner

import (
	"testing"

	"prearm/internal/core/ledger"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A region turns from 60 kW of static to 70 kW of droop, for which its chargers are too slow.
func TestASlowLoadWaitsForAnOpenGapInATurnByDepth(t *testing.T) {
	const charger = 7360
	b := Budget{Product: contract.Droop, Target: 70_000, Limit: 70_000, MostEarlier: 70_000}
	b.Change = Change{Resale: Resale{From: 100_000, To: 110_000}, Target: 66_800, Owed: 60_000, Grows: true, Paced: true}
	for planned, want := range map[unit.Watts]unit.Watts{53_000: 0, 48_000: charger} {
		var a ledger.Account
		a.Switched, a.Offer = true, charger
		a.Held.Curve = plan.Curve{Watts: charger, Rules: contract.Static.GrantedRules()}
		var others ledger.Totals
		others.Planned.Total, others.Floor.Total, others.Fillable = planned, planned, 200_000
		if got, recall := Turn(&a, &others, b, false, 1, 0); got.Watts != want || recall != (want > 0) {
			t.Errorf("beside %d W it keeps %d W, and is recalled: %v", planned, got.Watts, recall)
		}
	}
}
