package multiraft

import (
	"encoding/binary"
	"time"
)

// Bounds.
const (
	maxPending = 4096    // proposals; more are refused and counted
	scrubStep  = 1 << 20 // bytes of history that are read in one step of a scrub
	maxExports = 64      // snapshots that backups are fetching from one node; more are refused

	maxRecordBytes = 2 + 2*binary.MaxVarintLen64

	maxAppend     = 2 << 20 // bytes at which an append, or a call of them, takes no more entries
	entryOverhead = 16      // bytes that are counted for each entry, besides its data
	// A leader sends a follower no more while so many appends, or bytes, are unanswered.
	maxAppendsInFlight = 256
	maxBytesInFlight   = 4 * maxAppend
	// A line has so many calls in flight, and appends waiting. More of the latter are dropped.
	maxCallsInFlight = 512
	maxQueuedAppends = 1 << 15
	// maxSmallCall is the size, in bytes, above which the mesh lets later calls overtake one.
	maxSmallCall = 64 << 10
)

// limits says when logs are cut, and states compared.
type limits struct {
	logBytes, logEntries uint64 // since the last snapshot, before another is due
	trailing             uint64 // entries kept for followers that lag
	segment, chunk       int    // bytes in one file of log, and in one message of history
	part                 int    // bytes in one message of a snapshot

	compareInterval time.Duration // the least time between two comparisons
}

const defaultSnapshotEvery = 8192

func limitsFor(entries uint64) limits {
	return limits{
		logBytes: 8 << 20, logEntries: entries, trailing: entries/8 + 2, segment: int(entries) << 10, chunk: int(entries) << 7, part: int(entries) << 9,
		compareInterval: max(calmWait, time.Minute*time.Duration(entries)/defaultSnapshotEvery),
	}
}

// partOf returns as much of a snapshot, from an offset on, as goes in one message.
func (l limits) partOf(state []byte, offset int) snapshotPart {
	end := min(offset+max(l.part, 1), len(state))
	return snapshotPart{offset: offset, data: state[offset:end], last: end == len(state)}
}
