package planner

import (
	"testing"

	"prearm/internal/core/ledger"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func TestAStepLargerThanTheToleranceIsALastResort(t *testing.T) {
	b := Budget{Product: contract.StaticFCRDUp, Target: 100_000, Limit: 100_000}
	for _, c := range []struct {
		offer, want unit.Watts
		recalled    bool
	}{{3680, 3680, false}, {7360, 0, false}, {7360, 7360, true}} {
		var a ledger.Account
		a.Switched, a.Offer, a.Recalled = true, c.offer, c.recalled
		if got, recall := Decide(&a, new(ledger.Totals), b, 1, 0); got.Watts != c.want || recall != (c.want == 0) {
			t.Errorf("%+v: it is given %d W, and recalled: %v", c, got.Watts, recall)
		}
	}
}
