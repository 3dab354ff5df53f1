package fleet

import (
	"testing"

	"prearm/internal/core/shard"
	"prearm/internal/sys/known"
)

// Promise 10. At 20 events a day, the limit on samples comes sooner, and is refused alike.
func TestTheMeterCanPostHoweverOldTheBooksAre(t *testing.T) {
	if known.Bug(t, "K52", "meter erase") {
		return
	}
	g, next := withFullBooks(t)
	g.post(next)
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
