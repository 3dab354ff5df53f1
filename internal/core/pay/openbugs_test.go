package pay

import (
	"testing"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/internal/sys/known"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// firstHour returns the rows of the north and the south for the hour from a time. Each held the given watts in each half hour from the start.
func firstHour(from unit.UTC, books fleet.Month, north, south []int64) []api.RegionHour {
	floors := map[shard.ID][]shard.PeriodFloor{}
	for id, held := range map[shard.ID][]int64{1: north, 2: south} {
		for half, watts := range held {
			floors[id] = append(floors[id], shard.PeriodFloor{From: minute(30 * half), WattMillis: watts * shard.Period.Milliseconds()})
		}
	}
	regions := []topology.Region{{Name: "north", Shards: []shard.ID{1}}, {Name: "south", Shards: []shard.ID{2}}}
	return Month(settlement.Span{From: from.Add(-time.Hour), To: from.Add(time.Hour)}, regions, &books, floors).Hours[2:]
}

// The north covers for the south for half an hour. The south sells another product for the last quarter.
func TestCoverIsPaidThoughTheLenderLaterChangesItsProduct(t *testing.T) {
	if known.Bug(t, "B405", "Wh are payable") {
		return
	}
	shares := map[string]unit.Watts{"north": 1000, "south": 1000}
	books := fleet.Month{Sales: []settlement.Sale{
		{From: start, Share: 2000, Shares: shares},
		{From: minute(45), Share: 2000, Shares: shares, Products: map[string]contract.Product{"south": contract.NordicFFR}},
	}}
	if north := firstHour(start, books, []int64{2000, 1000}, []int64{0, 1000})[0]; *north.Payable != 1500 {
		t.Errorf("the north held %d Wh, all of it owed, and %d Wh are payable", north.Held, *north.Payable)
	}
}

func TestARegionLosesNoPayForADipInWhichItHadSoldNothing(t *testing.T) {
	if known.Bug(t, "B414", "Wh are payable") {
		return
	}
	failed := settlement.Event{ID: 1, Crossing: minute(10), End: minute(11), Over: true}
	first := settlement.Sale{From: start, Share: 1000, Shares: map[string]unit.Watts{"north": 1000, "south": 0}}
	books := fleet.Month{
		Sales: []settlement.Sale{first, {
			From: minute(30), Share: 2000, Shares: map[string]unit.Watts{"north": 1000, "south": 1000},
			Products: map[string]contract.Product{"south": contract.NordicFFR},
		}},
		Events: []fleet.Case{{Event: failed, Revisions: []settlement.Revision{{Number: 1, Event: failed, Sale: first, Score: 1}}}},
	}
	if south := firstHour(start, books, []int64{1000, 1000}, []int64{0, 1000})[1]; *south.Payable != 500 {
		t.Errorf("the south sold and held %d Wh, and %d Wh are payable", south.Held, *south.Payable)
	}
}

// In Kathmandu an hour begins at a quarter past. The north holds its 1,000 W for just the hour that it has sold.
func TestAnHourIsPaidWholeInAZoneThatIsThreeQuartersOff(t *testing.T) {
	if known.Bug(t, "B411", "Wh are payable") {
		return
	}
	books := fleet.Month{Sales: []settlement.Sale{{From: minute(15), Share: 1000, Shares: map[string]unit.Watts{"north": 1000}}, {From: minute(75)}}}
	if north := firstHour(minute(15), books, []int64{500, 1000, 500}, nil)[0]; *north.Payable != 1000 {
		t.Errorf("the north sold and held 1000 Wh, and %d Wh are payable", *north.Payable)
	}
}
