package pay

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"prearm/internal/core/earnings"
	"prearm/internal/core/quarters"
	"prearm/internal/core/sales"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/internal/core/timeline"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// In the first hour a holds all of its megawatt but for a quarter-hour, in which b covers half. c is in another group, and sells for twenty minutes.
func TestAContinuousProductEarnsForWhatWasArmedInEachQuarterHour(t *testing.T) {
	const mw = unit.Megawatt
	at := func(minutes int) unit.UTC { return unit.UTC(1_800_000_000_000 + 60_000*minutes) }
	sale := func(region string, from, to int, price contract.Price) contract.ContinuousSale {
		return contract.ContinuousSale{Period: contract.Period{From: at(from), To: at(to)}, Region: region, Product: plan.FCRN, Share: mw, Price: price}
	}
	sold := contract.ContinuousSales{sale("a", -60, 60, "40 EUR"), sale("b", 0, 60, "20 EUR"), sale("c", 20, 40, "30 EUR")}
	terms := contract.Contract{Shares: map[string]unit.Watts{"a": 0, "b": 0, "c": 0}, Covers: map[string]int{"b": 50, "c": 100}, Groups: map[string]string{"c": "apart"}, Cut: 2000}
	edges := Edges(settlement.Span{From: at(0), To: at(120)}, sold, nil)
	logs := map[shard.ID]quarters.Log{1: {}, 2: {}, 3: {Lost: []timeline.Range{{From: at(35), To: at(36)}, {From: at(100), To: at(101)}}}}
	for id, log := range logs {
		for n, from := range edges[:len(edges)-1] {
			floor := map[shard.ID]unit.Watts{1: mw.Percent(102), 2: 2 * mw, 3: 2 * mw}[id]
			if id == 1 && at(15) <= from && from < at(30) {
				floor = 0
			}
			log.Armed = append(log.Armed, int64(floor)*int64(edges[n+1]-from)/1000)
		}
		logs[id] = log
	}
	revenue := func(now unit.UTC) (rows []string, _ []Takings) {
		r := Continuous(edges, zones, sold, []sales.Stretch{{Sales: sales.Of(terms)}}, logs, now)
		all := r.Takings(time.UTC)
		for _, row := range Revenue(all, func(l *Line) (_, _, _ string) { return l.Region, "", l.Product }) {
			rows = append(rows, fmt.Sprint(row.Region, " ", row.Product, " ", row.Payable, " ", row.Revenue, " ", row.Homes, " ", row.Caveats))
		}
		return rows, all
	}
	rows, _ := revenue(at(200))
	if want := []string{"a nordic-fcr-n 750000 30.00 24.00 []", "b nordic-fcr-n 1125000 25.00 20.00 []", "c nordic-fcr-n 0   [undecided unpriced]", "c nordic-fcr-n 333333 10.00 8.00 [undecided]"}; !slices.Equal(rows, want) {
		t.Errorf("the revenue is %q", rows)
	}
	if rows, _ = revenue(at(120)); rows[0] != "a nordic-fcr-n 750000 30.00 24.00 [open]" {
		t.Errorf("while tallies may still come, it is %q", rows)
	}

	// Each of a's quarter-hours has 8.00 for its homes, and no tally has come for the last.
	var weights []earnings.Offer
	for n, watts := range [][]int64{{900_000, 300_000}, {500_000, 700_000}, {0, 1_200_000}} {
		o := earnings.OfferOf(watts, 900)
		o.From, o.To = at(15*n), at(15*n+15)
		weights = append(weights, o)
	}
	for minutes, want := range map[int]map[string]int64{
		200: {"0": 600, "1": 1000, "undivided": 800, Aggregator: 600},
		100: {"0": 600, "1": 200, "undivided": 1600, Aggregator: 600}, // the first home may yet send its tally of the third
	} {
		_, all := revenue(at(minutes))
		d, got := all[0].Divide(weights), map[string]int64{}
		d.Homes(weights, 2, func(place int, earned []Earning) { got[fmt.Sprint(place)] = earned[0].Minor })
		d.Rest(func(_ *Line, payee string, minor int64) { got[payee] = minor })
		if !maps.Equal(got, want) {
			t.Errorf("after %d minutes the cents are %v", minutes, got)
		}
	}
}

func TestASaleThatWasBookedWithTooManyPricesStillEarnsThem(t *testing.T) {
	lots := make([]contract.Lot, contract.MaxLots+1)
	for i := range lots {
		lots[i] = contract.Lot{Share: 1000, Millionths: int64(i + 1), Currency: "EUR"}
	}
	earned := make(purse)
	if make(till).ring(earned, sales.Sale{Duty: sales.Duty{Watts: 33_000}, Price: contract.PriceOf(lots...)}, 33_000); earned["EUR"].wattMillis != 33_000 {
		t.Errorf("it earns %+v", earned)
	}
}

func TestACutCountsForAContinuousProductFromWhenItIsSet(t *testing.T) {
	at := func(minutes int) unit.UTC { return unit.UTC(1_800_000_000_000 + 60_000*minutes) }
	sold := contract.ContinuousSales{{Period: contract.Period{From: at(0), To: at(15)}, Region: "a", Product: plan.FCRN, Share: unit.Megawatt, Price: "60 EUR"}}
	// The ledger has no row for a, as for a region that an earlier release had added.
	contracts := []sales.Stretch{{Period: contract.Period{To: at(5)}, Sales: []sales.Sale{{Region: "b"}}}, {Period: contract.Period{From: at(5)}, Sales: []sales.Sale{{Region: "b", Cut: 5000}}}}
	edges := Edges(settlement.Span{From: at(0), To: at(15)}, sold, contracts)
	var log quarters.Log
	for n, from := range edges[:len(edges)-1] {
		log.Armed = append(log.Armed, int64(unit.Megawatt)*int64(edges[n+1]-from)/1000)
	}
	r := Continuous(edges, zones, sold, contracts, map[shard.ID]quarters.Log{1: log}, at(200))
	if got := Revenue(r.Takings(time.UTC), func(*Line) (_, _, _ string) { return }); len(got) != 1 || got[0].Revenue != "15.00" || got[0].Cut != "5.00" {
		t.Errorf("the revenue is %+v", got)
	}
}
