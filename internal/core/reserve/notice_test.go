package reserve

import (
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// atNight has batteries that offer 10 kW, and could offer 100.
func atNight(at unit.UTC) *api.Capacity {
	r := api.Region{
		Name: "north", Product: contract.FCRDUp, Sustain: api.InSeconds(20 * time.Minute), Reserve: api.Reserve{Offered: 10_000},
		Equipment: []api.EquipmentGroup{{Kind: checkin.Battery, Homes: 2, Offered: 10_000}}, Managed: api.Managed{Homes: 20, Empty: 18, WithNotice: 90_000},
	}
	return &api.Capacity{Time: at.Time(), Regions: []api.Region{r}}
}

func TestASaleCountsOnManagedBatteriesOnlyIfTheyHaveTheirNotice(t *testing.T) {
	sold := contract.Schedule{Standing: contract.Contract{Terms: contract.NewTerms(contract.FCRDUp, 2*time.Minute, 15*time.Minute), Shares: map[string]unit.Watts{"north": 0}}}
	for _, c := range []struct {
		in    time.Duration
		share unit.Watts
		says  string
	}{
		{time.Hour, 100_000, ""},
		{time.Hour, 101_000, "is known to offer 0.100 MW"},
		{59 * time.Minute, 10_000, ""},
		{59 * time.Minute, 11_000, "its managed batteries would charge for 0.090 MW more, in a block that was booked 1h0m0s ahead"},
	} {
		from := onTheHour.Add(c.in)
		next := sold
		next.Blocks = []contract.Block{{From: from, To: from.Add(time.Hour), Shares: map[string]unit.Watts{"north": c.share}}}
		result := api.Result{From: from.Time(), To: from.Add(time.Hour).Time(), Region: "north", Share: c.share}
		for _, asked := range []Asked{Booked([]api.Result{result}, sold, onTheHour), Raises(sold, next, onTheHour)} {
			if got := asked.Refusal(atNight(onTheHour)); (got == "") != (c.says == "") || !strings.Contains(got, c.says) {
				t.Errorf("%d W in %v is answered with %q, want %q", c.share, c.in, got, c.says)
			}
		}
		if periods := periodsOf(Resales(sold, next, onTheHour), 0, atNight(onTheHour)); (len(fillWarnings(periods, time.UTC)) == 0) != (c.says == "") {
			t.Errorf("%d W in %v is previewed as %+v", c.share, c.in, periods)
		}
	}
	standing := sold
	standing.Standing.Shares = map[string]unit.Watts{"north": 11_000}
	if Raises(sold, standing, onTheHour).Refusal(atNight(onTheHour)) == "" {
		t.Error("a standing contract starts at once, and was taken")
	}
}

func TestAForecastGoesByWhatManagedBatteriesCouldOffer(t *testing.T) {
	var m Minutes
	m.Add(atNight(onTheHour))
	if kept := m.Add(atNight(onTheHour.Add(time.Minute))).Reserve[fleet.OffersOf("north", contract.FCRDUp.String())]; kept.Lowest != 100_000 {
		t.Errorf("the forecast is kept as %+v", kept)
	}
}
