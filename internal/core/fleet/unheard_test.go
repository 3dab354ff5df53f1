package fleet

import (
	"math/rand/v2"
	"testing"

	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// stepWithout takes every step that it can. The given summaries are the last of shards that are dead. The others have shrunk.
func (g *group) stepWithout(dead ...shard.Summary) (north, coast unit.Watts) {
	for {
		summaries := make([]shard.Summary, 3)
		for i := range summaries {
			summaries[i] = shard.Summary{Shard: shard.ID(i + 1), Assignment: g.Config.Assignment(shard.ID(i + 1)), Shrunk: true}
		}
		for _, s := range dead {
			summaries[s.Shard-1] = s
		}
		step := g.Config.NextStep(summaries)
		if step == nil || !g.Config.Rollout.AwaitsShards() {
			return g.Config.Rollout.Ordered.Shares["north"], g.Config.Rollout.Ordered.Shares["coast"]
		}
		g.must(Command{Change: step})
	}
}

func (g *group) amend(schedules ...*contract.Schedule) {
	for _, s := range schedules {
		g.must(Command{Change: &Amend{Schedule: *s}})
	}
}

// Shards 1 and 2 are the north's, and 3 is the coast's.
func TestOthersGrowByAllThatAnUnheardShardCannotHold(t *testing.T) {
	static, droop := contract.Static, contract.Droop
	alike := func(north, coast unit.Watts) *contract.Schedule { return soldApart(static, north, static, coast) }
	for name, c := range map[string]struct {
		dead         shard.ID
		sold         []*contract.Schedule
		north, coast unit.Watts
	}{
		"all are armed again":        {3, []*contract.Schedule{alike(1000, 500), alike(0, 0), alike(1000, 500)}, 1000, 500},
		"with half of a region dead": {1, []*contract.Schedule{alike(1000, 500), alike(0, 0), alike(1000, 500)}, 1000, 500},
		"in two products": {
			1, []*contract.Schedule{soldApart(static, 1000, droop, 500), soldApart(static, 0, droop, 0), soldApart(static, 1000, droop, 500)}, 1000, 500,
		},
		"it shrinks a little":      {3, []*contract.Schedule{alike(1000, 500), alike(2000, 490)}, 1990, 490},
		"and the rise is tiny":     {3, []*contract.Schedule{alike(0, 90_000), alike(100, 89_990)}, 90, 89_990},
		"its whole share moves":    {3, []*contract.Schedule{alike(1000, 500), alike(1500, 0)}, 1000, 0},
		"its sibling's part moves": {1, []*contract.Schedule{alike(1000, 500), alike(0, 1500)}, 0, 1000},
		"it hands a product on":    {3, []*contract.Schedule{soldApart(static, 1000, droop, 500), soldApart(droop, 1000, static, 500)}, 500, 500},
	} {
		g := founded(t)
		g.amend(c.sold[0])
		g.stepWithout()
		g.amend(c.sold[1:]...)
		if north, coast := g.stepWithout(shard.Summary{Shard: c.dead}); north != c.north || coast != c.coast {
			t.Errorf("%s: they are ordered %d and %d W, want %d and %d W", name, north, coast, c.north, c.coast)
		}
	}
}

// The north's share moves to the coast. Shard 1 has freed all but 100 W of its half when it dies, and shard 2 frees most of its own later.
func TestWhatAShardFreedBeforeItDiedStaysFree(t *testing.T) {
	g := founded(t)
	g.amend(soldApart(contract.Static, 1000, contract.Static, 0))
	g.stepWithout()
	g.amend(soldApart(contract.Static, 0, contract.Static, 1000))
	held := []shard.Summary{{Excess: 100}, {Excess: 400}, {Shrunk: true}}
	for i := range held {
		held[i].Shard, held[i].Assignment = shard.ID(i+1), g.Config.Assignment(shard.ID(i+1))
	}
	g.must(Command{Change: g.Config.NextStep(held)})
	if _, coast := g.stepWithout(held[0]); coast != 900 {
		t.Errorf("the coast is ordered %d W, want 900 W", coast)
	}
}

// Promise 5. The unheard shard keeps the most that it was ever ordered, in watts and in each product.
func TestNoGrowthTakesWhatAnUnheardShardMayHold(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 5))
	products := []contract.Product{contract.Static, contract.Droop}
	draw := func() *contract.Schedule {
		return soldApart(products[random.IntN(2)], unit.Watts(random.IntN(5)*1000), products[random.IntN(2)], unit.Watts(random.IntN(5)*1000))
	}
	for trial := range 300 {
		g, dead := founded(t), shard.ID(1+random.IntN(3))
		g.amend(draw())
		g.stepWithout()
		var all contract.Product // stands for the watts of every product
		all.BatteriesOnly = true
		kept := make(map[contract.Product]unit.Watts)
		others := func() map[contract.Product]unit.Watts {
			sums := make(map[contract.Product]unit.Watts)
			for _, id := range g.Config.Topology.Shards() {
				a := g.Config.Assignment(id)
				for _, p := range []contract.Product{a.Terms.Product, all} {
					if id == dead {
						kept[p] = max(kept[p], a.Share)
					} else {
						sums[p] += a.Share
					}
				}
			}
			return sums
		}
		for range 4 {
			had := others()[all]
			g.amend(draw())
			before := others()
			before[all] = had // a region that turns keeps its watts
			g.stepWithout(shard.Summary{Shard: dead})
			for p, watts := range others() {
				due := byForm(g.Config.Rollout.Due)[formOf(p)]
				if p == all {
					due = g.Config.Rollout.Due.Total()
				}
				if watts > before[p] && watts+kept[p] > due {
					t.Fatalf("trial %d: the others grew to %d W of %d W, while shard %d may hold %d W", trial, watts, due, dead, kept[p])
				}
			}
		}
	}
}
