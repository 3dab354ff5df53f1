package planner

import (
	"testing"

	"pgregory.net/rapid"

	"prearm/internal/core/ledger"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// Promise 5.
func TestNoPreferenceCanRaiseAShareThroughTheCeiling(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		watts := func(name string, least, most int) unit.Watts {
			return unit.Watts(rapid.IntRange(least, most).Draw(t, name))
		}
		b := Budget{Product: contract.Static, Target: 100_000, Limit: watts("limit", 0, 110_000), FillCeiling: rapid.Bool().Draw(t, "fill")}
		inForce := watts("in force", 90_000, 110_000)
		a := ledger.Account{Switched: rapid.Bool().Draw(t, "switched"), Offer: watts("offer", 1, 22_000)}
		d := newDecision(&a, static(watts("planned", 0, 90_000), inForce), b, 0, 0)
		got := d.fit(watts("wanted", 0, 50_000))
		if got.Watts > 0 && inForce+got.Watts > min(b.Limit, b.Target).Percent(contract.CeilingPercent) {
			t.Fatalf("%d W are granted beside %d W", got.Watts, inForce)
		}
	})
}
