package run

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/internal/sim/history"
	"prearm/internal/sim/rig"
	"prearm/internal/sim/witness"
)

// RecordDisk adds to the history the reports that a stopped node holds.
func RecordDisk(folder history.Folder, n int, data string) error {
	return witness.RecordDisk(folder, n, vfs.Default, data)
}

// RecordNode adds to the history what a stopped node holds, and when it synced it.
func RecordNode(folder history.Folder, n int, node *rig.Node) error {
	if err := errors.Join(RecordDisk(folder, n, node.Data()), witness.RecordSyncs(folder, n, node.SyncLogs())); err != nil {
		return fmt.Errorf("read node %d's disk: %w", n, err)
	}
	return nil
}
