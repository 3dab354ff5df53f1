package fleet

import (
	"testing"
	"time"

	"prearm/internal/core/shard"
	"prearm/internal/sys/known"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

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
