package reserve

import (
	"slices"
	"testing"
	"time"

	"prearm/api"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func TestAPreviewWarnsOfTermsThatTheHomesEnergyWouldNotLastFor(t *testing.T) {
	sold := func(lease, sustain time.Duration) contract.Schedule {
		terms := contract.NewTerms(contract.Static, lease*time.Minute, sustain*time.Minute)
		return contract.Schedule{Standing: contract.Contract{Terms: terms, Shares: map[string]unit.Watts{"north": 800}}}
	}
	north := api.Region{Name: "north", Product: contract.Static, Sustain: 900, Lasting: []api.LastingOffer{{Sustain: 1200, Offered: 900}, {Sustain: 3600, Offered: 300}}}
	north.Offered = 1000
	for _, c := range []struct {
		lease, sustain time.Duration
		warned         bool
	}{{1, 15, false}, {5, 15, false}, {30, 15, true}, {2, 20, false}, {2, 30, true}, {5, 20, true}} {
		p := Preview(sold(2, 15), sold(c.lease, c.sustain), 0, &api.Capacity{Regions: []api.Region{north}}, time.UTC)
		if slices.ContainsFunc(p.Warnings, func(w api.Warning) bool { return w.Code == "cannot_fill" }) != c.warned {
			t.Errorf("with a lease of %d minutes and a sustain time of %d, the warnings are %+v", c.lease, c.sustain, p.Warnings)
		}
	}
}
