package reserve_test

import (
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/core/reserve"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A thousand batteries of 5 kW have sold 2 MW of FCR-D. Their power leaves room for 2.03 MW of FCR-N.
func TestSmallStoresLeaveLessForDipsThanTheirPowerWould(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	dips := contract.Schedule{Standing: contract.Contract{
		Terms: contract.Terms{Product: contract.FCRDUp, Sustain: 20 * time.Minute}, Shares: map[string]unit.Watts{"north": 2_000_000},
	}}
	region := api.Region{Name: "north", Product: contract.FCRDUp, Equipment: []api.EquipmentGroup{{Kind: checkin.Battery, Homes: 1000, Offered: 5_000_000}}}
	region.Offered = 5_000_000
	refusal := func(reach, sale unit.Watts) string {
		c := api.Capacity{
			Time: now, Regions: []api.Region{region}, Shards: []api.ShardReading{{ID: 1}},
			Continuous: &api.ContinuousReserve{Regions: []api.ContinuousRegion{{Name: "north", Reach: reach, Homes: 1000}}},
		}
		period := contract.Period{From: unit.FromTime(now.Add(3 * time.Hour)), To: unit.FromTime(now.Add(4 * time.Hour))}
		line := contract.ContinuousSales{{Period: period, Region: "north", Product: plan.FCRN, Share: sale}}
		return reserve.Crowding(reserve.Sold{Dips: dips}, reserve.Sold{Dips: dips, Continuous: line}, &c)
	}
	if why := refusal(3_700_000, 2_000_000); why != "" {
		t.Errorf("large stores are refused: %s", why)
	}
	if why := refusal(3_700_000, 2_100_000); !strings.Contains(why, "about 2.035 MW of nordic-fcr-n can be sold") {
		t.Errorf("large stores that lack the power are told %q", why)
	}
	// Stores of 4.2 kWh keep 0.83 for FCR-D, and the rest holds two hours of 1.68 kW.
	if why := refusal(2_100_000, 2_000_000); !strings.Contains(why, "leave about 0.384 MW") || !strings.Contains(why, "about 1.666 MW of nordic-fcr-n can be sold") {
		t.Errorf("small stores are told %q", why)
	}
	if why := refusal(2_100_000, 1_666_000); why != "" {
		t.Errorf("the figure that can be sold is refused: %s", why)
	}
}
