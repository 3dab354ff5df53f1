package apiserver_test

import (
	"fmt"
	"testing"

	"prearm/api/topology"
	"prearm/internal/node"
	"prearm/internal/node/nodedir"
	"prearm/internal/sim/next"
	"prearm/internal/sys/depth"
	"prearm/internal/sys/known"
)

// A bridge is a release with a patch that leaves this route's checks as they are. It stores every revision's files after the commit.
func TestAnUpgradeIsNotCommittedOnDisksThatAreNearlyFull(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	if known.Bug(t, "L5203", "was committed with 8 MB") {
		return
	}
	inWorld(t, 5, func(w *world) {
		w.settledDip(w.armedFleet(), 1)
		disk := &smallDisk{FS: w.bench.Disk}
		disk.free.Store(8e6)
		w.stop(1, 2, 3, 4, 5)
		w.bench.View = disk
		for id := topology.NodeID(1); id <= 5; id++ {
			name := fmt.Sprint("n", id)
			w.nodes[id] = must(w.bench.Start(nodedir.IdentityPath(folder, name), nodedir.DataPath(folder, name), func(c *node.Config) { c.Build = next.Build }))
		}
		w.awaitHealth()
		if err := w.authority.CommitUpgrade(w.ctx, int(next.Build.Newest().Number)); err == nil {
			w.Errorf("the upgrade was committed with 8 MB left on every disk")
		}
	})
}
