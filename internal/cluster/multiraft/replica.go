package multiraft

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	"prearm/api/topology"
	"prearm/internal/cluster/archive"
	"prearm/protocol/unit"
)

// A Replica is this node's seat in one Raft group.
type Replica struct {
	host   *Host
	id     GroupID
	seat   int
	log    *slog.Logger
	opened unit.Instant
	store  *store

	newMachine func() Machine
	applying   chan struct{} // held to use the next two
	machine    Machine
	delivered  uint64               // the last index that the library has given to be applied
	halted     atomic.Pointer[Halt] // nil unless the machine has failed or is overdue
	skipAhead  atomic.Uint64        // an entry that the log goes on to skip

	// Once ctx ends the seat is silent: nothing is sent, answered or applied.
	ctx     context.Context
	silence context.CancelCauseFunc
	work    sync.WaitGroup

	inbox     chan raft.RPC
	following chan struct{} // held while a leader's message is checked and handled
	wake      chan struct{}

	voteBarrier atomic.Pointer[voteBarrier] // set by the census
	raft        atomic.Pointer[raft.Raft]   // set after floors
	reign       atomic.Pointer[leadership]  // set while elected
	decided     atomic.Pointer[Decision]
	// leaderCommit is the newest commit index that a leader has spoken of.
	leaderCommit atomic.Uint64
	// orphaned is the instant at which it last lost its leader.
	orphaned atomic.Int64

	growth     growth
	writes     writes
	comparison comparison

	mu       sync.Mutex
	closed   bool
	applied  position
	skipped  []span // by the operator, since this start
	wait     *wait
	pending  map[uint64]*proposal
	proposed uint64
	refused  uint64
}

func openReplica(h *Host, id GroupID, seat int, newMachine func() Machine, shelf *archive.Shelf) (*Replica, error) {
	g := &Replica{
		host: h, id: id, seat: seat, log: h.Log.With("group", id.String()), opened: h.Clock.Now(),
		newMachine: newMachine, machine: newMachine(), applying: make(chan struct{}, 1),
		inbox: make(chan raft.RPC), following: make(chan struct{}, 1), wake: make(chan struct{}, 1),
		pending: map[uint64]*proposal{},
	}
	g.ctx, g.silence = context.WithCancelCause(h.ctx)
	f := h.Storage.folder(id)
	// A full segment costs three more syncs, so the seats' fill at different times.
	l := h.limits
	l.segment += l.segment * seat / 8
	var err error
	if g.store, err = openStore(f, shelf, g, l); err != nil {
		g.silence(err)
		return nil, f.explain(err)
	}
	if g.store.lost > 0 {
		g.log.Warn("dropped the end of the log, which is damaged or was overruled; the others will refill it", "entries", g.store.lost)
	}
	g.work.Go(g.run)
	return g, nil
}

func (g *Replica) run() {
	f := g.census()
	if f == nil {
		return
	}
	out := &transport{Replica: g}
	node, err := g.start(f, out)
	if err != nil {
		g.fail(err)
		return
	}
	g.log.Debug("passed the census", "term", f.term, "index", f.last.index)
	for g.ctx.Err() == nil {
		g.runElection(out)
		select {
		case <-g.wake:
		case <-g.ctx.Done():
		}
	}
	_ = node.Shutdown().Error() // always nil
}

func (g *Replica) start(f *voteBarrier, out *transport) (*raft.Raft, error) {
	g.voteBarrier.Store(f)
	// This also stops the seat from acknowledging a deposed leader's entries.
	g.store.votes.setTerm(f.term)
	if g.decision().AcceptLoss && g.store.shelf != nil {
		// History fetched ahead of a snapshot may be of entries now given up.
		if err := g.store.shelf.Cut(g.store.snapshotted().index); err != nil {
			return nil, err
		}
	}
	config := &raft.Config{
		ProtocolVersion:    raft.ProtocolVersionMax,
		LocalID:            serverID(g.seat),
		HeartbeatTimeout:   raftTimeout,
		ElectionTimeout:    campaignTimeout,
		LeaderLeaseTimeout: raftTimeout,
		CommitTimeout:      commitNews,
		MaxAppendEntries:   64,
		BatchApplyCh:       true,
		TrailingLogs:       g.host.limits.trailing,
		SnapshotInterval:   time.Hour, // see compact
		SnapshotThreshold:  math.MaxUint64,
		Logger:             hclog.NewNullLogger(),
		NoLegacyTelemetry:  true,
	}
	if steady, ok := g.newMachine().(Steady); ok {
		config.CommitTimeout = steady.Interval()
	}
	node, err := raft.NewRaft(config, applier{g}, leaderLog{g.store.log, g}, g.store.votes, g.store, out)
	if err != nil {
		return nil, err
	}
	// A filter is called in step with the change, where a channel would lag.
	node.RegisterObserver(raft.NewObserver(nil, false, func(o *raft.Observation) bool {
		if state, ok := o.Data.(raft.RaftState); ok {
			g.stepDown()
			if state == raft.Leader {
				g.becomeLeader(o.Raft.CurrentTerm())
			}
		}
		return false
	}))
	g.raft.Store(node)
	return node, nil
}

// enter admits a caller that will use the store, and then call g.work.Done.
func (g *Replica) enter() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.closed {
		g.work.Add(1)
	}
	return !g.closed
}

func (g *Replica) close() {
	g.mu.Lock()
	g.closed = true
	g.mu.Unlock()
	g.silence(errClosed)
	g.stepDown()
	g.work.Wait()
	if err := g.store.close(); err != nil {
		g.log.Warn("could not close the log", "error", err)
	}
}

func (g *Replica) seats() topology.Seats { return g.host.Topology().Seats(g.id) }

func (g *Replica) setWait(w *wait) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.wait = w
}

// caughtUp reports whether the machine has all that was committed before this start.
func (g *Replica) caughtUp() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.raft.Load() != nil && !g.applied.before(g.voteBarrier.Load().last)
}

// Status describes the seat.
func (g *Replica) Status() Status {
	s := Status{
		Group: g.id, Seat: g.seat, Phase: g.phase(),
		Term: g.store.votes.hardState().term, Last: g.store.last().index, Snapshot: g.store.snapshotted().index,
	}
	s.Leader, _ = g.host.Leader(g.id)
	s.Halt, s.Divergence = g.halted.Load(), g.host.divergence(g.id)
	s.Agreed = g.comparison.agreed.Load()
	if disputed := g.comparison.disputed.Load(); disputed > s.Agreed {
		s.Disputed = disputed
	}
	g.mu.Lock()
	s.Applied, s.Refused = g.applied.index, g.refused
	if n := len(g.skipped); n > 0 {
		s.Skipped = g.skipped[n-1].from
	}
	w := g.wait
	g.mu.Unlock()
	switch {
	case s.Phase == Stopped:
		w = &wait{reason: context.Cause(g.ctx).Error()}
	case s.Halt != nil:
		w = &wait{reason: fmt.Sprintf("it cannot apply entry %d: %s", s.Halt.Index, s.Halt.Cause)}
	case s.Phase == Census:
		w = cmp.Or(w, &wait{reason: "it is starting"})
	case nobody(s.Leader):
		w = g.leaderless()
	case !g.caughtUp() || s.Applied+g.host.limits.trailing < g.leaderCommit.Load():
		w = &wait{reason: "it is copying the log and the history from the leader"}
	default:
		s.CaughtUp = true
		return s
	}
	s.Waiting, s.WaitingFor = w.reason, w.nodes
	return s
}

func (g *Replica) phase() Phase {
	switch node := g.raft.Load(); {
	case g.ctx.Err() != nil:
		return Stopped
	case node == nil:
		return Census
	case g.halted.Load() != nil:
		return Halted
	case node.State() == raft.Leader:
		return Leader
	case node.State() == raft.Candidate:
		return Candidate
	}
	return Follower
}

func (g *Replica) leaderless() *wait {
	w := &wait{reason: "no leader is within reach, and an election takes three of the five"}
	if floor := g.voteBarrier.Load().last; g.store.last().before(floor) {
		w.reason = fmt.Sprintf("no leader is within reach, and it votes only for a log that reaches entry %d; "+
			"start the node that holds it, or declare it stopped", floor.index)
	}
	for _, node := range g.seats() {
		if node != g.host.self && !nobody(node) && !g.host.reaches(node) {
			w.nodes = append(w.nodes, node)
		}
	}
	return w
}
