package pay

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/availability"
	"prearm/internal/core/fleet"
	"prearm/internal/core/sales"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

const start unit.UTC = 1_893_456_000_000

func minute(n int) unit.UTC { return start.Add(time.Duration(n) * time.Minute) }

// sold returns a stretch from a minute on, in which the south sells its own product.
func sold(from int, shares map[string]unit.Watts, south contract.Product) sales.Stretch {
	c := contract.Contract{Shares: shares, Products: map[string]contract.Product{"south": south}, Covers: map[string]int{"north": contract.MaxCover, "south": contract.MaxCover}}
	return sales.Stretch{Period: contract.Period{From: minute(from)}, Sales: sales.Of(c)}
}

// North holds 400 of its 1,000 W throughout, and south 1,500.
func TestAnHourIsPaidForWhatWasSoldHeldAndScored(t *testing.T) {
	shares := map[string]unit.Watts{"north": 1000, "south": 1000}
	scored := settlement.Event{ID: 1, Crossing: minute(130), End: minute(131), Over: true}
	forgotten := sold(240, shares, contract.Static)
	forgotten.Source = sales.Assumed
	books := fleet.Month{
		Sales: []sales.Stretch{sold(0, shares, contract.Static), sold(60, shares, contract.NordicFFR), forgotten},
		Events: []fleet.Case{
			{Event: scored, Revisions: []settlement.Revision{{
				Number: 1, Event: scored, Score: 0.07, Cuts: []settlement.Cut{{Shard: 2, Totals: settlement.Totals{Energy: 77}}},
				Parts: []settlement.Part{{Regions: []string{"north"}, Score: 0.07}, {Regions: []string{"south"}}},
			}}},
			{Event: settlement.Event{ID: 2, Crossing: minute(190), End: minute(191)}},
		},
	}
	floors := map[shard.ID][]availability.PeriodFloor{}
	for half := range 10 {
		for id, watts := range map[shard.ID]int64{1: 400, 2: 1500} {
			floors[id] = append(floors[id], availability.PeriodFloor{From: minute(30 * half), WattMillis: watts * availability.Period.Milliseconds()})
		}
	}
	m := Month(settlement.Span{From: start, To: minute(300)}, []topology.Region{{Name: "north", Shards: []shard.ID{1}}, {Name: "south", Shards: []shard.ID{2}}}, &books, floors)
	for i, want := range []string{
		"[1000,400,0,1,400]", "[1000,1500,0,1,1500]", // south covers for north
		"[1000,400,0,1,400]", "[1000,1500,0,1,1000]", // but not with another product
		"[1000,400,0,0,0]", "[1000,1500,77,1,1000]",
		"[1000,400,null,null,null]", "[1000,1500,null,null,null]", // an event is not settled
		"[null,400,0,1,null]", "[null,1500,0,1,null]", // the sale was forgotten
	} {
		h := m.Hours[i]
		if got, _ := json.Marshal([]any{h.Sold, h.Held, h.Delivered, h.Factor, h.Payable}); string(got) != want {
			t.Errorf("%s has %s in hour %d, want %s", h.Region, got, i/2, want)
		}
	}
}

func TestTheHomesPartsAddUpExactly(t *testing.T) {
	const held, payable, homes = 133_920_000_007, 120_000_000_001, 24_000 // 180 MW for a month
	hours := []api.RegionHour{{Region: "north", Held: held, Payable: new(int64(payable))}}
	all := Homes{}
	for i := range int64(homes) {
		all.Add(Home{ID: checkin.DeviceID(i), Name: fmt.Sprint(i), Seen: 3600 * held / homes * (i % 3), Payable: 3600 * payable / homes * (i % 3)})
	}
	var sum [2]int64
	all.Divide(hours, "north", func(h Home, part Sums) {
		if sum[0], sum[1] = sum[0]+*part.Held, sum[1]+*part.Payable; max(*part.Held-h.Seen/3600, h.Seen/3600-*part.Held) > 1 {
			t.Fatalf("%+v is given %d Wh", h, *part.Held)
		}
	})
	if sum != [2]int64{held, payable} {
		t.Errorf("the parts add up to %v", sum)
	}
}

func TestWhatCannotBeDividedIsGivenToNoHome(t *testing.T) {
	hours := []api.RegionHour{{Region: "north", Held: 1000, Payable: new(int64(900))}}
	for want, homes := range map[string]Homes{
		`[["",1000,900]]`:                    {},
		`[["",1000,900],["half",null,null]]`: {1: {ID: 1, Name: "half", Seen: 3600 * 500}},
	} {
		var rows [][]any
		homes.Divide(hours, "north", func(h Home, part Sums) { rows = append(rows, []any{h.Name, part.Held, part.Payable}) })
		if got, _ := json.Marshal(rows); string(got) != want {
			t.Errorf("the parts are %s, want %s", got, want)
		}
	}
}

// firstHour returns the rows of the north and the south for the hour from a time. Each held the given watts in each half hour from the start.
func firstHour(from unit.UTC, books fleet.Month, north, south []int64) []api.RegionHour {
	floors := map[shard.ID][]availability.PeriodFloor{}
	for id, held := range map[shard.ID][]int64{1: north, 2: south} {
		for half, watts := range held {
			floors[id] = append(floors[id], availability.PeriodFloor{From: minute(30 * half), WattMillis: watts * availability.Period.Milliseconds()})
		}
	}
	regions := []topology.Region{{Name: "north", Shards: []shard.ID{1}}, {Name: "south", Shards: []shard.ID{2}}}
	return Month(settlement.Span{From: from.Add(-time.Hour), To: from.Add(time.Hour)}, regions, &books, floors).Hours[2:]
}

// The north covers for the south for half an hour. The south sells another product for the last quarter.
func TestCoverIsPaidThoughTheLenderLaterChangesItsProduct(t *testing.T) {
	shares := map[string]unit.Watts{"north": 1000, "south": 1000}
	books := fleet.Month{Sales: []sales.Stretch{sold(0, shares, contract.Static), sold(45, shares, contract.NordicFFR)}}
	if north := firstHour(start, books, []int64{2000, 1000}, []int64{0, 1000})[0]; *north.Payable != 1500 {
		t.Errorf("the north held %d Wh, all of it owed, and %d Wh are payable", north.Held, *north.Payable)
	}
}

func TestARegionLosesNoPayForADipInWhichItHadSoldNothing(t *testing.T) {
	failed := settlement.Event{ID: 1, Crossing: minute(10), End: minute(11), Over: true}
	books := fleet.Month{
		Sales: []sales.Stretch{
			sold(0, map[string]unit.Watts{"north": 1000, "south": 0}, contract.Static), sold(30, map[string]unit.Watts{"north": 1000, "south": 1000}, contract.NordicFFR),
		},
		Events: []fleet.Case{{Event: failed, Revisions: []settlement.Revision{{Number: 1, Event: failed, Score: 1}}}},
	}
	if south := firstHour(start, books, []int64{1000, 1000}, []int64{0, 1000})[1]; *south.Payable != 500 {
		t.Errorf("the south sold and held %d Wh, and %d Wh are payable", south.Held, *south.Payable)
	}
}

// In Kathmandu an hour begins at a quarter past. The north holds its 1,000 W for just the hour that it has sold.
func TestAnHourIsPaidWholeInAZoneThatIsThreeQuartersOff(t *testing.T) {
	books := fleet.Month{Sales: []sales.Stretch{sold(15, map[string]unit.Watts{"north": 1000}, contract.Static), sold(75, nil, contract.Static)}}
	if north := firstHour(minute(15), books, []int64{500, 1000, 500}, nil)[0]; *north.Payable != 1000 {
		t.Errorf("the north sold and held 1000 Wh, and %d Wh are payable", *north.Payable)
	}
}

func TestAnEarlierVersionsHomesDivideTheMonthByTheirOneWeight(t *testing.T) {
	homes, hours := Homes{}, []api.RegionHour{{Region: "north", Held: 1000, Payable: new(int64(900))}}
	homes.Add(HomeOf(api.Holder{ID: 1, Held: 3600 * 1000}))
	var paid [][2]int64
	if homes.Divide(hours, "north", func(h Home, part Sums) { paid = append(paid, [2]int64{int64(h.ID), *part.Payable}) }); fmt.Sprint(paid) != "[[1 900]]" {
		t.Errorf("the homes and their pay are %v", paid)
	}
}

func TestNoMoreCoverIsPaidThanARegionMayGive(t *testing.T) {
	for percent, want := range map[int]int64{0: 1000, 1: 1010, 25: 1020} {
		books := fleet.Month{Sales: []sales.Stretch{sold(0, map[string]unit.Watts{"north": 1000, "south": 1000}, contract.Static)}}
		books.Sales[0].Sales[0].Cover = percent
		if north := firstHour(start, books, []int64{1020, 1020}, nil)[0]; *north.Payable != want {
			t.Errorf("with a cover of %d%%, %d Wh are payable, want %d", percent, *north.Payable, want)
		}
	}
}

func TestAMonthNamesAnEventThatRanIntoIt(t *testing.T) {
	books := fleet.Month{Events: []fleet.Case{{Event: settlement.Event{ID: 7, Crossing: minute(-1), End: minute(1)}}}}
	if m := Month(settlement.Span{From: start, To: minute(60)}, nil, &books, nil); len(m.Events) > 0 || len(m.Earlier) != 1 || m.Earlier[0].Event != 7 {
		t.Errorf("it has the events %v, and the earlier ones %v", m.Events, m.Earlier)
	}
}

// Line 252. The fleet has only ever had one region, so the total is that region's share.
func TestAnHourIsPaidThoughOnlyTheFleetsTotalWasRecorded(t *testing.T) {
	books := fleet.Month{Sales: []sales.Stretch{sold(0, map[string]unit.Watts{"": 1000}, contract.Static)}}
	floors := map[shard.ID][]availability.PeriodFloor{1: {{From: start, WattMillis: 1000 * availability.Period.Milliseconds()}}}
	hour := Month(settlement.Span{From: start, To: minute(60)}, []topology.Region{{Name: "north", Shards: []shard.ID{1}}}, &books, floors).Hours[0]
	if hour.Payable == nil {
		t.Errorf("an hour in which %d Wh were held and sold has no pay", hour.Held)
	} else if *hour.Payable != 500 {
		t.Errorf("%d Wh are payable, want 500", *hour.Payable)
	}
}

func TestAnHourIsEstimatedIfAFloorInItIs(t *testing.T) {
	floors := map[shard.ID][]availability.PeriodFloor{1: {{From: minute(30), WattMillis: 1}, {From: minute(90), Estimated: true}}}
	regions := []topology.Region{{Name: "north", Shards: []shard.ID{1}}, {Name: "south"}}
	for i, h := range Month(settlement.Span{From: start, To: minute(180)}, regions, &fleet.Month{}, floors).Hours {
		if h.Estimated != (i == 2) {
			t.Errorf("row %d is %+v", i, h)
		}
	}
}

// B1700. The south's record may be the north's.
func TestAnHourSaysHowMuchEnergyMayBeAnotherRegions(t *testing.T) {
	event := settlement.Event{ID: 1, Crossing: minute(10), End: minute(11), Over: true}
	cuts := []settlement.Cut{{Shard: 1, Totals: settlement.Totals{Energy: 10}}, {Shard: 2, Totals: settlement.Totals{Energy: 77, RegionUnknown: 1, RegionUnknownEnergy: 7}}}
	books := fleet.Month{Events: []fleet.Case{{Event: event, Revisions: []settlement.Revision{{Number: 1, Event: event, Cuts: cuts}}}}}
	m := Month(settlement.Span{From: start, To: minute(120)}, []topology.Region{{Name: "north", Shards: []shard.ID{1}}, {Name: "south", Shards: []shard.ID{2}}}, &books, nil)
	for i, want := range [][2]int64{{10, 7}, {77, 7}, {0, 0}, {0, 0}} {
		if h := m.Hours[i]; [2]int64{*h.Delivered, h.RegionUnknown} != want {
			t.Errorf("in hour %d %s has %d ± %d mJ, want %v", i/2, h.Region, *h.Delivered, h.RegionUnknown, want)
		}
	}
}

// B1703. The south may have sold droop in the forgotten time too, so that time's event may bear on its later pay.
func TestAnEventOfAForgottenSaleLeavesEveryProductsPayUndecided(t *testing.T) {
	shares := map[string]unit.Watts{"south": 1000}
	forgotten, event := sold(0, shares, contract.Static), settlement.Event{ID: 1, Crossing: minute(10), End: minute(11), Over: true}
	forgotten.Source = sales.Assumed
	books := fleet.Month{
		Sales:  []sales.Stretch{forgotten, sold(30, shares, contract.Droop)},
		Events: []fleet.Case{{Event: event, Revisions: []settlement.Revision{{Number: 1, Event: event, Terms: sales.Terms{Source: sales.Assumed}}}}},
	}
	floors := map[shard.ID][]availability.PeriodFloor{1: {{From: minute(30), WattMillis: 1000 * availability.Period.Milliseconds()}}}
	m := Month(settlement.Span{From: start, To: minute(60)}, []topology.Region{{Name: "south", Shards: []shard.ID{1}}}, &books, floors)
	if h := m.Hours[0]; h.Held != 500 || h.Payable != nil {
		t.Errorf("of the %d Wh that it held, %v are payable", h.Held, h.Payable)
	}
}

// B755. Each region has sold 1,000 W. Only the south's cover can be assumed.
func TestAnHourSaysIfItsPayDependsOnAnAssumedCover(t *testing.T) {
	regions := []topology.Region{{Name: "east", Shards: []shard.ID{1}}, {Name: "north", Shards: []shard.ID{2}}, {Name: "south", Shards: []shard.ID{3}}}
	for name, c := range map[string]struct {
		held    [3]int64
		cover   int
		assumed bool
		want    [3]bool
	}{
		"it covers":                         {[3]int64{1000, 400, 1500}, 25, true, [3]bool{2: true}},
		"it may have been allowed to":       {[3]int64{1000, 400, 1500}, 0, true, [3]bool{2: true}},
		"it takes a part of another's":      {[3]int64{1200, 900, 1200}, 25, true, [3]bool{0: true, 2: true}},
		"there is room for another's":       {[3]int64{1100, 400, 1100}, 25, true, [3]bool{2: true}},
		"no region lacks any":               {[3]int64{1000, 1000, 1500}, 25, true, [3]bool{}},
		"it has none to spare":              {[3]int64{1500, 400, 1000}, 25, true, [3]bool{}},
		"its cover is recorded or declared": {[3]int64{1000, 400, 1500}, 25, false, [3]bool{}},
	} {
		sale, floors := sold(0, map[string]unit.Watts{"east": 1000, "north": 1000, "south": 1000}, contract.Static), map[shard.ID][]availability.PeriodFloor{}
		sale.Sales[2].Cover, sale.Sales[2].CoverAssumed = c.cover, c.assumed
		for i, watts := range c.held {
			floors[shard.ID(i+1)] = []availability.PeriodFloor{{From: start, WattMillis: watts * availability.Period.Milliseconds()}}
		}
		month := Month(settlement.Span{From: start, To: minute(30)}, regions, &fleet.Month{Sales: []sales.Stretch{sale}}, floors)
		for i, h := range month.Hours {
			if rate := month.Rates[h.Region][0]; h.CoverAssumed != c.want[i] || rate.Estimated != c.want[i] {
				t.Errorf("%s: the hour is %+v, and its homes' rate %+v", name, h, rate)
			}
		}
	}
}

// O402. Either region may have sold most of it.
func TestAnHourOfSeveralRegionsWithOnlyATotalHasNoPay(t *testing.T) {
	books := fleet.Month{Sales: []sales.Stretch{sold(0, map[string]unit.Watts{"": 1000}, contract.Static)}}
	floors := map[shard.ID][]availability.PeriodFloor{1: {{From: start, WattMillis: 600 * availability.Period.Milliseconds()}}}
	regions := []topology.Region{{Name: "north", Shards: []shard.ID{1}}, {Name: "south", Shards: []shard.ID{2}}}
	if h := Month(settlement.Span{From: start, To: minute(60)}, regions, &books, floors).Hours[0]; h.Held != 300 || h.Sold != nil || h.Payable != nil {
		t.Errorf("the north's hour is %+v", h)
	}
}

// B1751.
func TestAllOfAnEventsEnergyMayBeAnotherRegionsUntilTheRosterIsConfirmed(t *testing.T) {
	event := settlement.Event{ID: 1, Crossing: minute(10), End: minute(11), Over: true}
	r := settlement.Revision{Number: 1, Event: event, Unconfirmed: true, Cuts: []settlement.Cut{{Shard: 1, Totals: settlement.Totals{Energy: 10}}}}
	books := fleet.Month{Events: []fleet.Case{{Event: event, Revisions: []settlement.Revision{r}}}}
	if h := Month(settlement.Span{From: start, To: minute(60)}, []topology.Region{{Name: "north", Shards: []shard.ID{1}}}, &books, nil).Hours[0]; h.RegionUnknown != 10 {
		t.Errorf("the hour is %+v", h)
	}
}
