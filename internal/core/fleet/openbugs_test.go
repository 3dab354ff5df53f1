package fleet

import (
	"testing"
	"time"

	"prearm/internal/core/shard"
	"prearm/internal/sys/known"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// Promise 5. There is no live meter. A minute after the booking, all the nodes restart with clocks that are an hour fast.
func TestNoBlockBeginsEarlyThoughAllTheClocksAreFast(t *testing.T) {
	if known.Bug(t, "C8", "an hour early") {
		return
	}
	g := founded(t)
	block := contract.Block{From: zero.Add(time.Hour), To: zero.Add(2 * time.Hour), Shares: map[string]unit.Watts{"north": 2000}}
	g.doAt(0, Command{Change: &Amend{Schedule: contract.Schedule{Standing: g.Config.Rollout.Due, Blocks: []contract.Block{block}}}})
	g.now = block.From.Add(time.Minute)
	for range 2 {
		g.must(Command{Change: &Advance{Shrunk: g.Config.Rollout.Revision}, Clocks: Clocks{Clock: 2}})
	}
	if north := g.Config.Rollout.Ordered.Shares["north"]; north > 1001 {
		t.Errorf("%d W are ordered an hour early", north)
	}
}

// Promise 10. At 20 events a day, the limit on samples comes sooner, and is refused alike.
func TestTheMeterCanPostHoweverOldTheBooksAre(t *testing.T) {
	if known.Bug(t, "K52", "meter erase") {
		return
	}
	g, next := withFullBooks(t)
	g.post(next)
}

// Promise 5. The coast's shard is cut off before an hour in which it sells nothing. The north responds in that hour, and is stood down.
func TestAShareThatGoesBackUpLeavesRoomForAStandDownThatItMissed(t *testing.T) {
	if known.Bug(t, "C1080", "and would go to") {
		return
	}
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

func TestOneDeadShardDoesNotHoldTheOthersAfterARestore(t *testing.T) {
	if known.Bug(t, "K49", "may raise no share") {
		return
	}
	g := founded(t)
	g.Config = g.Config.Restored(g.Config.Topology)
	if g.stepWithout(shard.Summary{Shard: 3}); g.Config.Assignment(2).Hold {
		t.Error("shard 2 may raise no share")
	}
}
