package shardserver

import (
	"testing"
	"testing/synctest"

	"prearm/internal/core/shard"
	"prearm/internal/sys/known"
)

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

// Line 18. The first release's agents sign their reports, and send no tags.
func TestAStarvedLeaderLeavesNoSignedReportForALaterCheckIn(t *testing.T) {
	if known.Bug(t, "N60", "must be sent again") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		if _, checked := startCluster(t).starve(home.untagged); checked < starvedHomes {
			t.Errorf("%d reports of %d must be sent again", starvedHomes-checked, starvedHomes)
		}
	})
}
