package multiraft

import (
	"time"

	"prearm/internal/cluster/laggard"
)

// All of this package's timing is on this page. Safety rests on the first two
// values alone; the rest decide only how soon things happen.

// The census and votes.
const (
	// voteTimeout is how long a vote, or an answer to a census, may be counted.
	voteTimeout = time.Second
	// quietStartDelay is how long a replica stays silent at its start. It outlasts any vote
	// that the replica gave before it crashed, even if the clocks' rates differ by a tenth.
	// So a node that stands still for longer may have been replaced meanwhile.
	quietStartDelay = voteTimeout * 11 / 10

	// censusTimeout bounds one round of the census, and censusRetryDelay separates two.
	censusTimeout    = voteTimeout / 2
	censusRetryDelay = 50 * time.Millisecond

	// A replica pledges once two seats have been silent for pledgeTicks, and so count as down. It tells its witnesses again every renewalTicks.
	pledgeTicks  = lostPeerTicks
	renewalTicks = 10
	// claimTicks pass between two tries to tell a peer which run holds a seat.
	claimTicks = 5
)

// Detecting failures. These waits are counted in ticks of the node's own ticker, one
// every probeInterval, so that a node that was paused or starved blames nobody on waking.
const (
	// probeInterval is how often a node probes those that it watches.
	probeInterval = laggard.Tick
	probeTimeout  = time.Second
	// lostPeerTicks without an answer, or 0.5 s, and a node counts as down.
	lostPeerTicks = 5
	// After gonePeerTicks, or 1.5 s, its homes are sent elsewhere, even if its connection still stands.
	gonePeerTicks = 15
	// A peer is steady if it has been up for steadyPeerTicks, or 1.2 s, and has answered in
	// the last recentAnswerTicks. By the first, every node has had time to see that it is
	// back: a probe that was lost takes 1 s to fail. The second is well short of 0.5 s.
	steadyPeerTicks   = 12
	recentAnswerTicks = 2
	// For alertTicks, or 3 s, after its own disk has stalled for alertStall, a node probes all the others. It reports a peer as late no more often.
	alertTicks = 30
	alertStall = time.Second
	// wellPeerTicks, or 10 s, is how long a peer must have been up before devices' resends are left to it.
	// A request lives that long, so the peer was up when it was first sent.
	wellPeerTicks = 100
	// brokenLinkTicks, or 2 s, with fewer connections than another node, and a leader makes way. It looks
	// every makeWayInterval, and up to maxMakeWayInterval apart while nobody takes its place.
	brokenLinkTicks    = 20
	makeWayInterval    = 500 * time.Millisecond
	maxMakeWayInterval = time.Minute
	// slowWriteTicks in one sync, or 1.5 s, and a leader steps aside, if that is
	// slowRatio times longer than a majority of the disks take.
	slowWriteTicks = 15
	slowRatio      = 4
	// stuckWriteTicks in one sync, or 20 s, and the node stops.
	stuckWriteTicks = 200
	// hungSnapshotTicks over one snapshot of a machine, or 30 s, and its replica says that it has hung.
	hungSnapshotTicks = 300
	// applyTimeout is how long the machine may take over one entry before its replica halts.
	applyTimeout = 15 * probeInterval
	// holdTimeout is how long a skip waits for three seats to say that they are held.
	holdTimeout = 2 * applyTimeout
)

// Elections.
const (
	// surveyTimeout bounds the survey before a campaign.
	surveyTimeout = 200 * time.Millisecond
	// yieldDelay is how long a replica waits for a better one to campaign.
	yieldDelay = 300 * time.Millisecond
	// maxElectionLag is the longest write that an election allows for. A longer
	// one was a stall, and is likely to be over.
	maxElectionLag = 3 * time.Second
)

// Leaders, and calls between replicas.
const (
	// leaderTimeout is how long a leader goes on without a majority.
	leaderTimeout = 2 * time.Second
	// rollCallTicks, or 0.5 s, pass between two empty appends to a follower that is in step.
	rollCallTicks = 5
	// busyTicks after an entry, or over 0.3 s, none is sent. That is longer than a shard's beat.
	busyTicks = 4
	// maxCallGap is the longest that appends gather, while an earlier call to their node is in flight.
	maxCallGap = 4 * time.Millisecond
	// reorderTimeout is how long a call of appends waits for the one that was sent before it.
	reorderTimeout = time.Second
	callTimeout    = 10 * time.Second
	// appendTimeout allows for the slowest sync that does not stop the follower's node.
	appendTimeout = callTimeout + stuckWriteTicks*probeInterval
	// slowestTransfer, in bytes a second, lengthens those for a large request. All of
	// a node's groups share its line, and the mesh notices by itself if the node has gone.
	slowestTransfer = 16 << 10
)

// Transfers of leadership.
const (
	// A node looks for one about every transferInterval, and waits for transferRetryDelay after one has failed.
	transferInterval   = time.Second
	transferRetryDelay = 10 * time.Second
	// transferTimeout is the longest that one holds up proposals.
	transferTimeout   = time.Second
	drainPollInterval = 2 * time.Millisecond
)

// Upkeep.
const (
	// replayPollInterval is how often a follower looks whether its node's leaders have replayed their logs.
	replayPollInterval = 50 * time.Millisecond
	// maxApplyDelay is how long a crowded node's followers may leave an entry, and crowdPollInterval how often they look whether they still must.
	maxApplyDelay     = 5 * time.Second
	crowdPollInterval = 200 * time.Millisecond
	// snapshotCheckInterval is how often a node looks for a replica whose snapshot is due.
	snapshotCheckInterval = 500 * time.Millisecond

	// exportTimeout is how long a leader keeps a snapshot for a backup that has stopped fetching it.
	exportTimeout = 5 * time.Minute

	// A node first scrubs its histories firstScrubDelay after its start, and then rests for scrubInterval
	// each time. With scrubStepDelay between steps it reads at most 4 MB a second, or 14 GB an hour.
	firstScrubDelay = 10 * time.Minute
	scrubInterval   = 6 * time.Hour
	scrubStepDelay  = 250 * time.Millisecond

	// calmWait is how long all of a node's logs must have grown slowly before states are compared.
	calmWait = 5 * time.Second
	// maxDeferral, in intervals between comparisons, is how long one waits for that calm.
	maxDeferral = 10
	// hashingRatio stretches the interval for a large state, to so many times what taking it cost.
	hashingRatio = 2000
	// commitRatio stretches it for slow disks, where a comparison's own sync delays every
	// entry behind it, to so many times what committing the last one took.
	commitRatio = 100
	// maxCommitTime caps that time, because the process may have been paused.
	maxCommitTime = 3 * time.Second
	// A replica asks for the others' hashes hashPolls times, hashPollInterval apart.
	hashPolls        = 10
	hashPollInterval = 500 * time.Millisecond
)
