package multiraft

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"prearm/internal/cluster/archive"
	"prearm/internal/sys/clock"
	"prearm/protocol/wire"
)

// Raft keeps the logs equal, but a bug or bad memory can still make the states
// differ. So in calm a leader puts a checkpoint in the log, at which each seat
// hashes its state and its newest history, and asks the others for their hashes.
// A seat that three others outvote steps aside and is refilled. Without three
// equal hashes nobody knows which state is right, so nothing is destroyed.

const methodHash = "replica.hash"

const (
	// calmWait is how long the node's logs must have grown slowly before a checkpoint.
	calmWait = 5 * time.Second
	// longestDeferral, in compare intervals, is how long a checkpoint waits for calm.
	longestDeferral = 10
	// hashingRatio stretches the interval for a large state: to so many times what taking it cost.
	hashingRatio = 2000
	// commitRatio stretches it for slow disks, where a checkpoint's own sync delays
	// every entry behind it: to so many times what committing the last one took.
	commitRatio = 100
	// longestCommit caps that time, because the process may have been paused.
	longestCommit = 3 * time.Second
	// A seat asks for the others' hashes so many times, hashPollInterval apart.
	hashPolls        = 10
	hashPollInterval = 500 * time.Millisecond
	// hashesKept is how many of its newest hashes a seat can tell one that lags.
	hashesKept = 8
)

// A comparison is one seat's part in comparing states.
type comparison struct {
	checkpoint atomic.Uint64 // the index of the newest
	cost       atomic.Int64  // how long it held up the machine
	commitTime atomic.Int64  // how long the last that this seat proposed held up the log
	// agreed is the newest checkpoint at which a majority shared this seat's hash.
	// disputed is the newest at which hashes differed and none had a majority.
	agreed, disputed atomic.Uint64
	outvoted         atomic.Bool

	mu     sync.Mutex
	hashes []stateHash

	waited time.Duration // since one was last due; for Host.proposeCheckpoints alone
}

type stateHash struct{ index, sum uint64 }

// A Divergence is what a node remembers of its seats in one group that were outvoted.
type Divergence struct {
	Count int       `json:"count"`
	Index uint64    `json:"index"` // where the last was found
	Time  time.Time `json:"time"`
}

// proposeCheckpoints waits for calm in all of the node's groups, since they share its cores.
func (h *Host) proposeCheckpoints() {
	const tick = time.Second
	var calm time.Duration
	for clock.Sleep(h.ctx, tick) {
		calm += tick
		groups := h.open()
		for _, g := range groups {
			if g.growth.recent.Swap(0) > h.limits.logBytes/32 {
				calm = 0
			}
		}
		for _, g := range groups {
			g.comparison.waited += tick
			if g.checkpointDue(calm) {
				g.comparison.waited = 0
				g.proposeCheckpoint()
			}
		}
	}
}

func (g *Replica) checkpointDue(calm time.Duration) bool {
	c := &g.comparison
	interval := max(g.host.limits.compareInterval, hashingRatio*time.Duration(c.cost.Load()), commitRatio*time.Duration(c.commitTime.Load()))
	return c.waited >= interval && calm >= calmWait || c.waited >= longestDeferral*interval
}

func (g *Replica) proposeCheckpoint() {
	if _, leading := g.Leading(); !leading || !g.enter() {
		return
	}
	// A leader that has seen no checkpoint since it started begins at its snapshot.
	after := cmp.Or(g.comparison.checkpoint.Load(), g.store.snapshotted().index)
	if g.host.Pruned != nil {
		after = max(after, g.host.Pruned(g.id))
	}
	go func() { // so that one group's slow disk holds up no other
		defer g.work.Done()
		began := time.Now()
		_, _ = g.proposeRecord(g.reign.Load(), record{checkpoint, after}).Wait() // if it fails, the next will do
		g.comparison.commitTime.Store(int64(min(time.Since(began), longestCommit)))
	}()
}

// beginComparison takes the state at a checkpoint, which is the end of the span,
// and leaves the rest to another goroutine. The caller holds g.applying.
func (g *Replica) beginComparison(history span) {
	c := &g.comparison
	if history.to <= c.checkpoint.Load() {
		return // it is being replayed
	}
	c.checkpoint.Store(history.to)
	if !g.caughtUp() {
		return
	}
	var state []byte
	began := time.Now()
	err := g.protect(func() error {
		if machine, ok := g.machine.(Compressed); ok {
			state = machine.Uncompressed()
		} else {
			state = g.machine.Snapshot()
		}
		return nil
	})
	// The time is capped because the process may have been paused.
	c.cost.Store(int64(min(time.Since(began), applyTimeout)))
	if err == nil {
		g.work.Go(func() { g.compare(state, history) })
	}
}

func (g *Replica) compare(state []byte, history span) {
	sum, err := g.hash(state, history)
	if err != nil {
		return // the archive has failed, and is stopping the node
	}
	own := stateHash{history.to, sum}
	g.comparison.keep(own)
	disputed := false
	for range hashPolls {
		if !clock.Sleep(g.ctx, hashPollInterval) {
			return
		}
		votes := g.countHashes(own)
		for sum, seats := range votes {
			switch {
			case seats <= tolerated:
				continue
			case sum == own.sum:
				g.comparison.agreed.Store(own.index)
			default:
				g.stepAside(own.index)
			}
			return
		}
		disputed = disputed || len(votes) > 1
	}
	if disputed {
		g.comparison.disputed.Store(own.index)
		g.log.Error("the seats' states differ, and no three agree; all are kept as they are",
			"index", own.index, "remedy", "see PrearmStatesDisputed in operating.md")
	}
}

func (g *Replica) hash(state []byte, history span) (uint64, error) {
	digest := xxhash.New()
	_, _ = digest.Write(state) // it never fails
	if g.store.shelf == nil {
		return digest.Sum64(), nil
	}
	var encoded []byte
	err := g.store.shelf.Blocks(history.from, history.to, func(b archive.Block) error {
		encoded = piece{blocks: []archive.Block{b}}.append(encoded[:0])
		_, err := digest.Write(encoded)
		return err
	})
	return digest.Sum64(), err
}

func (c *comparison) keep(h stateHash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hashes = append(c.hashes, h)
	c.hashes = c.hashes[max(len(c.hashes)-hashesKept, 0):]
}

// countHashes returns how many seats within reach have each sum at a checkpoint.
func (g *Replica) countHashes(own stateHash) map[uint64]int {
	votes := map[uint64]int{own.sum: 1}
	for _, a := range g.askHashes(own.index) {
		if a.known {
			votes[a.sum]++
		}
	}
	return votes
}

// A hashAnswer is another seat's hash at a checkpoint, and how far it has got.
type hashAnswer struct {
	known   bool
	sum     uint64
	applied position
}

func (g *Replica) askHashes(index uint64) (answers []hashAnswer) {
	for seat, node := range g.seats() {
		if seat == g.seat || !g.host.reaches(node) {
			continue
		}
		reply, err := g.call(g.ctx, seat, methodHash, func(b []byte) []byte { return wire.Uint(b, index) })
		r := wire.NewReader(reply)
		a := hashAnswer{sum: r.Uint(), applied: readPosition(&r)}
		r.Flags(&a.known)
		if err == nil && r.End() == nil {
			answers = append(answers, a)
		}
	}
	return answers
}

func (g *Replica) serveHash(_ context.Context, _ int, r *wire.Reader) ([]byte, error) {
	index, c := r.Uint(), &g.comparison
	g.mu.Lock()
	a := hashAnswer{applied: g.applied}
	g.mu.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.hashes, func(h stateHash) bool { return h.index == index }); i >= 0 {
		a.known, a.sum = true, c.hashes[i].sum
	}
	return wire.Flags(a.applied.append(wire.Uint(nil, a.sum)), a.known), r.End()
}

// stepAside halts a seat whose state is wrong, and has it refilled. Its log is
// still good, so until then it copies entries and votes.
func (g *Replica) stepAside(index uint64) {
	if g.comparison.outvoted.Swap(true) {
		return
	}
	g.halted.Store(&Halt{Index: index, Cause: "its state differs from the majority's, and it waits to be refilled"})
	g.resign(math.MaxUint64) // it may have confirmed any entry
	g.log.Error("this seat's state differs from the majority's; it has stepped aside, and will be refilled",
		"index", index, "remedy", "see PrearmSeatDiverged in operating.md")
	h := g.host
	h.mu.Lock()
	defer h.mu.Unlock()
	h.divergences[g.id] = Divergence{Count: h.divergences[g.id].Count + 1, Index: index, Time: h.Clock.Wall()}
	h.work.Go(func() {
		for g.ctx.Err() == nil {
			// The first look holds up nobody, should the group need this seat for its majority.
			if g.isCopied(g.store.last()) && g.silenceIfCopied() {
				h.Refill(g.id)
			}
		}
	})
}

// isCopied waits a moment, and reports whether three other seats have applied the log up to a position.
func (g *Replica) isCopied(last position) bool {
	clock.Sleep(g.ctx, hashPollInterval)
	ahead := slices.DeleteFunc(g.askHashes(0), func(a hashAnswer) bool { return a.applied.before(last) })
	return len(ahead) > tolerated
}

// silenceIfCopied stops the seat, if three others hold every entry that it helped
// to commit. Emptying it sooner would leave a saved report on two disks (promise 4).
func (g *Replica) silenceIfCopied() bool {
	if g.hold(g.ctx, g.following) != nil { // so that it takes no more entries
		return false
	}
	defer func() { <-g.following }()
	last := g.store.last()
	if !g.isCopied(last) || g.reign.Load() != nil || g.store.last() != last {
		return false
	}
	g.silence(errors.New("its state differed from the majority's, and is being thrown away"))
	return true
}
