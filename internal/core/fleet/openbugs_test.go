package fleet

import (
	"testing"

	"prearm/internal/sys/known"
)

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
