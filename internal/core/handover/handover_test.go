package handover

import (
	"testing"
	"time"

	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func TestOnlyARegionThatCanHandOverMuchIsStaggered(t *testing.T) {
	shares := map[string]unit.Watts{"north": 300, "central": 500, "coast": 200}
	full := map[string]int{"north": 100, "central": 100, "coast": 100}
	for _, c := range []struct {
		region string
		covers map[string]int
		lease  time.Duration
		want   bool
	}{
		{"north", nil, 2 * time.Minute, false},
		{"coast", nil, 2 * time.Minute, false},
		{"north", map[string]int{"north": 100}, 2 * time.Minute, false},
		{"north", map[string]int{"central": 40}, 2 * time.Minute, true},
		{"north", full, time.Minute, true},
		{"north", full, 30 * time.Second, false},
		{"coast", full, 2 * time.Minute, false},
	} {
		sold := contract.Contract{Terms: contract.NewTerms(contract.Static, c.lease, time.Hour), Shares: shares, Covers: c.covers}
		if got := Staggered(sold, c.region); got != c.want {
			t.Errorf("with covers of %v and a lease of %v, %s is staggered: %v", c.covers, c.lease, c.region, got)
		}
	}
}
