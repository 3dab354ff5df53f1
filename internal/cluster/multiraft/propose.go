package multiraft

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/hashicorp/raft"

	"prearm/protocol/wire"
)

// ErrBusy refuses a proposal while too many others wait to be committed.
var ErrBusy = errors.New("too many entries are waiting to be committed")

var errReserved = errors.New("an entry must not begin with a zero byte")

// A leadership is one term in which this seat was elected.
type leadership struct {
	term   uint64
	ctx    context.Context
	end    context.CancelFunc
	ready  chan struct{} // closed once an entry of the term has been applied
	copies copies

	// resignedAt, unless zero, is the entry at which the seat halted. It serves
	// nobody for the rest of the term, and once it is replaceable it says so.
	resignedAt  atomic.Uint64
	replaceable atomic.Bool
}

func (r *leadership) resigned() bool { return r.resignedAt.Load() != 0 }

func (r *leadership) isReady() bool {
	select {
	case <-r.ready:
		return true
	default:
		return false
	}
}

func (g *Replica) becomeLeader(term uint64) {
	if !g.enter() {
		return
	}
	r := &leadership{term: term, ready: make(chan struct{})}
	r.ctx, r.end = context.WithCancel(g.ctx)
	g.reign.Store(r)
	g.leaderCommit.Store(0)
	g.host.announce()
	go func() {
		defer g.work.Done()
		g.log.Info("elected leader", "term", term)
		g.proposeRecord(r, record{opening, g.store.loss.Load()})
		if h := g.halted.Load(); h != nil {
			g.resign(h.Index)
		}
	}()
}

// stepDown fails the proposals that wait. The library's own futures are never
// used, because one can wait for ever if the library is shut down.
func (g *Replica) stepDown() {
	g.mu.Lock()
	r := g.reign.Swap(nil)
	g.failPending()
	g.mu.Unlock()
	if r != nil {
		r.end()
		g.host.announce()
	}
}

// failPending needs the seat's lock.
func (g *Replica) failPending() {
	for ticket, p := range g.pending {
		delete(g.pending, ticket)
		p.finish(nil, ErrNotLeader)
	}
}

// during returns the reign of a term in which this seat still leads.
func (g *Replica) during(term uint64) (*leadership, error) {
	if r := g.reign.Load(); r != nil && r.term == term {
		return r, nil
	}
	return nil, ErrNotLeader
}

// Leading reports whether this seat leads, with all earlier terms applied. It
// may have been deposed without knowing: to be sure, commit an entry.
func (g *Replica) Leading() (term uint64, ok bool) {
	if r := g.reign.Load(); r != nil && r.isReady() && !r.resigned() && r.ctx.Err() == nil {
		return r.term, true
	}
	return 0, false
}

// awaitLeading gives a seat that has just been elected the time to get ready.
func (g *Replica) awaitLeading(ctx context.Context) bool {
	if r := g.reign.Load(); r != nil && !r.resigned() {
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
// empty entry is a barrier, which the machine never sees. No entry may begin
// with a zero byte.
func (g *Replica) Propose(entry []byte) Future {
	if isRecord(entry) {
		return failed(errReserved)
	}
	return g.propose(g.reign.Load(), entry)
}

// proposeRecord appends a record, if the reign is not over. A leader that has resigned still may.
func (g *Replica) proposeRecord(r *leadership, what record) Future {
	return g.propose(r, what.encode())
}

func (g *Replica) propose(r *leadership, entry []byte) Future {
	p := &proposal{done: make(chan struct{})}
	ticket, err := g.enlist(r, p, isRecord(entry))
	if err != nil {
		return failed(err)
	}
	// The ticket is neither stored nor sent. It comes back in Apply.
	g.raft.Load().ApplyLog(raft.Log{Data: entry, Extensions: wire.Fixed(nil, ticket)}, 0)
	return Future{p}
}

func failed(err error) Future {
	p := &proposal{done: make(chan struct{})}
	p.finish(nil, err)
	return Future{p}
}

func (g *Replica) enlist(r *leadership, p *proposal, forRecord bool) (ticket uint64, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if r == nil || r != g.reign.Load() || r.resigned() && !forRecord || g.ctx.Err() != nil {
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
