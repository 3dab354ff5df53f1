package nodedir

import (
	"errors"
	"fmt"
	"hash/crc32"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api/topology"
	"prearm/internal/core/format"
)

// The last release made shard 1 again after a loss. A lost disk has another shard 1, and has not heard of that loss.
func TestAShardThatTheReleaseMadeAgainDiffersFromTheForgottenOne(t *testing.T) {
	for _, loss := range []uint64{0, 1_700_000_000_000, 1_800_000_000_000} {
		f := At(vfs.NewMem(), "/data")
		text := fmt.Appendf(nil, `{"Topology":{"loss":%d,"groups":[[1,2,3,4,5],[1,2,3,4,5]]}}`, loss)
		err := errors.Join(f.Storage().Seed(1), writeJSON(f.Disk, f.Path(fleetConfigFile), savedFleetConfig{crc32.ChecksumIEEE(text), text, nil, format.Previous}), f.InheritBirths())
		if err != nil {
			t.Fatal(err)
		}
		c, _ := f.LoadFleetConfig()
		if own, err := f.Storage().Lineage(1); err != nil || own.Birth != loss || c.Topology.Births[1] != loss {
			t.Errorf("after loss %d, the seat has birth %d, and the topology %v: %v", loss, own.Birth, c.Topology.Births, err)
		}

		// A newer config must not pass its birth to the seat, though the node stops before it has set that aside.
		c.Topology.Births = map[topology.GroupID]uint64{1: 1_900_000_000_000}
		err = errors.Join(writeJSON(f.Disk, f.Path(ownerFile), Owner{Format: format.Current}), f.SaveFleetConfig(c), f.InheritBirths())
		if own, _ := f.Storage().Lineage(1); err != nil || own.Birth != loss {
			t.Errorf("after loss %d and a newer config, the seat has birth %d: %v", loss, own.Birth, err)
		}
	}
}
