package multiraft

import "time"

// The census. These two are the only times on which safety rests.
const (
	// voteLife is how long a vote, or an answer to a census, may be counted.
	voteLife = time.Second
	// quietStart outlasts whatever this seat said before it crashed, even if
	// the clocks' rates differ by a tenth.
	quietStart = voteLife * 11 / 10
)

// Failure detection. Silences are counted in beats of the node's own ticker,
// so that a node that was itself paused or starved blames nobody on waking.
const (
	probeInterval = 100 * time.Millisecond
	lostAfter     = 5   // beats without an answer from a node
	slowAfter     = 15  // beats in one write, after which a leader steps aside
	slowRatio     = 4   // if that is so many times longer than three others take
	stuckAfter    = 200 // beats for each sync of a write, after which the node stops

	// patience is how long a seat waits for a better one to stand for election.
	patience = 3 * probeInterval
	// raftTimeout runs the library's own elections, which are only a backstop.
	// It sends each follower a heartbeat five to ten times in this time.
	raftTimeout = 2 * time.Second
	// freshFor is how long an append stands in for those heartbeats. They only
	// hold off timers: no read rests on them.
	freshFor = raftTimeout / 4
	// longestLag is the longest write that an election allows for. A longer
	// one was a stall, and is likely to be over.
	longestLag = 3 * time.Second
	// campaignTimeout is when the library gives up a campaign. We do so sooner,
	// unless the disks are slow.
	campaignTimeout = 10 * time.Second
	// commitNews is how long an idle leader may take to announce a commit.
	commitNews  = 200 * time.Millisecond
	callTimeout = 10 * time.Second
	// applyTimeout is how long the machine may take over one entry before its seat halts.
	applyTimeout = slowAfter * probeInterval
)

// Bounds.
const (
	maxPending = 4096     // proposals; more are refused and counted
	maxAppend  = 2 << 20  // bytes of entries in one message, beyond the first
	maxCached  = 2 << 20  // bytes of the newest entries kept in memory
	maxAhead   = 16 << 20 // bytes that a leader has yet to sync; beyond them it waits
	// entryOverhead is counted for each entry in memory, so that small ones add up.
	entryOverhead = 1 << 10
)

// limits says when logs are cut, and states compared.
type limits struct {
	logBytes, logEntries uint64 // since the last snapshot, before another is due
	trailing             uint64 // entries kept for followers that lag
	segment, piece       int    // bytes in one file of log, and in one message of history
	page                 int    // to which writes to the log are padded: a multiple of 8

	compareInterval time.Duration // the least time between two checkpoints
}

const (
	defaultSnapshotEvery = 8192
	diskPage             = 4096
)

func limitsFor(entries uint64) limits {
	return limits{
		logBytes: 8 << 20, logEntries: entries, trailing: entries/8 + 2, segment: int(entries) << 10, piece: int(entries) << 7,
		page:            int(min(entries/2, diskPage)) &^ 7,
		compareInterval: max(calmWait, time.Minute*time.Duration(entries)/defaultSnapshotEvery),
	}
}
