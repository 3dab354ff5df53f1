package fleet

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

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

// The coast is booked to turn to droop for the ninth hour. Each row has what the north sells of it, in each hour.
func TestASaleWaitsForAShardOnlyIfThatWouldTakeItsRoom(t *testing.T) {
	type hours [10]unit.Watts
	all := func(share unit.Watts, from, to int) (h hours) {
		for i := from; i < to; i++ {
			h[i] = share
		}
		return h
	}
	throughout := all(1000, 0, 10)
	with := func(share unit.Watts, from, to int) hours {
		h := throughout
		copy(h[from:to], slices.Repeat([]unit.Watts{share}, to-from))
		return h
	}
	for name, c := range map[string]struct {
		old, next hours
		waits     bool
	}{
		"some, before the turn":   {hours{}, all(1000, 7, 8), true},
		"some, hours before it":   {hours{}, all(1000, 2, 3), true},
		"some, through the turn":  {hours{}, throughout, true},
		"some, too long before":   {hours{}, all(1000, 0, 2), false},
		"some, from the turn on":  {hours{}, all(1000, 8, 10), false},
		"more before the turn":    {throughout, with(2000, 7, 8), false},
		"more, long before it":    {throughout, with(2000, 0, 1), false},
		"less from the turn on":   {throughout, with(0, 8, 10), false},
		"less from now on":        {throughout, hours{}, false},
		"more, through the turn":  {throughout, with(2000, 7, 9), false},
		"more after the turn":     {throughout, with(2000, 9, 10), false},
		"less, only before it":    {throughout, with(0, 7, 8), false},
		"just what is sold today": {throughout, throughout, false},
	} {
		selling := func(north hours) *contract.Schedule {
			s := soldApart(contract.Droop, north[0], contract.Static, 1000)
			for i, share := range north {
				from := zero.Add(time.Duration(i) * time.Hour)
				s.Blocks = append(s.Blocks, contract.Block{From: from, To: from.Add(time.Hour), Shares: map[string]unit.Watts{"north": share}})
			}
			s.Blocks[8].Products = map[string]contract.Product{"coast": contract.Droop}
			return s
		}
		g := founded(t)
		g.amend(selling(c.old))
		g.stepWithout()
		if waits := slices.Contains(g.Config.TakenFrom(*selling(c.next), g.now), 3); waits != c.waits {
			t.Errorf("%s: the sale waits for the coast: %v", name, waits)
		}
		takes := g.Config.AssignmentAt(3, Now{Cluster: zero.Add(8 * time.Hour)}).Share
		if held := max(slices.Max(c.old[2:8]), slices.Max(c.next[2:8])); !c.waits && takes > 0 && held > 0 {
			t.Errorf("%s: the coast takes %d W beside the north's %d W", name, takes, held)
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
	g, smaller := founded(t), turningAt(48*time.Hour)
	g.amend(turningAt(48 * time.Hour))
	g.stepWithout()
	smaller.Standing.Shares["north"] = 500
	if slices.Contains(g.Config.TakenFrom(*smaller, g.now), 3) {
		t.Error("the change waits for the coast")
	}
}

// Promise 5. Both regions leave static for an hour, in which the coast gets a share. The north's responses may outlast that hour.
func TestAProductThatComesBackIsHeldToItsOldShareUntilItIsOrdered(t *testing.T) {
	g, s := founded(t), &contract.Schedule{Standing: sold(contract.Static, 1000, 1000)}
	droop := map[string]contract.Product{"north": contract.Droop, "coast": contract.Droop}
	s.Blocks = []contract.Block{
		{From: zero, To: zero.Add(time.Hour), Shares: map[string]unit.Watts{"coast": 0}},
		{From: zero.Add(time.Hour), To: zero.Add(2 * time.Hour), Products: droop},
	}
	g.amend(s)
	g.stepWithout()
	g.doAt(time.Hour, Command{Change: &Advance{}})
	if _, coast := g.stepWithout(shard.Summary{Shard: 1, Assignment: g.Config.Assignment(1)}); coast != 1000 {
		t.Fatalf("the coast is ordered %d W", coast)
	}
	if a := g.Config.AssignmentAt(3, Now{Cluster: zero.Add(2 * time.Hour)}); a.Share != 0 {
		t.Errorf("the coast takes %d W of %v, though the north may have been stood down", a.Share, a.Terms.Product)
	}
}

// Promise 5. The coast hears nothing of a run of sales, and the north may be stood down at any time.
func TestNoShardTakesByItselfWhatAnotherMayBeDelivering(t *testing.T) {
	const hours = 4
	random, products := rand.New(rand.NewPCG(9, 20)), []contract.Product{contract.Static, contract.Droop}
	hour := func(i int) unit.UTC { return zero.Add(time.Duration(i) * time.Hour) }
	resell := func(b *contract.Block, region string) {
		b.Shares, b.Products = maps.Clone(b.Shares), maps.Clone(b.Products)
		b.Shares[region], b.Products[region] = unit.Watts(1000*random.IntN(3)), products[random.IntN(2)]
	}
	turns := 0
	for trial := range 1000 {
		g, s := founded(t), &contract.Schedule{Standing: sold(contract.Static, 1000, 1000)}
		for i := range hours {
			s.Blocks = append(s.Blocks, contract.Block{From: hour(i), To: hour(i + 1), Shares: map[string]unit.Watts{}, Products: map[string]contract.Product{}})
			resell(&s.Blocks[i], "north")
			resell(&s.Blocks[i], "coast")
		}
		g.amend(s)
		g.stepWithout()
		cutOff := g.Config
		for range 6 {
			next := g.Config.Schedule
			next.Blocks = slices.Clone(next.Blocks)
			if resell(&next.Blocks[1+random.IntN(hours-1)], "north"); !slices.Contains(g.Config.TakenFrom(next, g.now), 3) {
				g.amend(&next)
			}
		}
		var north [hours]unit.Watts
		for i := range hours {
			if g.Config.ChangeDue(Now{Cluster: hour(i)}) {
				g.doAt(hour(i).Sub(zero), Command{Change: &Advance{}})
			}
			north[i], _ = g.stepWithout(shard.Summary{Shard: 3})
			a := cutOff.AssignmentAt(3, Now{Cluster: hour(i + 1)})
			if a.Share > 0 && g.Config.Schedule.At(hour(i)).ProductOf("coast") != a.Terms.Product {
				turns++
			}
			largest := g.Config.Schedule.At(hour(i + 1)).Shares["coast"]
			if last := cutOff.AssignmentAt(3, Now{Cluster: hour(i)}); last.Terms.Product == a.Terms.Product && a.Share <= last.Share {
				// It gains nothing, and no change has finished without it.
				largest = max(largest, byForm(cutOff.Rollout.Ordered)[formOf(a.Terms.Product)])
			}
			for j := i; j >= 0; j-- {
				then := g.Config.Schedule.At(hour(j))
				largest = max(largest, byForm(then)[formOf(a.Terms.Product)])
				if then.ProductOf("north") == a.Terms.Product && a.Share+north[j] > largest {
					t.Fatalf("trial %d: in hour %d the coast takes %d W of %d W, beside the north's %d W of hour %d", trial, i+1, a.Share, largest, north[j], j)
				}
			}
		}
	}
	if turns < 50 {
		t.Errorf("the coast took a share at only %d turns", turns)
	}
}
