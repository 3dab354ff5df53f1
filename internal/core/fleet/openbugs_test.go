package fleet

import (
	"testing"
	"time"

	"prearm/internal/core/settlement"
	"prearm/internal/sys/known"
)

// A file that names only the fallback leaves the restored shares as they are, and says nothing of them.
func TestAChangeOfTermsAloneVouchesForNoRestoredShare(t *testing.T) {
	if known.Bug(t, "B621", "is stated as known") {
		return
	}
	g := founded(t)
	g.doAt(time.Minute, Command{Change: &TrustWall{Trust: true}})
	g.doAt(2*time.Minute, selling(1000))
	g.doAt(20*time.Minute, Command{Change: &Founding{Config: *g.Config.Restored(g.Config.Topology)}})
	terms := g.Config.Schedule
	terms.Standing.Fallback = 5
	g.doAt(21*time.Minute, Command{Change: &Amend{Schedule: terms}})
	g.doAt(70*time.Minute, selling(700))
	if got := g.Periods(settlement.Span{From: zero.Add(30 * time.Minute), To: zero.Add(time.Hour)})[0]; got.Source != settlement.Assumed {
		t.Errorf("the restored share is stated as known: %+v", got)
	}
}

// Format 2 made shard 1 again after a loss. The lost disks have another shard 1, whose birth is zero.
func TestAShardThatTheReleaseMadeAgainDiffersFromTheForgottenOne(t *testing.T) {
	if known.Bug(t, "O622", "has the forgotten one's birth") {
		return
	}
	c, err := InheritConfig([]byte(`{"Topology": {"loss": 1800000000000, "groups": [[1, 2, 3, 4, 5], [1, 2, 3, 4, 5]]}}`))
	if err != nil {
		t.Fatal(err)
	}
	if c.Topology.Births[1] == 0 {
		t.Error("the shard has the forgotten one's birth")
	}
}
