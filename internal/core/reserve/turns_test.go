package reserve

import (
	"strings"
	"testing"
	"time"

	"prearm/api"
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
