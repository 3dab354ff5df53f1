package multiraft

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"runtime/debug"
	"time"

	"github.com/hashicorp/raft"
)

// A Machine is a group's replicated state. Its methods are called one at a time,
// and touch nothing but its own memory: a machine that fails or hangs is thrown
// away, perhaps while it is still running.
type Machine interface {
	// Apply takes a committed entry, which it may keep but must not change.
	// Indexes rise, with gaps. An error or a panic halts this seat, and no other.
	Apply(index, term uint64, entry []byte) (Applied, error)
	// NoteLoss says that the group has gone on without entries that may have been
	// committed. A later loss has a higher number, and each is told many times.
	NoteLoss(number uint64)
	// Snapshot returns the whole state. Equal states must give equal bytes, unless it is [Compressed].
	Snapshot() []byte
	// Restore fills a new machine from a snapshot.
	Restore(snapshot []byte) error
}

// A Steady machine's leader always proposes again within Interval. That entry tells the
// followers of the last commit, so they need no message of their own for it.
type Steady interface {
	Interval() time.Duration
}

// A Compressed machine's snapshots may differ between two builds that have the same
// state. Seats compare what Uncompressed returns instead.
type Compressed interface {
	Uncompressed() []byte
}

// Applied is what an entry leaves to be done outside the machine.
type Applied struct {
	// Block, unless empty, joins the group's history, filed under Minutes.
	Block   []byte
	Minutes []int64
	// Publish, unless nil, is called next. It may write to the disk, and may be
	// called again when the entry is replayed. It must not Read.
	Publish func()
	// Work is the entry's size once unpacked, if that tells better how long a replay would take.
	Work int
	// Result goes to the entry's proposer.
	Result any
}

// Read calls f with the seat's machine, between two entries. It fails with
// [ErrNotLeader] while the seat is halted, since that machine cannot be trusted.
func Read[M Machine](ctx context.Context, g *Replica, f func(M)) error {
	if err := g.hold(ctx, g.applying); err != nil {
		return fmt.Errorf("%w: %w", ErrNotLeader, err)
	}
	defer func() { <-g.applying }()
	if g.halted.Load() != nil {
		return ErrNotLeader
	}
	return g.protect(func() error {
		f(g.machine.(M))
		return nil
	})
}

// protect turns a panic of the machine's into an error, so that it ends no other group.
func (g *Replica) protect(f func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			g.log.Error("the state machine panicked", "panic", cause, "stack", string(debug.Stack()))
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	return f()
}

// applier is the library's view of the machine.
type applier struct{ *Replica }

// Apply never keeps the library waiting for more than applyTimeout, and the
// disk: a halted seat goes on copying the log and voting.
func (g applier) Apply(entry *raft.Log) any {
	if g.hold(g.ctx, g.applying) != nil {
		return nil
	}
	defer func() { <-g.applying }()
	if g.ctx.Err() != nil {
		return nil
	}
	g.delivered = entry.Index
	g.growth.add(len(entry.Data))
	r, _ := recordIn(entry) // step halts at one that is unreadable
	if r.kind == skip {
		g.carryOutSkip(span{r.number, entry.Index})
	} else {
		g.step(entry)
	}
	if r.kind != 0 {
		g.answer(entry, nil) // also on a halted seat
	}
	return nil
}

// step applies one entry, unless the seat is halted. The caller holds g.applying.
func (g *Replica) step(entry *raft.Log) {
	switch {
	case g.halted.Load() != nil:
	case !isMachineEntry(entry):
		g.conclude(entry, attempt{err: g.applyRecord(entry)})
	case g.isSkipped(entry.Index):
		g.conclude(entry, attempt{})
	case g.skipAhead.Load() == entry.Index:
		g.halted.Store(&Halt{Index: entry.Index, Cause: "the operator has asked to skip it"})
		g.resign(entry.Index)
	default:
		g.applyInTime(entry)
	}
}

func (g *Replica) applyRecord(entry *raft.Log) error {
	r, err := recordIn(entry)
	switch {
	case r.kind == opening && r.number != 0:
		return g.protect(func() error {
			g.machine.NoteLoss(r.number)
			return nil
		})
	case r.kind == checkpoint:
		g.beginComparison(span{r.number, entry.Index})
	}
	return err
}

// An attempt is what came of giving an entry to the machine.
type attempt struct {
	Applied
	err error
}

// applyInTime runs the machine on a goroutine of its own, which it can abandon.
func (g *Replica) applyInTime(entry *raft.Log) {
	machine, done := g.machine, make(chan attempt, 1)
	go func() {
		var a attempt
		a.err = g.protect(func() (err error) {
			a.Applied, err = machine.Apply(entry.Index, entry.Term, g.host.Intercept(g.id, entry.Data))
			return err
		})
		done <- a
	}()
	// Time is counted in ticks, so that a pause of the whole process counts as one.
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	for range applyTimeout / probeInterval {
		select {
		case a := <-done:
			g.conclude(entry, a)
			return
		case <-ticker.C:
		}
	}
	h := g.halt(entry.Index, fmt.Errorf("applying it has not finished in %v", applyTimeout))
	g.work.Go(func() { g.resumeAfter(h, entry, done) })
}

// conclude does what an attempt leaves to be done, or halts the seat if it failed.
func (g *Replica) conclude(entry *raft.Log, a attempt) {
	if a.err != nil {
		g.halt(entry.Index, a.err)
		return
	}
	if g.publish(entry.Index, a.Applied) != nil {
		return // the disk has failed, and the seat is silent
	}
	g.growth.work.Add(uint64(a.Work))
	g.advance(position{entry.Term, entry.Index})
	g.answer(entry, a.Result)
}

func (g *Replica) publish(index uint64, a Applied) error {
	if len(a.Block) == 0 && a.Publish == nil {
		return nil
	}
	// It is urgent, but its time says nothing of how long a sync takes.
	return g.watch(fmt.Sprint("saving the effects of entry ", index), true, oneSync, func() error {
		if len(a.Block) > 0 {
			if err := g.store.shelf.Put(index, a.Block, a.Minutes); err != nil {
				return err
			}
		}
		if a.Publish != nil {
			a.Publish()
		}
		return nil
	})
}

func (g *Replica) advance(to position) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.applied = to
	if !to.before(g.voteBarrier.Load().last) {
		g.decided.Store(nil)
	}
	if r := g.reign.Load(); r != nil && r.term == to.term && !r.isReady() {
		close(r.ready)
	}
}

// answer gives a result to the entry's proposer, if that is waiting here.
func (g *Replica) answer(entry *raft.Log, result any) {
	if len(entry.Extensions) == 0 {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	ticket := binary.BigEndian.Uint64(entry.Extensions)
	if p := g.pending[ticket]; p != nil {
		delete(g.pending, ticket)
		p.finish(result, nil)
	}
}

func (g applier) Snapshot() (raft.FSMSnapshot, error) {
	var state []byte
	err := Read(g.ctx, g.Replica, func(m Machine) { state = m.Snapshot() })
	// A silenced seat skips entries, so its state is not what the index says.
	if g.ctx.Err() != nil {
		return nil, context.Cause(g.ctx)
	}
	if err != nil {
		return nil, err
	}
	g.growth.reset(state)
	return image(state), nil
}

func (g applier) Restore(source io.ReadCloser) error {
	if err := g.hold(g.ctx, g.applying); err != nil {
		return err
	}
	defer func() { <-g.applying }()
	state, err := io.ReadAll(source)
	if err != nil {
		return err
	}
	at := g.store.snapshotted()
	g.delivered = at.index
	g.growth.reset(state)
	return g.replaceMachine(at, state)
}

// replaceMachine starts a new machine from a snapshot, or from nothing if its
// position is zero. The caller holds g.applying.
func (g *Replica) replaceMachine(at position, snapshot []byte) error {
	machine := g.newMachine()
	if at.index > 0 {
		if err := g.protect(func() error { return machine.Restore(snapshot) }); err != nil {
			g.fail(fmt.Errorf("restoring the snapshot: %w", err))
			return err
		}
	}
	g.machine = machine
	if !g.comparison.outvoted.Load() { // or else its history may be wrong too
		g.halted.Store(nil)
	}
	g.advance(at)
	return nil
}

// An image is a machine's state on its way to the disk.
type image []byte

func (image) Release() {}

func (i image) Persist(sink raft.SnapshotSink) error {
	_, err := sink.Write(i)
	return err
}
