package node

import (
	"fmt"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/internal/cluster/locker"
)

func machineMemory() (vfs.FS, string, error) {
	dir, err := locker.MachineFolder()
	return vfs.Default, dir, err
}

func (n *Node) openLocker() (err error) {
	world := n.cfg.World
	cfg := locker.Config{Mesh: n.mesh, Topology: n.topology, Disk: n.folder.Storage().Folder(), Boot: world.Boot, Log: n.log, Fatal: n.diskFault}
	if world.Memory != nil && world.Boot != nil {
		if memory, dir, err := world.Memory(); err != nil {
			n.log.Warn("cannot keep notes in the machine's memory, so after a crash this node may wait for absent ones", "error", err)
		} else {
			cfg.Memory, cfg.Path = memory, memory.PathJoin(dir, fmt.Sprintf("%s-%d-%08x.notes", n.cluster, n.self.ID, crc32.ChecksumIEEE([]byte(n.self.Mesh)))) // a restored copy may run beside it
		}
	}
	if n.locker, err = locker.Open(cfg); err != nil {
		return err
	}
	n.onClose(func() { // after the replicas have stopped, and before the mesh does
		if n.leaving.Load() {
			n.locker.Leave()
		}
		n.locker.Close()
	})
	return nil
}

// Leave is Close for a node that has been asked to stop. It leaves its notes with a peer, in case its machine reboots.
func (n *Node) Leave() {
	n.leaving.Store(true)
	n.Close()
}
