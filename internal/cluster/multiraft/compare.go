package multiraft

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"prearm/internal/cluster/raftstore"
	"prearm/internal/sys/clock"
	"prearm/protocol/wire"
)

// Raft keeps the logs equal, but a bug or bad memory can still make the states
// differ. So in calm a leader puts a record in the log, at which each replica
// hashes its state and its whole history, and asks the others for their hashes.
// A replica that three others outvote steps aside and is refilled. Without three
// equal hashes nobody knows which state is right, so nothing is destroyed.
// A leader refills another replica only from a state that has been compared.

const methodHash = "replica.hash"

// outvoted stands for the index in the resignation of a leader that was outvoted, and may have confirmed any entry.
const outvoted = math.MaxUint64

// hashesKept is how many of its newest hashes a replica can tell one that lags.
const hashesKept = 8

// A comparison is one replica's part in comparing states.
type comparison struct {
	newest     atomic.Uint64 // the index of the newest comparison
	cost       atomic.Int64  // how long it held up the machine
	commitTime atomic.Int64  // how long the last that this replica proposed held up the log
	// agreed is the newest comparison at which a majority shared this replica's hash.
	// disputed is the newest at which hashes differed and none had a majority.
	agreed, disputed atomic.Uint64
	// checked is the newest at which more replicas had this one's hash than had any other.
	checked  atomic.Uint64
	outvoted atomic.Bool
	// appliedSkipped says that it stepped aside only for having applied entries that were then skipped.
	appliedSkipped atomic.Bool
	// givenUpBy is the loss that gave up its log, or nil.
	givenUpBy atomic.Pointer[raftstore.Loss]

	mu     sync.Mutex
	hashes []stateHash

	waited time.Duration // since one was last due; for Host.proposeComparisons alone
}

type stateHash struct{ index, sum uint64 }

// A Divergence is what a node remembers of its replicas in one group that were outvoted.
type Divergence struct {
	Count int       `json:"count"`
	Index uint64    `json:"index"` // where the last was found
	Time  time.Time `json:"time"`
}

// proposeComparisons waits for calm in all of the node's groups, since they share its cores.
func (h *Host) proposeComparisons() {
	const tick = time.Second
	var calm time.Duration
	for clock.Sleep(h.ctx, tick) {
		calm += tick
		groups := h.openReplicas()
		for _, rep := range groups {
			if rep.growth.recent.Swap(0) > h.limits.logBytes/32 {
				calm = 0
			}
		}
		h.calm.Store(calm >= calmWait)
		for _, rep := range groups {
			rep.comparison.waited += tick
			if rep.comparisonDue(calm) {
				rep.comparison.waited = 0
				rep.proposeComparison()
			}
		}
	}
}

func (rep *Replica) comparisonDue(calm time.Duration) bool {
	c := &rep.comparison
	interval := max(rep.host.limits.compareInterval, hashingRatio*time.Duration(c.cost.Load()), commitRatio*time.Duration(c.commitTime.Load()))
	return c.waited >= interval && calm >= calmWait || c.waited >= maxDeferral*interval
}

func (rep *Replica) proposeComparison() {
	if _, leading := rep.Leading(); !leading || !rep.enter() {
		return
	}
	after := rep.host.Pruned(rep.id) // where the history that is compared begins
	go func() {                      // so that one group's slow disk holds up no other
		defer rep.work.Done()
		began := time.Now()
		_, _ = rep.proposeRecord(rep.leadership.Load(), record{compareStates, after}).Wait() // if it fails, the next will do
		rep.comparison.commitTime.Store(int64(min(time.Since(began), maxCommitTime)))
	}()
}

// beginComparison hashes the state at a comparison, which is the end of the span,
// and leaves the rest to another goroutine. The caller holds rep.applying.
func (rep *Replica) beginComparison(history span) {
	c := &rep.comparison
	if history.to <= c.newest.Load() {
		return // it is being replayed
	}
	c.newest.Store(history.to)
	if !rep.CaughtUp() || rep.host.Pruned(rep.id) > history.from { // it may have deleted some of that history
		return
	}
	state := xxhash.New()
	take := func(piece []byte) { _, _ = state.Write(piece) } // it never fails
	began := time.Now()
	err := rep.protect(func() error {
		defer rep.timeSnapshot()()
		switch machine := rep.machine.(type) {
		case Streamed:
			machine.Stream(take)
		case Compressed:
			take(machine.Uncompressed())
		default:
			take(machine.Snapshot())
		}
		return nil
	})
	// The time is capped because the process may have been paused.
	c.cost.Store(int64(min(time.Since(began), applyTimeout)))
	if err == nil {
		rep.work.Go(func() { rep.compare(state.Sum64(), history) })
	}
}

func (rep *Replica) compare(state uint64, history span) {
	sum, err := rep.hash(state, history)
	if err != nil {
		return // the archive has failed, and is stopping the node
	}
	own := stateHash{history.to, sum}
	rep.comparison.keep(own)
	var disputed, prevails bool
	for range hashPolls {
		if !clock.Sleep(rep.ctx, hashPollInterval) {
			return
		}
		alike, rivals := rep.countHashes(own)
		switch {
		case alike > maxFaults:
			rep.comparison.agreed.Store(own.index)
			rep.comparison.checked.Store(own.index)
			return
		case rivals > maxFaults:
			rep.stepAside(own.index, "its state differs from the majority's")
			return
		}
		disputed = disputed || rivals > 0
		prevails = alike > rivals
	}
	if prevails {
		rep.comparison.checked.Store(own.index)
	}
	if disputed {
		rep.comparison.disputed.Store(own.index)
		rep.log.Error("the seats' states differ, and no three agree; all are kept as they are",
			"index", own.index, "remedy", "see PrearmStatesDisputed in docs/alerts.md")
	}
}

func (rep *Replica) hash(state uint64, history span) (uint64, error) {
	if rep.store.Shelf == nil {
		return state, nil
	}
	archived, err := rep.store.Shelf.Hash(history.from, history.to)
	return state ^ archived, err
}

func (c *comparison) keep(h stateHash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hashes = append(c.hashes, h)
	c.hashes = c.hashes[max(len(c.hashes)-hashesKept, 0):]
}

// countHashes returns how many replicas within reach have this one's hash, itself included, and
// the most that share any other hash.
func (rep *Replica) countHashes(own stateHash) (alike, rivals int) {
	votes := map[uint64]int{own.sum: 1}
	for _, a := range rep.askHashes(own.index) {
		if !a.known {
			continue
		}
		votes[a.sum]++
		if a.sum != own.sum {
			rivals = max(rivals, votes[a.sum])
		}
	}
	return votes[own.sum], rivals
}

// A hashAnswer is another replica's hash at a comparison, and how far it has got.
type hashAnswer struct {
	known bool
	sum   uint64
	held  position // see heldFor
}

func (rep *Replica) askHashes(index uint64) (answers []hashAnswer) {
	for seat, node := range rep.seats() {
		if seat == rep.seat || !rep.host.reaches(node) {
			continue
		}
		reply, err := rep.call(rep.ctx, seat, methodHash, func(b []byte) []byte { return wire.Uint(b, index) })
		r := wire.NewReader(reply)
		a := hashAnswer{sum: r.Uint(), held: raftstore.ReadPosition(&r)}
		r.Flags(&a.known)
		if err == nil && r.End() == nil {
			answers = append(answers, a)
		}
	}
	return answers
}

func (rep *Replica) serveHash(_ context.Context, from int, r *wire.Reader) ([]byte, error) {
	index := r.Uint()
	c := &rep.comparison
	a := hashAnswer{held: rep.heldFor(from)}
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.hashes, func(h stateHash) bool { return h.index == index }); i >= 0 {
		a.known = true
		a.sum = c.hashes[i].sum
	}
	return wire.Flags(a.held.Append(wire.Uint(nil, a.sum)), a.known), r.End()
}

// heldFor returns how far this replica counts as a copy, for a seat that waits to be emptied:
// usually as far as it has applied. But three or four may have applied a skipped entry, and
// each would wait for the others for ever. Their logs are sound, so they are emptied in the
// order of their seats, and each counts the synced logs of those after it.
func (rep *Replica) heldFor(seat int) position {
	if rep.comparison.appliedSkipped.Load() && seat < rep.seat {
		return rep.store.LastSynced()
	}
	return rep.lastApplied()
}

// stepAside halts a replica whose state is wrong, and has it refilled. Until then it
// copies entries and votes, unless its log was given up.
func (rep *Replica) stepAside(index uint64, why string) {
	if rep.comparison.outvoted.Swap(true) {
		return
	}
	rep.halted.Store(&Halt{Index: index, Cause: why + ", and it waits to be refilled"})
	rep.resign(outvoted)
	rep.log.Error("this seat has stepped aside, and will be refilled",
		"index", index, "why", why, "remedy", "see PrearmSeatDiverged in docs/alerts.md")
	h := rep.host
	h.mu.Lock()
	defer h.mu.Unlock()
	h.divergences[rep.id] = Divergence{Count: h.divergences[rep.id].Count + 1, Index: index, Time: h.Clock.Wall()}
	h.work.Go(func() {
		for rep.ctx.Err() == nil {
			// The first look holds up nobody, should the group need this replica for its majority.
			if rep.isCopied(rep.store.Last()) && rep.silenceIfCopied() {
				h.Refill(rep.id)
			}
		}
	})
}

// isCopied waits a moment, and reports whether three other replicas hold the log up to a position.
// A log that was given up needs no copies.
func (rep *Replica) isCopied(last position) bool {
	clock.Sleep(rep.ctx, hashPollInterval)
	if loss := rep.comparison.givenUpBy.Load(); loss != nil {
		return rep.isConfirmed(*loss)
	}
	ahead := slices.DeleteFunc(rep.askHashes(0), func(a hashAnswer) bool { return a.held.Before(last) })
	return len(ahead) > maxFaults
}

// silenceIfCopied stops the replica, if three others hold every entry that it helped
// to commit. Emptying it sooner would leave a saved report on two disks (promise 4).
func (rep *Replica) silenceIfCopied() bool {
	if rep.acquire(rep.ctx, rep.following) != nil { // so that it takes no more entries
		return false
	}
	defer func() { <-rep.following }()
	last := rep.store.Last()
	if !rep.isCopied(last) || rep.leadership.Load() != nil || rep.store.Last() != last {
		return false
	}
	rep.silence(errors.New("its state differed from the majority's, and is being thrown away"))
	return true
}
