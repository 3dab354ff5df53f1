package reserve

import (
	"slices"
	"testing"
	"time"

	"prearm/api"
	"prearm/protocol/checkin"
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

// O1430. Each battery has 12 kWh and feeds 1 kW to its house, so ten more seconds of lease cost its offer at most 3 W.
func TestAPreviewChargesALittleMoreLeaseLittle(t *testing.T) {
	offer := func(sustain time.Duration) unit.Watts {
		return 100 * min(unit.Watts(12_000/sustain.Hours())-1000, 4000)
	}
	for _, sustain := range []time.Duration{30 * time.Second, 15 * time.Minute, time.Hour, 2 * time.Hour, 4 * time.Hour} {
		stated := api.Region{Name: "north", Product: contract.Static, Sustain: api.Seconds(sustain.Seconds())}
		stated.Offered = offer(sustain)
		old := stated
		old.Unstated = old.Offered
		for _, longer := range checkin.LongSustains {
			stated.Lasting = append(stated.Lasting, api.LastingOffer{Sustain: api.Seconds(longer.Seconds()), Offered: offer(max(longer, sustain))})
		}
		sold := func(lease time.Duration) contract.Schedule {
			terms := contract.NewTerms(contract.Static, lease, sustain)
			return contract.Schedule{Standing: contract.Contract{Terms: terms, Shares: map[string]unit.Watts{"north": stated.Offered.Percent(99)}}}
		}
		for _, north := range []api.Region{stated, old} {
			if p := Preview(sold(time.Minute), sold(70*time.Second), 0, &api.Capacity{Regions: []api.Region{north}}, time.UTC); len(p.Warnings) > 0 {
				t.Errorf("with a sustain time of %v and %d W from old agents, the warnings are %+v", sustain, north.Unstated, p.Warnings)
			}
		}
	}
}
