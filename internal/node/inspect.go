package node

import (
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api/topology"
	"prearm/internal/cluster/archive"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/deposit"
	"prearm/internal/core/format"
	"prearm/internal/node/nodedir"
	"prearm/internal/node/shardserver"
	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// Inspect visits every report on a stopped node's disk, in its logs or in its archive. One that is in
// both is visited twice. visit's archived is the report's size in bytes for a visit to the archive,
// and zero for a visit to a log. A part of a report's power in the archive is visited with the number 0.
func Inspect(disk vfs.FS, dir string, build format.Build, visit func(_ checkin.DeviceID, _ checkin.ReportNumber, archived int)) error {
	f := nodedir.At(disk, dir)
	config, err := f.LoadFleetConfig()
	if config == nil || err != nil {
		return err // a node with no fleet config has taken no seat
	}
	if err := f.Lock(); err != nil {
		return err
	}
	err = f.WithArchive(func(history *archive.Archive) error {
		logs := f.Storage().Reader()
		for _, id := range config.Topology.Shards() {
			if err := inspect(logs, build, history, topology.GroupID(id), visit); err != nil {
				return fmt.Errorf("shard %d in %s: %w", id, dir, err)
			}
		}
		return nil
	})
	return errors.Join(err, f.Close())
}

func inspect(logs multiraft.Reader, build format.Build, history *archive.Archive, g topology.GroupID, visit func(checkin.DeviceID, checkin.ReportNumber, int)) error {
	var encoded []byte
	each := func(device checkin.DeviceID, report *checkin.Report) {
		encoded = report.Append(wire.Fixed(encoded[:0], device))
		number := report.Number
		if report.Partial {
			number = 0
		}
		visit(device, number, len(encoded))
	}
	logged := func(device checkin.DeviceID, number checkin.ReportNumber) { visit(device, number, 0) }
	return errors.Join(
		history.Shelf(g).Deposits(0, math.MaxUint64, func(b archive.Deposit) error { return deposit.Read(b.Data, each) }),
		logs.Entries(g, func(_ uint64, entry []byte) error { return shardserver.ReportsIn(build, entry, logged) }),
	)
}
