package witness

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/internal/node"
	"prearm/internal/sim/history"
	"prearm/internal/sim/next"
	"prearm/protocol/checkin"
)

// RecordDisk adds to the history the reports that stopped node n holds in its
// data folder, and the bytes that each device has in its archive.
func RecordDisk(folder history.Folder, n int, fs vfs.FS, data string) error {
	var held []history.ReportID
	bytes := map[checkin.DeviceID]int{}
	err := node.Inspect(fs, data, next.Build, func(device checkin.DeviceID, number checkin.ReportNumber, archived int) {
		if number != 0 {
			held = append(held, history.ReportID{Device: uint64(device), Number: uint64(number)})
		}
		bytes[device] += archived
	})
	stored := make([]history.Stored, 0, len(bytes))
	for device, size := range bytes {
		stored = append(stored, history.Stored{Device: uint64(device), Bytes: size})
	}
	return errors.Join(err, history.WriteDisk(folder, n, held), history.WriteStored(folder, n, stored))
}

// CreateLog starts a sync log in dir. Each start of a node has its own log, because a kill may tear
// the last block.
func CreateLog(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	return os.CreateTemp(dir, "life-")
}

// RecordSyncs adds to the history all the sync logs that node n left in dir.
func RecordSyncs(folder history.Folder, n int, dir string) error {
	logs, err := os.ReadDir(dir)
	if err != nil {
		return fmt.Errorf("the sync logs of node %d: %w", n, err)
	}
	var all []history.Sync
	for _, log := range logs {
		file, err := os.Open(filepath.Join(dir, log.Name()))
		if err != nil {
			return err
		}
		syncs, err := Read(file)
		if err := errors.Join(err, file.Close()); err != nil {
			return fmt.Errorf("%s: %w", file.Name(), err)
		}
		all = append(all, syncs...)
	}
	return history.WriteSyncs(folder, n, all)
}
