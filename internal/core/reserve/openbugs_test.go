package reserve_test

import (
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/core/reserve"
	"prearm/internal/sys/known"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Line 550. FCR-N has just been booked, so the homes keep no room for it yet, and still offer all 5 MW for dips.
func TestDipsCannotBeSoldFromBatteriesThatWereJustSoldForFCRN(t *testing.T) {
	if known.Bug(t, "C3405", "are accepted beside") {
		return
	}
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	region := api.Region{Name: "north", Product: contract.FCRDUp, Equipment: []api.EquipmentGroup{{Kind: checkin.Battery, Homes: 1000, Offered: 5_000_000}}}
	region.Offered = 5_000_000
	c := api.Capacity{
		Time: now, Regions: []api.Region{region}, Shards: []api.ShardReading{{ID: 1}},
		Continuous: &api.ContinuousReserve{Regions: []api.ContinuousRegion{{Name: "north", Reach: 3_700_000, Homes: 1000}}},
	}
	c.Continuous.Regions[0].Sold = 2_000_000
	selling := func(dips unit.Watts) reserve.Sold {
		terms, hour := contract.Terms{Product: contract.FCRDUp, Sustain: 20 * time.Minute}, contract.Period{From: unit.FromTime(now), To: unit.FromTime(now.Add(time.Hour))}
		return reserve.Sold{
			Dips:       contract.Schedule{Standing: contract.Contract{Terms: terms, Shares: map[string]unit.Watts{"north": dips}}},
			Continuous: contract.ContinuousSales{{Period: hour, Region: "north", Product: plan.FCRN, Share: 2_000_000}},
		}
	}
	if reserve.Crowding(selling(0), selling(4_000_000), &c) == "" {
		t.Error("4 MW for dips are accepted beside 2 MW of FCR-N, from batteries of 5 MW")
	}
}
