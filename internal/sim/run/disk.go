package run

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/internal/checkin"
	"prearm/internal/node"
	"prearm/internal/sim/history"
)

// RecordDisk adds to the history the reports that a stopped node holds.
func RecordDisk(folder history.Folder, n int, data string) error {
	var held []history.ReportID
	err := node.Inspect(vfs.Default, data, func(device checkin.DeviceID, number checkin.ReportNumber) {
		held = append(held, history.ReportID{Device: uint64(device), Number: uint64(number)})
	})
	if err != nil {
		return err
	}
	return history.WriteDisk(folder, n, held)
}
