package fleet

import (
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/internal/core/sales"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// soldAtPrices returns a group at 01:00 that has sold 1000 W in the north and 100 W on the coast since 00:02.
func soldAtPrices(t *testing.T, prices map[string]contract.Price) *group {
	g, c := founded(t), sold(contract.Static, 1000, 100)
	c.Prices, c.Cut = prices, 2000
	g.doAt(time.Minute, Command{Change: &TrustWall{Trust: true}})
	g.doAt(2*time.Minute, Command{Change: &Amend{Schedule: contract.Schedule{Standing: c}}})
	g.doAt(time.Hour, Command{Change: &Advance{}})
	return g
}

// B3304.
func TestADeclarationKeepsAPriceOrIsRefused(t *testing.T) {
	g := soldAtPrices(t, map[string]contract.Price{"north": "7 EUR", "coast": "0.00006 MW at 1 EUR + 0.00004 MW at 2 EUR"})
	resized, droop := map[string]unit.Watts{"north": 900, "coast": 200}, map[string]contract.Product{"north": contract.Droop}
	g.refuses(declaring(Declaration{Shares: resized}), "nothing says what 0.0002 MW would earn")
	g.refuses(declaring(Declaration{Shares: map[string]unit.Watts{"north": 1000, "coast": 100}, Products: droop}), "7 EUR is for static")
	g.must(declaring(Declaration{Shares: resized, Prices: map[string]contract.Price{"coast": contract.NoPrice}}))
	if north := g.paidAfter(30 * time.Minute).SaleOf("north"); north.Watts != 900 || north.Price != "7 EUR" || north.Cut != 2000 {
		t.Errorf("the north sold %+v", north)
	}
	if line := g.LastAudit.Action; !strings.Contains(line, "north had 0.001 MW of static at 7 EUR") {
		t.Errorf("the audit log has %q", line)
	}
}

func TestTheAuditLogNamesEachPriceThatEnds(t *testing.T) {
	g := soldAtPrices(t, map[string]contract.Price{"north": "7 EUR", "coast": "9 EUR"})
	next := g.Config.Schedule
	next.Standing.Prices = map[string]contract.Price{"north": "7 EUR"}
	next.Blocks = []contract.Block{{From: zero.Add(2 * time.Hour), To: zero.Add(3 * time.Hour), Products: map[string]contract.Product{"north": contract.Droop}}}
	g.must(Command{Change: &Amend{Schedule: next}})
	for _, want := range []string{"ended the standing prices: coast 9 EUR", "the price of north, 7 EUR, ends"} {
		if !strings.Contains(g.LastAudit.Action, want) {
			t.Errorf("%q is not in %q", want, g.LastAudit.Action)
		}
	}
}

func (g *group) retireTheCoast() {
	g.must(Command{Change: &Amend{Schedule: contract.Schedule{Standing: sold(contract.Static, 1000, 0)}}})
	g.must(Command{Change: &Advance{Shrunk: g.Config.Rollout.Revision}})
	g.must(Command{Change: &Retirement{Region: "coast"}})
}

// B3311.
func TestADeclarationKeepsTheSaleOfARetiredRegion(t *testing.T) {
	north := declaring(Declaration{Shares: map[string]unit.Watts{"north": 1100}})
	g := soldAtPrices(t, map[string]contract.Price{"coast": "9 EUR"})
	was := g.paidAfter(30 * time.Minute).SaleOf("coast")
	g.retireTheCoast()
	g.must(north)
	if is := g.paidAfter(30 * time.Minute).SaleOf("coast"); is != was {
		t.Errorf("the coast's sale goes from %+v to %+v", was, is)
	}

	// A sale that is only assumed must not pass for a declared one.
	g = restoredAfterAnHour(t)
	g.retireTheCoast()
	g.refuses(north, "give its share too")
	g.must(declaring(Declaration{Shares: map[string]unit.Watts{"north": 800, "coast": 300}}))
	g.must(north)
	if got := g.paidAfter(30 * time.Minute); got.SaleOf("coast").Watts != 300 || got.SaleOf("north").Watts != 1100 {
		t.Errorf("pay goes by %+v", got)
	}
}

// U3703.
func TestCorrectingABlocksPriceAfterARestorePutsNoSaleInDoubt(t *testing.T) {
	g := founded(t)
	booking := func(price contract.Price) Command {
		block := contract.Block{From: zero.Add(time.Hour), To: zero.Add(2 * time.Hour), Shares: map[string]unit.Watts{"north": 2000}, Prices: map[string]contract.Price{"north": price}}
		return Command{Change: &Amend{Schedule: contract.Schedule{Standing: g.Config.Schedule.Standing, Blocks: []contract.Block{block}}}}
	}
	g.doAt(time.Minute, Command{Change: &TrustWall{Trust: true}})
	g.doAt(2*time.Minute, booking("41 EUR"))
	g.doAt(20*time.Minute, Command{Change: &Founding{Config: *g.Config.Restored(g.Config.Topology)}})
	g.doAt(21*time.Minute, booking("41 EUR"))
	g.doAt(90*time.Minute, booking("410 EUR"))
	hour := slices.Collect(g.sold().Between(zero.Add(time.Hour), zero.Add(2*time.Hour)))
	if len(hour) != 2 || slices.ContainsFunc(hour, func(s sales.Stretch) bool { return s.Source != "" }) || hour[1].SaleOf("north").Price != "410 EUR" {
		t.Errorf("the hour is %+v", hour)
	}
}
