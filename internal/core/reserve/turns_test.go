package reserve

import (
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/core/metering"
	"prearm/internal/core/shard"
	"prearm/protocol/admission"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// B1495. Of 100 homes that offer 1 MW, 60 run the last release.
func TestATurnToALongerProductDoesNotCountOnEarlierAgents(t *testing.T) {
	const now = unit.UTC(1_800_000_000_000)
	standing := func(p contract.Product, share unit.Watts) contract.Schedule {
		terms := contract.NewTerms(p, time.Minute, 15*time.Minute)
		return contract.Schedule{Standing: contract.Contract{Terms: terms, Shares: map[string]unit.Watts{"north": share}}}
	}
	hour := func(n int, p contract.Product, share unit.Watts) api.Result {
		from := now.Add(time.Duration(n) * time.Hour).Time()
		return api.Result{From: from, To: from.Add(time.Hour), Region: "north", Product: &p, Share: share}
	}
	book := func(sold contract.Schedule, rows ...api.Result) Asked { return Booked(rows, sold, now) }
	brief, long, idle := contract.NordicFFR, contract.Static, standing(contract.Static, 0)
	turning, err := idle.WithResults(ResultsOf([]api.Result{hour(1, brief, 500_000), hour(2, long, 500_000)}))
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		asked   Asked
		refused bool
	}{
		"at once":                    {Raises(standing(brief, 500_000), standing(long, 500_000), now), true},
		"from one hour to the next":  {book(idle, hour(1, brief, 500_000), hour(2, long, 500_000)), true},
		"back to the standing one":   {book(standing(long, 500_000), hour(1, brief, 500_000)), true},
		"within what the others do":  {book(idle, hour(1, brief, 500_000), hour(2, long, 400_000)), false},
		"after an hour of nothing":   {book(idle, hour(1, brief, 500_000), hour(3, long, 500_000)), false},
		"to a shorter one":           {book(idle, hour(1, long, 500_000), hour(2, brief, 500_000)), false},
		"beside one that was booked": {book(turning, hour(5, long, 500_000)), false},
	} {
		north := api.Region{Name: "north", Product: long, Sustain: 900, Reserve: api.Reserve{Offered: unit.Megawatt, Devices: api.Headcount{Leased: 100}}}
		if why := c.asked.Refusal(&api.Capacity{Time: now.Time(), Regions: []api.Region{north}}); why != "" {
			t.Errorf("%s, with every agent upgraded: %s", name, why)
		}
		north.Devices.EarlierAgents = 60
		why := c.asked.Refusal(&api.Capacity{Time: now.Time(), Regions: []api.Region{north}})
		if why != "" != c.refused || c.refused && !strings.Contains(why, "is known to offer 0.400 MW for that: if a dip spans the turn, 60 of its homes give nothing more") {
			t.Errorf("%s: %q", name, why)
		}
	}
}

// withEarlierAgents returns the capacity of a region of 100 homes that offer 1 MW, of which some run the last release.
func withEarlierAgents(n int, sold contract.Schedule, now unit.UTC) api.Capacity {
	config := &fleet.Config{Schedule: sold, Topology: topology.Topology{Regions: []topology.Region{{Name: "north", Shards: []shard.ID{1}}}}}
	config.Rollout.Due, config.Rollout.Ordered = sold.At(now), sold.At(now)
	s := shard.Summary{Shard: 1, Time: now, Metered: metering.Metered{Homes: 100, EarlierAgents: n}, Pool: admission.Pool{
		{Kind: checkin.Battery, Homes: 80, Offered: 960_000}, {Kind: checkin.WaterHeater, Homes: 20, Offered: 40_000},
	}}
	s.Assignment.Terms, s.Enrolled, s.Leased, s.Present, s.Offered, s.OfferedSwitched = sold.Standing.Terms, 100, 100, 100, unit.Megawatt, 40_000
	return capacityOf(config, []Reading{{Summary: s, Region: "north", Heard: true, Known: true}}, now)
}

// halfAMegawatt sells that as one product, and then as each of the others for an hour, from an hour after a time.
func halfAMegawatt(now unit.UTC, sustain time.Duration, standing contract.Product, hours ...contract.Product) contract.Schedule {
	s := contract.Schedule{Standing: contract.Contract{Terms: contract.NewTerms(standing, time.Minute, sustain), Shares: map[string]unit.Watts{"north": 500_000}}}
	for i, p := range hours {
		from := now.Add(time.Duration(i+1) * time.Hour)
		s.Blocks = append(s.Blocks, contract.Block{From: from, To: from.Add(time.Hour), Products: map[string]contract.Product{"north": p}, Shares: s.Standing.Shares})
	}
	return s
}

// B1495.
func TestALongerSustainTimeIsATurn(t *testing.T) {
	const now = unit.UTC(1_800_000_000_000)
	brief, long := halfAMegawatt(now, time.Minute, contract.Static), halfAMegawatt(now, 15*time.Minute, contract.Static)
	for earlier, refused := range map[int]bool{0: false, 50: false, 60: true} {
		c := withEarlierAgents(earlier, long, now)
		if why := Raises(brief, long, now).Refusal(&c); strings.Contains(why, "is known to offer 0.400 MW for that") != refused || why != "" != refused {
			t.Errorf("with %d earlier agents: %q", earlier, why)
		}
		if why := Raises(long, brief, now).Refusal(&c); why != "" {
			t.Errorf("a shorter time, with %d earlier agents: %q", earlier, why)
		}
	}
}

// B1495. It was booked before the upgrade, or oversold, or its homes have changed since.
func TestABookedTurnThatNeedsEarlierAgentsIsWarnedOf(t *testing.T) {
	const now, code = unit.UTC(1_800_000_000_000), "turn_needs_upgrade"
	sold := halfAMegawatt(now, 15*time.Minute, contract.Static, contract.NordicFFR)
	says(t, withEarlierAgents(60, sold, now).Warnings, code, "At 2027-01-15T10:00:00Z, north would turn to 0.500 MW of static")
	says(t, withEarlierAgents(50, sold, now).Warnings, code, "")
	says(t, withEarlierAgents(60, sold, now.Add(3*time.Hour)).Warnings, code, "")
}

// C770.
func TestDroopFromEarlierAgentsLoadsIsWarnedOfBeforehand(t *testing.T) {
	const now, code = unit.UTC(1_800_000_000_000), "loads_return_late"
	const words = "60 homes in north run an agent of release 0.2.0. Any heater among them comes back late under droop"
	static, droop := halfAMegawatt(now, 15*time.Minute, contract.Static), halfAMegawatt(now, 15*time.Minute, contract.Droop)
	says(t, withEarlierAgents(60, droop, now).Warnings, code, words)
	says(t, withEarlierAgents(60, halfAMegawatt(now, 15*time.Minute, contract.Static, contract.Droop), now).Warnings, code, words)
	says(t, withEarlierAgents(0, droop, now).Warnings, code, "")

	c := withEarlierAgents(60, static, now)
	says(t, c.Warnings, code, "")
	says(t, Preview(static, droop, now, &c, time.UTC).Warnings, code, words)
	c.Regions[0].Equipment = c.Regions[0].Equipment[:1] // its batteries
	says(t, Preview(static, droop, now, &c, time.UTC).Warnings, code, "")
}
