package fleet

import (
	"testing"
	"time"

	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// Promise 5. The coast's shard is cut off before an hour in which it sells nothing. The north responds in that hour, and is stood down.
func TestAShareThatGoesBackUpLeavesRoomForAStandDownThatItMissed(t *testing.T) {
	g, s := founded(t), &contract.Schedule{Standing: sold(contract.Static, 1000, 1000)}
	s.Blocks = []contract.Block{{From: zero.Add(time.Hour), To: zero.Add(2 * time.Hour), Shares: map[string]unit.Watts{"coast": 0}}}
	g.amend(s)
	g.stepWithout()
	end := Now{Cluster: zero.Add(2 * time.Hour)}
	cutOff := g.Config.AssignmentAt(3, end).Share
	g.doAt(2*time.Hour-time.Minute, Command{Change: &Arming{Regions: []string{"north"}}})
	if told := g.Config.AssignmentAt(3, end).Share; cutOff > told {
		t.Errorf("the coast goes back to %d W, and would go to %d W had it heard", cutOff, told)
	}
}

// The fleet group misses a whole block in which the coast sells nothing. Shards 1 and 2 are the north's.
func TestAShareGoesBackUpOnceOtherRegionsShowThatTheyHaveHeardNothingNew(t *testing.T) {
	g, s := founded(t), &contract.Schedule{Standing: sold(contract.Static, 1000, 1000)}
	end := zero.Add(2 * time.Hour)
	s.Blocks = []contract.Block{{From: zero.Add(time.Hour), To: end, Shares: map[string]unit.Watts{"coast": 0}}}
	g.amend(s)
	g.stepWithout()
	said := func(at unit.UTC, later uint64) shard.Summary {
		a := g.Config.Assignment(3)
		a.Revision += later
		return shard.Summary{Time: at, Assignment: a}
	}
	resting := said(zero, 0)
	resting.AtRest = true
	type news = map[shard.ID]shard.Summary
	for name, c := range map[string]struct {
		news news
		want unit.Watts
	}{
		"both are heard":                    {news{1: said(end, 0), 2: said(end, 0)}, 1000},
		"one is at rest":                    {news{1: said(end, 0), 2: resting}, 1000},
		"one has never been heard":          {news{1: said(end, 0)}, 0},
		"one was last heard in the block":   {news{1: said(end, 0), 2: said(end-1, 0)}, 0},
		"one has heard of a change":         {news{1: said(end, 0), 2: said(end, 1)}, 0},
		"the coast had gone up by then":     {news{1: said(end, 0), 2: said(end, 1), 3: said(end, 0)}, 1000},
		"the coast slept through the block": {news{3: said(zero, 0)}, 0},
	} {
		known := func(id shard.ID) (shard.Summary, bool) {
			s, ok := c.news[id]
			return s, ok
		}
		if got := g.Config.AssignmentBeside(3, Now{Cluster: end.Add(time.Second)}, known).Share; got != c.want {
			t.Errorf("%s: the coast takes %d W, want %d W", name, got, c.want)
		}
	}
}
