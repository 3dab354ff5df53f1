package fleet

import (
	"slices"
	"testing"

	"prearm/api/topology"
	"prearm/internal/core/ledger"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func soldApart(north contract.Product, northShare unit.Watts, coast contract.Product, coastShare unit.Watts) *contract.Schedule {
	c := sold(north, northShare, coastShare)
	c.Products = map[string]contract.Product{"coast": coast}
	return &contract.Schedule{Standing: c.WithProducts(c.ProductOf)}
}

// Shards 1 and 2 are the north's, and 3 is the coast's. Each row gives what the two regions are ordered.
func TestARegionGainsAProductOnlyAsAnotherLetsGoOfIt(t *testing.T) {
	static, droop := contract.Static, contract.Droop
	for name, c := range map[string]struct {
		old, next       *contract.Schedule
		proposed, begun [2]unit.Watts
		held            [3]shard.Summary
		then            [2]unit.Watts
	}{
		"they swap": {
			soldApart(static, 1000, droop, 1000), soldApart(droop, 1000, static, 1000),
			[2]unit.Watts{0, 1000},
			[2]unit.Watts{0, 0},
			[3]shard.Summary{{Leftovers: 500}, {Leftovers: 400}, {Leftovers: 300}},
			[2]unit.Watts{700, 100},
		},
		"one joins the other": {
			soldApart(static, 1000, droop, 1000), soldApart(droop, 1000, droop, 1000),
			[2]unit.Watts{1000, 1000},
			[2]unit.Watts{1000, 1000},
			[3]shard.Summary{{Leftovers: 500}, {Leftovers: 500}},
			[2]unit.Watts{1000, 1000},
		},
		"one joins as the other shrinks": {
			soldApart(static, 1000, droop, 1000), soldApart(droop, 1000, droop, 400),
			[2]unit.Watts{0, 400},
			[2]unit.Watts{400, 400},
			[3]shard.Summary{2: {OwnExcess: 200}},
			[2]unit.Watts{800, 400},
		},
		"one grows as the other leaves": {
			soldApart(static, 1000, static, 1000), soldApart(static, 2000, droop, 1000),
			[2]unit.Watts{1000, 1000},
			[2]unit.Watts{1000, 1000},
			[3]shard.Summary{2: {Leftovers: 750}},
			[2]unit.Watts{1250, 1000},
		},
	} {
		g := founded(t)
		check := func(stage string, want [2]unit.Watts) {
			shares := g.Config.HeldAt(Now{Cluster: g.Time}).Rollout.Ordered.Shares
			if got := [2]unit.Watts{shares["north"], shares["coast"]}; got != want {
				t.Errorf("%s: %s they are ordered %v, want %v", name, stage, got, want)
			}
		}
		g.must(Command{Change: &Amend{Schedule: *c.old}})
		g.must(Command{Change: &Advance{Shrunk: g.Config.Rollout.Revision}})
		g.must(Command{Change: &Propose{Schedule: *c.next}})
		check("once it is proposed", c.proposed)
		g.must(Command{Change: &Amend{Schedule: *c.next}})
		check("once it is sold", c.begun)
		for i := range c.held {
			c.held[i].Shard = shard.ID(i + 1)
			c.held[i].Assignment = g.Config.Assignment(c.held[i].Shard)
		}
		if step := g.Config.NextStep(c.held[:]); step != nil {
			g.must(Command{Change: step})
		}
		check("after one step", c.then)
	}
}

func TestAProposedTurnShowsTheLesserContractAndNotItsOrder(t *testing.T) {
	g := founded(t)
	g.must(Command{Change: &Amend{Schedule: *soldApart(contract.Static, 1000, contract.Droop, 800)}})
	g.must(Command{Change: &Advance{Shrunk: g.Config.Rollout.Revision}})
	next := *soldApart(contract.Droop, 400, contract.Static, 900)
	for _, try := range []string{"first", "second"} {
		g.must(Command{Change: &Propose{Schedule: next}})
		shown := g.Config.ShownAt(Now{Cluster: g.Time}).Rollout
		if due := shown.Due.Shares; due["north"] != 400 || due["coast"] != 800 || shown.Ordered.Shares["north"] >= 400 {
			t.Errorf("the %s proposal shows %v due and %v ordered, want 400 and 800 W due, and less ordered of the north", try, due, shown.Ordered.Shares)
		}
		g.must(Command{Change: &Retract{Schedule: next}})
	}
}

// The north has 1,000 W of static and the coast 800 W of droop, and they swap. While any of the north's static is left,
// the fleet may have 1,000 W of it.
func TestASwapKeepsEachRegionsWattsAndEachProductWithinItsLargerCurve(t *testing.T) {
	g := founded(t)
	g.must(Command{Change: &Amend{Schedule: *soldApart(contract.Static, 1000, contract.Droop, 800)}})
	g.must(Command{Change: &Advance{Shrunk: g.Config.Rollout.Revision}})
	check := func(stage string, shares [3]unit.Watts) {
		for i, watts := range []unit.Watts{500, 500, 800} {
			if a := g.Config.AssignmentAt(shard.ID(i+1), Now{Cluster: g.Time}); a.Share != shares[i] || a.Share+a.Kept != watts {
				t.Errorf("%s shard %d has %d W and keeps %d W more, want %d W of %d W", stage, i+1, a.Share, a.Kept, shares[i], watts)
			}
		}
	}
	next := soldApart(contract.Droop, 1000, contract.Static, 800)
	g.must(Command{Change: &Propose{Schedule: *next}})
	check("once it is proposed", [3]unit.Watts{100, 100, 800})
	g.must(Command{Change: &Amend{Schedule: *next}})
	check("once it is sold", [3]unit.Watts{100, 100, 0})
	held := []shard.Summary{{Leftovers: 450, Excess: 400}, {Leftovers: 450, Excess: 400}, {Leftovers: 750, Excess: 800}}
	for i := range held {
		held[i].Shard = shard.ID(i + 1)
		held[i].Assignment = g.Config.Assignment(held[i].Shard)
	}
	g.must(Command{Change: g.Config.NextStep(held)})
	check("after one step", [3]unit.Watts{125, 125, 100})
}

func TestASwapGoesOnButDoesNotFinishWithoutARegionThatTakesNoPart(t *testing.T) {
	g := founded(t)
	c := *g.Config
	c.Topology.Regions = append(slices.Clone(c.Topology.Regions), topology.Region{Name: "hills", Shards: []shard.ID{4}})
	withHills := func(north, coast contract.Product) contract.Contract {
		sold := soldApart(north, 1000, coast, 1000).Standing
		sold.Shares["hills"] = 1000
		return sold.WithProducts(func(region string) contract.Product {
			return map[string]contract.Product{"north": north, "coast": coast, "hills": contract.Static}[region]
		})
	}
	old := withHills(contract.Static, contract.Droop)
	c.Rollout = Rollout{Revision: 1, Due: old, Ordered: old, Limit: old.Shares}.begin(withHills(contract.Droop, contract.Static), g.Time)
	summaries := make([]shard.Summary, 4)
	for i := range 3 {
		summaries[i] = shard.Summary{Shard: shard.ID(i + 1), Assignment: c.Assignment(shard.ID(i + 1)), Shrunk: true}
	}
	step := c.NextStep(summaries)
	if step == nil || step.Shrunk != 0 {
		t.Fatalf("the next step is %+v, want a growth", step)
	}
	if grown, _ := c.Rollout.grow(step); grown.Ordered.Total() != 3000 {
		t.Errorf("it orders %v", grown.Ordered.Shares)
	}
}

// The north's responses are static. It has sold droop since, which now goes to the coast.
func TestOneProductsResponsesTakeNoRoomInAnother(t *testing.T) {
	static, droop := contract.Static, contract.Droop
	for _, between := range []unit.Watts{0, 1000} {
		c := *founded(t).Config
		c.Rollout = Rollout{Due: soldApart(static, 1000, droop, 0).Standing}.finish().
			begin(soldApart(droop, between, static, 0).Standing, zero).
			begin(soldApart(contract.NordicFFR, 1000, droop, 300).Standing, zero)
		responding := shard.Summary{Leftovers: 500, Forms: &shard.LeftoverForms{Listed: []ledger.Leftover{{Form: formOf(static), Watts: 500}}}}
		held := []shard.Summary{responding, responding, {}}
		for i := range held {
			held[i].Shard, held[i].Assignment = shard.ID(i+1), c.Assignment(shard.ID(i+1))
		}
		if step := c.NextStep(held); step != nil {
			c.Rollout, _ = c.Rollout.grow(step)
		}
		if got := c.Rollout.Ordered.Shares["coast"]; got != 300 {
			t.Errorf("after %d W of droop in the north, the coast is ordered %d W of 300 W", between, got)
		}
	}
}
