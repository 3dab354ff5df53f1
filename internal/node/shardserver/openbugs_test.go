package shardserver

import (
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/core/shard"
	"prearm/internal/sys/known"
	"prearm/protocol/unit"
)

// Promise 2. Of 100 W, 60 pass from one shard to another between their answers. Both miss the second round.
func TestAShardThatStaysSlowHasNoWattCountedTwice(t *testing.T) {
	if known.Bug(t, "C803", "they add up to 160 W") {
		return
	}
	if got := addedUp(3*time.Second, [][]unit.Watts{{80, 80}, {}}); got > 100 {
		t.Errorf("they add up to %d W", got)
	}
}

// Promise 10.
func TestTwoStolenNodesCannotForgeAReport(t *testing.T) {
	if known.Bug(t, "K32", "a forged report is saved") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		forgery := shard.Batch{}.Append(c.enroll(1)[0].id, aReport())
		first, second := c.afterLeader(0), c.afterLeader(1)
		c.proposeVouched(forgery, listed, voucherBy(first, first, forgery), voucherBy(second, second, forgery))
		if len(c.saved()) > 0 {
			t.Error("a forged report is saved")
		}
	})
}
