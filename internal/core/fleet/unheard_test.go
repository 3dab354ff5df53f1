package fleet

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"prearm/internal/core/shard"
	"prearm/internal/sys/known"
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

func TestOneDeadShardDoesNotHoldTheOthersAfterALoss(t *testing.T) {
	if known.Bug(t, "K49", "may raise no share") {
		return
	}
	g := founded(t)
	g.must(Command{Change: &Loss{Group: 1, Number: 7}})
	if g.stepWithout(shard.Summary{Shard: 3}); g.Config.Assignment(2).Hold {
		t.Error("shard 2 may raise no share")
	}
}

// handedOn sells 1,000 W of droop in the north for the second hour, and in the coast for the third. At other times only the coast sells, static.
func handedOn() *contract.Schedule {
	s := soldApart(contract.Droop, 0, contract.Static, 1000)
	s.Blocks = []contract.Block{
		{From: zero.Add(time.Hour), To: zero.Add(2 * time.Hour), Shares: map[string]unit.Watts{"north": 1000}},
		{From: zero.Add(2 * time.Hour), To: zero.Add(3 * time.Hour), Shares: map[string]unit.Watts{"coast": 1000}, Products: map[string]contract.Product{"coast": contract.Droop}},
	}
	return s
}

// Promise 5. The coast's shard hears no more, and the north's responses may run on into the third hour.
func TestAShardThatTurnsByItselfLeavesRoomForGrowthThatItMissed(t *testing.T) {
	for name, lastHeard := range map[string]func(*group){
		"before the north's block": func(*group) {},
		"as that block began":      func(g *group) { g.doAt(time.Hour, Command{Change: &Advance{}}) },
		"with the north stood down": func(g *group) {
			g.must(Command{Change: &Arming{Regions: []string{"north"}}})
		},
	} {
		g := founded(t)
		g.amend(handedOn())
		g.stepWithout()
		lastHeard(g)
		if a := g.Config.AssignmentAt(3, Now{Cluster: zero.Add(2 * time.Hour)}); a.Terms.Product != contract.Droop || a.Share != 0 {
			t.Errorf("%s: the coast takes %d W of %v", name, a.Share, a.Terms.Product)
		}
	}
}

func TestAShardThatTurnsByItselfLeavesRoomForASaleThatItMissed(t *testing.T) {
	g, lastBlock := founded(t), handedOn()
	lastBlock.Blocks = lastBlock.Blocks[1:]
	g.amend(lastBlock)
	g.stepWithout()
	coast := g.Config.AssignmentAt(3, Now{Cluster: zero.Add(2 * time.Hour)}).Share
	if slices.Contains(g.Config.TakenFrom(*handedOn(), g.now), 3) {
		return // the sale waits for the coast
	}
	g.amend(handedOn())
	g.doAt(time.Hour, Command{Change: &Advance{}})
	if north, _ := g.stepWithout(shard.Summary{Shard: 3}); north+coast > 1000 {
		t.Errorf("the north has %d W and the coast %d W of the same 1000 W", north, coast)
	}
}

// The coast is booked to turn to droop for the third hour. The north sells 1,000 W of it throughout.
func TestASaleWaitsForAShardOnlyIfItNarrowsItsTurn(t *testing.T) {
	for name, c := range map[string]struct {
		north [4]unit.Watts // in each hour
		waits bool
	}{
		"more before the turn":    {[4]unit.Watts{1000, 2000, 1000, 1000}, true},
		"more, long before it":    {[4]unit.Watts{2000, 1000, 1000, 1000}, true},
		"less from the turn on":   {[4]unit.Watts{1000, 1000, 0, 0}, true},
		"less from now on":        {[4]unit.Watts{0, 0, 0, 0}, true},
		"more, through the turn":  {[4]unit.Watts{1000, 2000, 2000, 1000}, false},
		"more after the turn":     {[4]unit.Watts{1000, 1000, 1000, 2000}, false},
		"less, only before it":    {[4]unit.Watts{1000, 0, 1000, 1000}, false},
		"just what is sold today": {[4]unit.Watts{1000, 1000, 1000, 1000}, false},
	} {
		selling := func(north [4]unit.Watts) *contract.Schedule {
			s := soldApart(contract.Droop, 1000, contract.Static, 1000)
			for i, share := range north {
				from := zero.Add(time.Duration(i) * time.Hour)
				s.Blocks = append(s.Blocks, contract.Block{From: from, To: from.Add(time.Hour), Shares: map[string]unit.Watts{"north": share}})
			}
			s.Blocks[2].Products = map[string]contract.Product{"coast": contract.Droop}
			return s
		}
		g := founded(t)
		g.amend(selling([4]unit.Watts{1000, 1000, 1000, 1000}))
		g.stepWithout()
		if waits := slices.Contains(g.Config.TakenFrom(*selling(c.north), g.now), 3); waits != c.waits {
			t.Errorf("%s: the sale waits for the coast: %v", name, waits)
		}
	}
}

// Promise 5. The coast's shard is cut off once it has taken the proposal, which is then recorded.
func TestAShardThatTurnsByItselfLeavesRoomForASaleThatWasProposed(t *testing.T) {
	g, lastBlock := founded(t), handedOn()
	lastBlock.Blocks = lastBlock.Blocks[1:]
	g.amend(lastBlock)
	g.stepWithout()
	g.must(Command{Change: &Propose{Schedule: *handedOn()}})
	if a := g.Config.AssignmentAt(3, Now{Cluster: zero.Add(2 * time.Hour)}); a.Terms.Product != contract.Droop || a.Share != 0 {
		t.Errorf("the coast takes %d W of %v", a.Share, a.Terms.Product)
	}
}

// turningAt has the north sell 1,000 W of droop throughout. The coast turns to as much for an hour.
func turningAt(after time.Duration) *contract.Schedule {
	s := soldApart(contract.Droop, 1000, contract.Static, 1000)
	s.Blocks = []contract.Block{{
		From: zero.Add(after), To: zero.Add(after + time.Hour), Shares: map[string]unit.Watts{"coast": 1000},
		Products: map[string]contract.Product{"coast": contract.Droop},
	}}
	return s
}

// Promise 5. The north's responses may run on after it is stood down.
func TestAShardThatTurnsByItselfLeavesRoomForAStandDownThatItMissed(t *testing.T) {
	if known.Bug(t, "C920", "and would take") {
		return
	}
	g, turn := founded(t), Now{Cluster: zero.Add(time.Minute)}
	g.amend(turningAt(time.Minute))
	g.stepWithout()
	cutOff := g.Config.AssignmentAt(3, turn).Share
	g.must(Command{Change: &Arming{Regions: []string{"north"}}})
	if told := g.Config.AssignmentAt(3, turn).Share; cutOff > told {
		t.Errorf("the coast takes %d W, and would take %d W had it heard", cutOff, told)
	}
}

// Whatever the north holds now has ended long before the coast turns.
func TestASmallerShareDoesNotWaitForATurnThatIsDaysAway(t *testing.T) {
	if known.Bug(t, "C922", "waits for the coast") {
		return
	}
	g, smaller := founded(t), turningAt(48*time.Hour)
	g.amend(turningAt(48 * time.Hour))
	g.stepWithout()
	smaller.Standing.Shares["north"] = 500
	if slices.Contains(g.Config.TakenFrom(*smaller, g.now), 3) {
		t.Error("the change waits for the coast")
	}
}
