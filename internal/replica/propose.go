package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/hashicorp/raft"

	"prearm/internal/wire"
)

// ErrBusy refuses a proposal while too many others wait to be committed.
var ErrBusy = errors.New("too many entries are waiting to be committed")

// A reign is one term in which this seat was elected.
type reign struct {
	term   uint64
	ctx    context.Context
	end    context.CancelFunc
	ready  chan struct{} // closed once an entry of the term has been applied
	copies copies
}

func (r *reign) isReady() bool {
	select {
	case <-r.ready:
		return true
	default:
		return false
	}
}

func (g *Group) accede(term uint64) {
	if !g.enter() {
		return
	}
	r := &reign{term: term, ready: make(chan struct{})}
	r.ctx, r.end = context.WithCancel(g.ctx)
	g.reign.Store(r)
	g.leaderCommit.Store(0)
	g.host.announce()
	go func() {
		defer g.work.Done()
		g.log.Info("elected leader", "term", term)
		g.Propose(nil)
	}()
}

// abdicate fails the proposals that wait. The library's own futures are never
// used, because one can wait for ever if the library is shut down.
func (g *Group) abdicate() {
	g.mu.Lock()
	r := g.reign.Swap(nil)
	for ticket, p := range g.pending {
		delete(g.pending, ticket)
		p.finish(nil, ErrNotLeader)
	}
	g.mu.Unlock()
	if r != nil {
		r.end()
		g.host.announce()
	}
}

// during returns the reign of a term in which this seat still leads.
func (g *Group) during(term uint64) (*reign, error) {
	if r := g.reign.Load(); r != nil && r.term == term {
		return r, nil
	}
	return nil, ErrNotLeader
}

// Leading reports whether this seat leads, with all earlier terms applied. It
// may have been deposed without knowing: to be sure, commit an entry.
func (g *Group) Leading() (term uint64, ok bool) {
	if r := g.reign.Load(); r != nil && r.isReady() && r.ctx.Err() == nil {
		return r.term, true
	}
	return 0, false
}

// awaitLeading gives a seat that has just been elected the time to get ready.
func (g *Group) awaitLeading(ctx context.Context) bool {
	if r := g.reign.Load(); r != nil {
		select {
		case <-r.ready:
		case <-r.ctx.Done():
		case <-ctx.Done():
		}
	}
	_, ok := g.Leading()
	return ok
}

type proposal struct {
	done   chan struct{}
	result any
	err    error
}

func (p *proposal) finish(result any, err error) {
	p.result, p.err = result, err
	close(p.done)
}

// A Future is the outcome of a proposal.
type Future struct{ p *proposal }

// Wait returns what the machine made of the entry, which three seats have by
// then synced. After [ErrNotLeader] the entry may or may not be committed.
func (f Future) Wait() (any, error) {
	<-f.p.done
	return f.p.result, f.p.err
}

// Propose appends an entry, which must not be changed afterwards, behind those
// proposed before. It blocks only while the leader's own disk is far behind. An
// empty entry is a barrier, which the machine never sees.
func (g *Group) Propose(entry []byte) Future {
	p := &proposal{done: make(chan struct{})}
	ticket, err := g.enlist(p)
	if err != nil {
		p.finish(nil, err)
	} else {
		// The ticket is neither stored nor sent. It comes back in Apply.
		g.raft.Load().ApplyLog(raft.Log{Data: entry, Extensions: wire.Fixed(nil, ticket)}, 0)
	}
	return Future{p}
}

func (g *Group) enlist(p *proposal) (ticket uint64, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.reign.Load() == nil || g.ctx.Err() != nil {
		return 0, ErrNotLeader
	}
	if len(g.pending) >= maxPending {
		g.refused++
		return 0, ErrBusy
	}
	g.proposed++
	g.pending[g.proposed] = p
	return g.proposed, nil
}

// applier is the library's view of the machine.
type applier struct{ *Group }

func (g applier) Apply(entry *raft.Log) any {
	var result any
	// It is urgent, but its time says nothing of how long a sync takes.
	err := g.watch("applying an entry", true, func() error {
		if len(entry.Data) > 0 {
			result = g.machine.Apply(entry.Index, entry.Term, entry.Data)
		}
		return nil
	})
	if err != nil {
		return nil
	}
	g.growth.add(len(entry.Data))
	g.advance(position{entry.Term, entry.Index})
	g.mu.Lock()
	defer g.mu.Unlock()
	if r := g.reign.Load(); r != nil && r.term == entry.Term && !r.isReady() {
		close(r.ready)
	}
	if len(entry.Extensions) > 0 {
		ticket := binary.BigEndian.Uint64(entry.Extensions)
		if p := g.pending[ticket]; p != nil {
			delete(g.pending, ticket)
			p.finish(result, nil)
		}
	}
	return nil
}

func (g *Group) advance(to position) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.applied = to
	if !to.before(g.floors.Load().last) {
		g.decided.Store(nil)
	}
}

func (g applier) Snapshot() (raft.FSMSnapshot, error) {
	// A silenced seat skips entries, so its state is not what the index says.
	if g.ctx.Err() != nil {
		return nil, context.Cause(g.ctx)
	}
	g.growth.reset()
	return image(g.machine.Snapshot()), nil
}

func (g applier) Restore(source io.ReadCloser) error {
	state, err := io.ReadAll(source)
	if err == nil {
		err = g.machine.Restore(state)
	}
	if err != nil {
		g.fail(fmt.Errorf("restoring the snapshot: %w", err))
		return err
	}
	g.growth.reset()
	g.advance(g.store.snapshotted())
	return nil
}

// An image is a machine's state on its way to the disk.
type image []byte

func (image) Release() {}

func (i image) Persist(sink raft.SnapshotSink) error {
	_, err := sink.Write(i)
	return err
}
