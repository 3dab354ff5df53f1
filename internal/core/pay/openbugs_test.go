package pay

import (
	"testing"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/internal/sys/known"
)

// Line 252. An earlier version tallied both homes. The first held power only in the hour that earned nothing.
func TestAnEarlierVersionsHomeIsPaidOnlyForItsOwnHours(t *testing.T) {
	if known.Bug(t, "K24", "is paid 500 Wh") {
		return
	}
	hours := []api.RegionHour{{Region: "north", Held: 1000, Payable: new(int64(0))}, {Region: "north", Held: 1000, Payable: new(int64(1000))}}
	homes := Homes{}
	homes.Add(HomeOf(api.Holder{ID: 1, Held: 3600 * 1000}))
	homes.Add(HomeOf(api.Holder{ID: 2, Held: 3600 * 1000}))
	homes.Divide(hours, "north", func(h Home, part Sums) {
		if h.ID == 1 && part.Payable != nil && *part.Payable > 0 {
			t.Errorf("a home that earned nothing is paid %d Wh", *part.Payable)
		}
	})
}

// Line 252. The fleet has only ever had one region, so the total is that region's share.
func TestAnHourIsPaidThoughOnlyTheFleetsTotalWasRecorded(t *testing.T) {
	if known.Bug(t, "O402", "has no pay") {
		return
	}
	books := fleet.Month{Sales: []settlement.Sale{{From: start, Share: 1000}}}
	floors := map[shard.ID][]shard.PeriodFloor{1: {{From: start, WattMillis: 1000 * shard.Period.Milliseconds()}}}
	hour := Month(settlement.Span{From: start, To: minute(60)}, []topology.Region{{Name: "north", Shards: []shard.ID{1}}}, &books, floors).Hours[0]
	if hour.Payable == nil {
		t.Errorf("an hour in which %d Wh were held and sold has no pay", hour.Held)
	} else if *hour.Payable != 500 {
		t.Errorf("%d Wh are payable, want 500", *hour.Payable)
	}
}
