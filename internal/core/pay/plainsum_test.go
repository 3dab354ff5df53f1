package pay

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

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

const drawnRegions, drawnMinutes = 3, 8 * 60

// A plainMinute is all that is true of one minute, for each region.
type plainMinute struct {
	sold, held [drawnRegions]float64
	ffr        [drawnRegions]bool
	forgotten  bool
	// A dip begins and ends within the minute.
	dip, unsettled bool
	factor         [drawnRegions]float64
	energy         [drawnRegions]int64
}

func drawMinutes(dice *rand.Rand) (all [drawnMinutes]plainMinute) {
	var m plainMinute
	for i := range all {
		if dice.IntN(20) == 0 {
			r := dice.IntN(drawnRegions)
			m.sold[r], m.ffr[r], m.forgotten = float64(dice.IntN(3)*50_000), dice.IntN(3) == 0, dice.IntN(15) == 0
		}
		m.dip, m.unsettled = dice.IntN(50) == 0, dice.IntN(8) == 0
		for r := range drawnRegions {
			if dice.IntN(10) == 0 { // it is silent, sound or borrowing
				m.held[r] = math.Round(m.sold[r] * []float64{0, 0.5, 1.02, 1.02, 1.6}[dice.IntN(5)])
			}
			m.factor[r], m.energy[r] = []float64{0, 0.4, 1}[dice.IntN(3)], dice.Int64N(1000)
		}
		all[i] = m
	}
	return all
}

// recorded returns what the books and the shards would have of some minutes.
func recorded(minutes []plainMinute) (regions []topology.Region, books fleet.Month, floors map[shard.ID][]availability.PeriodFloor) {
	floors = map[shard.ID][]availability.PeriodFloor{}
	for r := range drawnRegions {
		regions = append(regions, topology.Region{Name: fmt.Sprint(r), Shards: []shard.ID{shard.ID(r + 1)}})
		floors[shard.ID(r+1)] = make([]availability.PeriodFloor, len(minutes)/30)
	}
	for i, m := range minutes {
		sale := sales.Stretch{Period: contract.Period{From: minute(i)}, Sales: make([]sales.Sale, len(regions))}
		event := settlement.Event{Crossing: minute(i).Add(time.Second), End: minute(i).Add(50 * time.Second), Over: true}
		revision := settlement.Revision{Number: 1, Event: event, Stored: new(settlement.Stored)}
		for r, region := range regions {
			sale.Sales[r] = sales.Sale{Region: region.Name, Duty: sales.Duty{Watts: unit.Watts(m.sold[r])}, Cover: contract.MaxCover}
			if m.ffr[r] {
				sale.Sales[r].Product = contract.NordicFFR
			}
			f := &floors[region.Shards[0]][i/30]
			f.From, f.WattMillis = minute(i-i%30), f.WattMillis+int64(m.held[r])*60_000
			f.Parts = append(f.Parts, availability.FloorPart{From: minute(i), To: minute(i + 1), WattMillis: int64(m.held[r]) * 60_000, Highest: unit.Watts(m.held[r])})
			revision.Parts = append(revision.Parts, settlement.Part{Regions: []string{region.Name}})
			revision.Stored.PartKs = append(revision.Stored.PartKs, m.factor[r])
			revision.Cuts = append(revision.Cuts, settlement.Cut{Shard: region.Shards[0], Totals: settlement.Totals{Energy: unit.Millijoules(m.energy[r])}})
		}
		if m.forgotten {
			sale.Source = sales.Assumed
		}
		if i == 0 || resold(minutes[i-1], m) {
			books.Sales = append(books.Sales, sale)
		}
		if m.dip && m.unsettled {
			books.Events = append(books.Events, fleet.Case{Event: event})
		} else if m.dip {
			books.Events = append(books.Events, fleet.Case{Event: event, Revisions: []settlement.Revision{revision}})
		}
	}
	return regions, books, floors
}

func resold(a, b plainMinute) bool {
	return a.sold != b.sold || a.ffr != b.ffr || a.forgotten != b.forgotten
}

// plainCount returns the watt-hours that a region held and can count in some minutes of one sale, if it held that evenly.
func plainCount(sale []plainMinute, r int) float64 {
	var over [drawnRegions]float64
	var lacking, beyond float64
	for other := range over {
		for _, m := range sale {
			over[other] += (m.held[other] - m.sold[other]) / 60
		}
		over[other] = min(over[other], sale[0].sold[other]*float64(len(sale))/60*contract.MaxCover/100)
		if sale[0].ffr[other] == sale[0].ffr[r] {
			lacking, beyond = lacking+max(-over[other], 0), beyond+max(over[other], 0)
		}
	}
	if over[r] > 0 {
		over[r] *= min(lacking/beyond, 1)
	}
	return sale[0].sold[r]*float64(len(sale))/60 + over[r]
}

// plainHour returns what a region sold, held, can be paid for and delivered in an hour. NaN is not known.
func plainHour(hour []plainMinute, r int) (sold, held, payable, delivered float64) {
	counted, factor := map[bool]float64{}, map[bool]float64{false: 1, true: 1}
	for from, to := 0, 1; from < len(hour); from, to = to, to+1 {
		for to < len(hour) && !resold(hour[from], hour[to]) {
			to++
		}
		var own float64
		for i := from; i < to; i++ {
			own += plainCount(hour[i:i+1], r)
		}
		counted[hour[from].ffr[r]] += own
		for _, m := range hour[from:to] {
			sold, held = sold+m.sold[r]/60, held+m.held[r]/60
			k, energy := m.factor[r], float64(m.energy[r])
			if m.unsettled {
				k, energy = math.NaN(), math.NaN()
			}
			if m.forgotten {
				if sold = math.NaN(); m.held[r] > 0 {
					payable = math.NaN()
				}
			}
			if m.dip {
				if delivered += energy; m.sold[r] > 0 || own >= 1 || m.forgotten {
					factor[m.ffr[r]] = min(factor[m.ffr[r]], k)
				}
				if m.forgotten && k != 1 { // it may have sold the other product
					factor[!m.ffr[r]] = math.NaN()
				}
			}
		}
	}
	for product, own := range counted {
		if own > 1e-6 {
			payable += own * factor[product]
		}
	}
	return sold, held, payable, delivered
}

func TestEachHourIsAPlainSumOfItsMinutes(t *testing.T) {
	for seed := range uint64(300) {
		dice := rand.New(rand.NewPCG(seed, 0))
		minutes, zone := drawMinutes(dice), 15*dice.IntN(4)
		regions, books, floors := recorded(minutes[:])
		m := Month(settlement.Span{From: minute(zone), To: minute(zone + drawnMinutes - 60)}, regions, &books, floors)
		var known [drawnRegions]int64
		for i, h := range m.Hours {
			r, from := i%drawnRegions, zone+i/drawnRegions*60
			sold, held, payable, delivered := plainHour(minutes[from:from+60], r)
			for column, got := range []*int64{h.Sold, &h.Held, h.Payable, h.Delivered} {
				if want := []float64{sold, held, payable, delivered}[column]; math.IsNaN(want) != (got == nil) || got != nil && math.Abs(float64(*got)-want) > 1.001 {
					t.Fatalf("seed %d: region %d has %v in column %d from minute %d, want %v", seed, r, show(got), column, from, want)
				}
			}
			plus(&known[r], h.Payable)
		}
		for r, sum := range m.Regions {
			if sum.Known.Payable != known[r] {
				t.Fatalf("seed %d: region %d has %d Wh known to be payable, and its hours %d", seed, r, sum.Known.Payable, known[r])
			}
			checkDivision(t, dice, m, sum.Region)
		}
	}
}

func show(figure *int64) any {
	if figure == nil {
		return "no figure"
	}
	return *figure
}

// checkDivision divides a region's month among homes of which some held power only in hours that earned nothing.
func checkDivision(t *testing.T, dice *rand.Rand, m Reckoning, region string) {
	whole, homes := Sum(m.Hours, region), Homes{}
	for id := range checkin.DeviceID(7) {
		h := Home{ID: id + 1, Payable: dice.Int64N(2) * dice.Int64N(1e9), Undecided: dice.Int64N(2) * dice.Int64N(1e9)}
		h.Seen = h.Payable + h.Undecided + 3600**whole.Held
		homes.Add(h)
	}
	var sums [3]int64
	homes.Divide(m.Hours, region, func(h Home, part Sums) {
		if *part.Payable+*part.Undecided > *part.Held || h.ID != 0 && h.Payable == 0 && *part.Payable != 0 {
			t.Fatalf("%+v held %d Wh, of which %d are payable and %d undecided", h, *part.Held, *part.Payable, *part.Undecided)
		}
		sums = [3]int64{sums[0] + *part.Held, sums[1] + *part.Payable, sums[2] + *part.Undecided}
	})
	if want := [3]int64{*whole.Held, *whole.Payable, *whole.Undecided}; sums != want {
		t.Fatalf("the homes' parts add up to %v, want %v", sums, want)
	}
}
