package multiraft

import (
	"time"

	"prearm/internal/cluster/mesh"
)

// MaxSnapshot is the largest snapshot that can be backed up or refill a seat, since each travels as one message.
const MaxSnapshot = mesh.MaxBody - 1<<10

// Bounds.
const (
	maxPending = 4096    // proposals; more are refused and counted
	maxAppend  = 2 << 20 // bytes of entries in one message, beyond the first
	scrubStep  = 1 << 20 // bytes of history that are read in one step of a scrub
)

// limits says when logs are cut, and states compared.
type limits struct {
	logBytes, logEntries uint64 // since the last snapshot, before another is due
	trailing             uint64 // entries kept for followers that lag
	segment, chunk       int    // bytes in one file of log, and in one message of history

	compareInterval time.Duration // the least time between two comparisons
}

const defaultSnapshotEvery = 8192

func limitsFor(entries uint64) limits {
	return limits{
		logBytes: 8 << 20, logEntries: entries, trailing: entries/8 + 2, segment: int(entries) << 10, chunk: int(entries) << 7,
		compareInterval: max(calmWait, time.Minute*time.Duration(entries)/defaultSnapshotEvery),
	}
}
