package fleet

import (
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func TestOneDeadShardDoesNotHoldTheOthersAfterALoss(t *testing.T) {
	g := founded(t)
	g.must(Command{Change: &Loss{Group: 1, Number: 7}})
	if g.stepWithout(shard.Summary{Shard: 3}); g.Config.Assignment(2).Hold {
		t.Error("shard 2 may raise no share")
	}
}

// afterALoss has the north's shards 1 and 2 sell 1,000 W each, and the coast's shard 3 sell 400 W. Each may cover a quarter more.
func afterALoss(t *testing.T, coast contract.Product, lost ...topology.GroupID) *group {
	g := founded(t)
	g.amend(soldApart(contract.Static, 2000, coast, 400))
	g.stepWithout()
	for _, group := range lost {
		g.must(Command{Change: &Loss{Group: group, Number: 7}})
	}
	return g
}

// Promise 5. Each row has what the others may arm at first, and the least and the most once the north has sold 1,000 W more.
func TestTheOthersLeaveRoomForAllThatAnAbsentShardMayHaveBorrowed(t *testing.T) {
	for name, c := range map[string]struct {
		dead               shard.ID
		product            contract.Product
		first, least, most unit.Watts
	}{
		"a region":                   {3, contract.Static, 1900, 2870, 2900},
		"half of a region":           {1, contract.Static, 1150, 1500, 2150},
		"a region with no neighbour": {3, contract.Droop, 2000, 2870, 3000},
	} {
		g := afterALoss(t, c.product, 2)
		demand := func(least, most unit.Watts) {
			g.stepWithout(shard.Summary{Shard: c.dead})
			var others unit.Watts
			for _, id := range g.Config.Topology.Shards() {
				if a := g.Config.Assignment(id); id != c.dead && !a.Hold {
					others += a.Share
				}
			}
			if others < least || others > most {
				t.Errorf("%s: the others may arm %d W, want %d to %d W", name, others, least, most)
			}
		}
		demand(c.first.Percent(99), c.first)
		g.amend(soldApart(contract.Static, 3000, c.product, 400))
		demand(c.least, c.most)
		if north, coast := g.stepWithout(); north != 3000 || coast != 400 || g.Config.Rollout.Absent != nil {
			t.Errorf("%s: once the shard is back, they are ordered %d and %d W", name, north, coast)
		}
	}
}

// Promise 5.
func TestTheHoldOutlastsAnAbsentShardUnlessItsShareIsKnownAndRoomIsMade(t *testing.T) {
	for name, lost := range map[string][]topology.GroupID{
		"the fleet group":             {topology.Fleet},
		"that group and then a shard": {topology.Fleet, 1},
		"a shard and then that group": {1, topology.Fleet},
	} {
		g := afterALoss(t, contract.Static, lost...)
		if north, _ := g.stepWithout(shard.Summary{Shard: 3}); !g.Config.Assignment(2).Hold || north != 2000 {
			t.Errorf("after a loss in %s the north may arm %d W", name, north)
		}
	}
	g := afterALoss(t, contract.Static, 1)
	step := func(secondHasShrunk bool, silence time.Duration) *Advance {
		return g.Config.NextStep([]shard.Summary{
			{Shard: 1, Time: zero.Add(silence), Assignment: g.Config.Assignment(1), Learning: true, Shrunk: true},
			{Shard: 2, Time: zero.Add(silence), Assignment: g.Config.Assignment(2), Learning: true, Shrunk: secondHasShrunk},
			{Shard: 3, Time: zero, Assignment: g.Config.Assignment(3), Learning: true},
		})
	}
	if step(true, time.Second) != nil {
		t.Error("shares are cut for a shard that is only still learning")
	}
	g.must(Command{Change: step(true, time.Hour)})
	if !g.Config.Assignment(2).Hold || step(false, time.Hour) != nil {
		t.Error("the hold ends before every other shard has made room")
	}
}
