package fleet

import (
	"slices"
	"testing"
	"time"

	"prearm/internal/core/sales"
	"prearm/internal/core/settlement"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// restoredAfterAnHour returns a group that sold static, and has forgotten all but the first two minutes.
func restoredAfterAnHour(t *testing.T) *group {
	g := founded(t)
	g.doAt(time.Minute, Command{Change: &TrustWall{Trust: true}})
	g.doAt(2*time.Minute, selling(1000))
	g.doAt(time.Hour, Command{Change: &Founding{Config: *g.Config.Restored(g.Config.Topology)}})
	return g
}

// declaring is of the time from 20 to 40 minutes.
func declaring(d Declaration) Command {
	d.From, d.To, d.Share, d.Sustain = zero.Add(20*time.Minute), zero.Add(40*time.Minute), 1100, 15*time.Minute
	return Command{Change: &Declare{Declaration: d}}
}

// threeDips is an hour with dips of 5 s at 10, 30 and 45 minutes.
func threeDips(nadir unit.Millihertz) (trace settlement.Trace) {
	for second := range 3600 {
		sample := settlement.Sample{At: afterZero(second), Frequency: 50_000}
		if slices.Contains([]int{10, 30, 45}, second/60) && second%60 < 5 {
			sample.Frequency = nadir
		}
		trace = append(trace, sample)
	}
	return trace
}

func TestADeclaredTimedProductMakesJustItsOwnEventsTimed(t *testing.T) {
	for _, d := range []Declaration{
		{Product: contract.NordicFFR},
		{Shares: map[string]unit.Watts{"north": 1000, "coast": 100}, Products: map[string]contract.Product{"coast": contract.NordicFFR}},
	} {
		for _, importFirst := range []bool{false, true} {
			g := restoredAfterAnHour(t)
			if importFirst {
				g.post(threeDips(49_400))
			}
			if g.must(declaring(d)); !importFirst {
				g.post(threeDips(49_400))
			}
			seller{group: g}.wantTimed(t, false, true, false)
			g.must(declaring(Declaration{})) // the first was a mistake
			seller{group: g}.wantTimed(t, false, false, false)
		}
	}
}

func TestADeclarationDoesNotCutTheResponsesToAThiefsTimedPlans(t *testing.T) {
	s := newSeller(t, 0)
	s.apply(60, &TrustWall{Trust: true})
	s.sell(25*60, contract.NordicFFR)
	s.sell(35*60, contract.Static)
	s.apply(3600, &Measure{Samples: threeDips(49_400)})
	s.apply(3601, declaring(Declaration{}).Change)
	s.wantTimed(t, false, true, false)
}

func TestADeclaredProductWidensTheBandOfItsTime(t *testing.T) {
	for _, importFirst := range []bool{false, true} {
		g := restoredAfterAnHour(t)
		if importFirst {
			g.post(threeDips(49_830)) // and its samples are dropped as calm
		}
		g.must(declaring(Declaration{Product: contract.FCRDUp}))
		g.must(Command{Change: &Measure{Samples: threeDips(49_830), MustAgree: true}})
		if e := g.Meter.Events; len(e) != 1 || !e[0].Over || e[0].Crossing.Sub(afterZero(1800)).Abs() > time.Second {
			t.Errorf("imported first: %v; the events are %+v", importFirst, e)
		}
		if len(g.Meter.Known) != 1 || len(g.Meter.Silences) > 0 {
			t.Errorf("imported first: %v; %v is known, but for %v", importFirst, g.Meter.Known, g.Meter.Silences)
		}
	}
}

func TestEventsAndPayGoByEachRegionsDeclaredSale(t *testing.T) {
	g := restoredAfterAnHour(t)
	g.post(threeDips(49_400))
	shares, droop := map[string]unit.Watts{"north": 600, "coast": 500}, map[string]contract.Product{"coast": contract.Droop}
	g.refuses(declaring(Declaration{Products: droop}), "every region")
	g.refuses(declaring(Declaration{Shares: map[string]unit.Watts{"north": 1100}}), "every region")
	g.refuses(declaring(Declaration{Shares: map[string]unit.Watts{"north": 1200, "coast": -100}}), "from 0")
	g.refuses(declaring(Declaration{Shares: map[string]unit.Watts{"north": 1, "coast": 1}}), "add up")
	g.refuses(declaring(Declaration{Shares: shares, Products: map[string]contract.Product{"hill": contract.Droop}}), "no region")
	g.must(declaring(Declaration{Shares: shares, Products: droop}))
	if err := g.Restore(g.Snapshot()); err != nil {
		t.Fatal(err)
	}
	c, _ := g.Case(g.Meter.Events[1].ID)
	want := contract.Contract{Terms: contract.Terms{Sustain: 15 * time.Minute}, Shares: shares, Products: droop}
	declared := sales.Of(want)
	for i := range declared {
		declared[i].CoverAssumed = true
	}
	if paid := g.paidAfter(30 * time.Minute); !slices.Equal(paid.Sales, declared) || paid.Source != sales.Declared {
		t.Errorf("pay goes by %+v", paid)
	}
	for region := range shares {
		if got := c.Terms.Parts[c.Terms.PartOf(region)].At(c.Event.Crossing); got.Product != want.ProductOf(region) || got.Watts != shares[region] || c.Terms.Source != sales.Declared {
			t.Errorf("the event goes by %+v", c.Terms)
		}
	}
}

func (g *group) paidAfter(since time.Duration) sales.Stretch {
	return g.Month(settlement.Span{From: zero.Add(since), To: zero.Add(since + time.Minute)}).Sales[0]
}

func TestNobodyIsPaidByTheSharesOfAThiefWhoKeptTheTotal(t *testing.T) {
	for _, shares := range []map[string]unit.Watts{nil, {"north": 1000, "coast": 100}} {
		g := founded(t)
		g.doAt(time.Minute, Command{Change: &TrustWall{Trust: true}})
		g.doAt(20*time.Minute, Command{Change: &Amend{Schedule: contract.Schedule{Standing: sold(contract.Static, 0, 1100)}}})
		g.doAt(40*time.Minute, selling(1000))
		g.doAt(time.Hour, declaring(Declaration{Shares: shares}))
		if got := g.paidAfter(30 * time.Minute); got.ByRegion() != (shares != nil) || got.SaleOf("north").Watts != shares["north"] || got.SaleOf("coast").Watts != shares["coast"] {
			t.Errorf("%v was declared, and pay goes by %+v", shares, got)
		}
	}
}

func TestPayGoesByTheCoverThatWasAllowedAtTheTime(t *testing.T) {
	g := founded(t)
	g.doAt(time.Minute, Command{Change: &TrustWall{Trust: true}})
	schedule := g.Config.Schedule
	schedule.Standing.Covers = map[string]int{"north": 0}
	g.doAt(40*time.Minute, Command{Change: &Amend{Schedule: schedule}})
	for since, north := range map[time.Duration]int{30 * time.Minute: contract.DefaultCover, time.Hour: 0} {
		if got := g.paidAfter(since); got.SaleOf("north").Cover != north || got.SaleOf("coast").Cover != contract.DefaultCover {
			t.Errorf("after %v the covers are %v", since, got)
		}
	}
}

func TestABlockThatHasEndedDoesNotMakeTheSameContractAnother(t *testing.T) {
	g := founded(t)
	g.doAt(time.Minute, Command{Change: &TrustWall{Trust: true}})
	block := contract.Block{From: zero.Add(5 * time.Minute), To: zero.Add(10 * time.Minute), Shares: map[string]unit.Watts{"north": 2000}}
	g.doAt(2*time.Minute, Command{Change: &Amend{Schedule: contract.Schedule{Standing: sold(contract.Static, 1000, 100), Blocks: []contract.Block{block}}}})
	g.doAt(20*time.Minute, Command{Change: &Founding{Config: *g.Config.Restored(g.Config.Topology)}})
	g.doAt(40*time.Minute, selling(1000))
	if got := g.paidAfter(30 * time.Minute); got.Source != "" {
		t.Errorf("the sale after the restore is %+v", got)
	}
}

// A file that names only the fallback leaves the restored shares as they are, and says nothing of them.
func TestAChangeOfTermsAloneVouchesForNoRestoredShare(t *testing.T) {
	g := founded(t)
	g.doAt(time.Minute, Command{Change: &TrustWall{Trust: true}})
	g.doAt(2*time.Minute, selling(1000))
	g.doAt(20*time.Minute, Command{Change: &Founding{Config: *g.Config.Restored(g.Config.Topology)}})
	terms := g.Config.Schedule
	terms.Standing.Fallback = 5
	g.doAt(21*time.Minute, Command{Change: &Amend{Schedule: terms, Partial: true}})
	g.doAt(70*time.Minute, selling(700))
	if got := g.Periods(settlement.Span{From: zero.Add(30 * time.Minute), To: zero.Add(time.Hour)})[0]; got.Source != sales.Assumed {
		t.Errorf("the restored share is stated as known: %+v", got)
	}
}

// The backup allows the usual cover. That was forbidden in the north after it, and is again once the contract has been set.
func TestADeclaredSaleCarriesItsCover(t *testing.T) {
	g := restoredAfterAnHour(t)
	shares := map[string]unit.Watts{"north": 1000, "coast": 100}
	g.must(declaring(Declaration{Shares: shares}))
	schedule := g.Config.Schedule
	schedule.Standing.Covers = map[string]int{"north": 0}
	g.doAt(70*time.Minute, Command{Change: &Amend{Schedule: schedule}})
	if got := g.paidAfter(30 * time.Minute); got.SaleOf("north").Cover != 0 || got.SaleOf("coast").Cover != contract.DefaultCover || !got.SaleOf("north").CoverAssumed {
		t.Errorf("with none declared, pay goes by %+v", got)
	}
	g.refuses(declaring(Declaration{Shares: shares, Covers: map[string]int{"hill": 5}}), "whose share is given")
	g.refuses(declaring(Declaration{Shares: shares, Covers: map[string]int{"north": -1}}), "from 0")
	g.must(declaring(Declaration{Shares: shares, Covers: map[string]int{"north": 7, "coast": 0}}))
	if got := g.paidAfter(30 * time.Minute); got.SaleOf("north").Cover != 7 || got.SaleOf("coast").Cover != 0 || got.SaleOf("north").CoverAssumed {
		t.Errorf("pay goes by %+v", got)
	}
}
