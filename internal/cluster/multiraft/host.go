package multiraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"prearm/internal/cluster/archive"
	"prearm/internal/cluster/laggard"
	"prearm/internal/cluster/raftstore"
)

var errClosed = errors.New("the node is stopping")

// A Host holds one node's replicas.
type Host struct {
	Config
	self   NodeID
	limits limits
	roster *roster
	vigil  vigil

	ctx                   context.Context
	stop                  context.CancelFunc
	work                  sync.WaitGroup
	ticks                 atomic.Uint64
	wellConnectedAt       atomic.Uint64 // a tick: see links.go
	disk                  diskGauge
	slow                  atomic.Pointer[slowNodes]
	starved               atomic.Int64 // see watchProcessor
	roundTrip             atomic.Int64
	figures, usualFigures sharedFigures
	calm                  atomic.Bool // all of its logs have grown slowly for calmWait
	fatal                 sync.Once
	savingHistory         chan struct{} // held to take in a chunk of history, by one replica at a time
	exports               exports
	rollCallDue           chan struct{}

	openingWAL chan struct{} // a lock, which guards wal
	wal        *raftstore.WAL
	writes     writes // the WAL's

	linesMu sync.Mutex
	lines   map[NodeID]*line

	mu       sync.Mutex
	replicas map[GroupID]*Replica
	peers    map[NodeID]*peer
	rota     rota
	gauge    laggard.Gauge
	routes   map[GroupID]*route
	// unopened are the seats that the node held at its start, and has neither opened nor closed since.
	unopened map[GroupID]int
	// divergences outlive the replicas that were refilled.
	divergences map[GroupID]Divergence
}

// NewHost starts a host with no seats, which can already find leaders.
func NewHost(cfg Config) *Host {
	return newHost(cfg, limitsFor(cmp.Or(cfg.SnapshotEvery, defaultSnapshotEvery)))
}

func newHost(cfg Config, l limits) *Host {
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	if cfg.Intercept == nil {
		cfg.Intercept = func(_ GroupID, entry []byte) []byte { return entry }
	}
	if cfg.InForce == nil {
		cfg.InForce = func(GroupID) bool { return false }
	}
	if cfg.Arriving == nil {
		cfg.Arriving = func(NodeID) bool { return false }
	}
	if cfg.Slack == nil {
		cfg.Slack = func(NodeID) time.Duration { return 0 }
	}
	if cfg.LostTime == nil {
		cfg.LostTime = func() uint64 { return 0 }
	}
	if cfg.Crowded == nil {
		cfg.Crowded = func() bool { return false }
	}
	if cfg.Pruned == nil {
		cfg.Pruned = func(GroupID) uint64 { return 0 }
	}
	h := &Host{
		Config: cfg, self: cfg.Mesh.Self(), limits: l, savingHistory: make(chan struct{}, 1),
		rollCallDue: make(chan struct{}, 1), openingWAL: make(chan struct{}, 1), lines: map[NodeID]*line{}, exports: exports{open: map[uint64]export{}},
		replicas: map[GroupID]*Replica{}, peers: map[NodeID]*peer{}, routes: map[GroupID]*route{}, divergences: map[GroupID]Divergence{},
		unopened: map[GroupID]int{}, roster: newRoster(cfg.Mesh.Self(), cfg.Clock.Wall()),
	}
	h.vigil.awakeAt.Store(int64(h.Clock.Now()))
	layout := h.Topology()
	for _, id := range layout.Held(h.self) {
		h.unopened[id] = layout.SeatOf(id, h.self)
	}
	h.ctx, h.stop = context.WithCancel(context.Background())
	h.Mesh.Handle(methodProbe, h.serveProbe)
	h.Mesh.OnReset(h.probeNow)
	h.Mesh.Handle(methodAppend, h.serveAppends)
	h.Mesh.Handle(methodInherit, h.serveHeir)
	h.Mesh.Handle(methodConsent, h.serveConsent)
	h.serve(methodVote, (*Replica).serveVote)
	h.serve(methodInstall, (*Replica).serveInstall)
	h.serve(methodHistory, (*Replica).serveHistory)
	h.serve(methodPeerStatus, (*Replica).servePeerStatus)
	h.serve(methodHeld, (*Replica).serveHeld)
	h.serve(methodPledge, (*Replica).servePledge)
	h.serve(methodClaim, (*Replica).serveClaim)
	h.serve(methodTakeOver, (*Replica).serveTakeOver)
	h.serve(methodHash, (*Replica).serveHash)
	h.HandleLeader(methodBackupState, h.serveBackupState)
	h.HandleLeader(methodBackupPart, h.serveBackupPart)
	h.HandleLeader(methodBackupHistory, h.serveBackupHistory)
	h.work.Go(h.runTicker)
	if h.Nap != nil {
		h.work.Go(h.watchProcessor)
	}
	h.work.Go(h.runRollCalls)
	h.work.Go(h.runTransfers)
	h.work.Go(h.runSnapshots)
	h.work.Go(h.proposeComparisons)
	h.work.Go(h.scrubHistories)
	return h
}

// Open takes up this node's seat in a group. It returns once the disk has been
// read; the census and catching up go on behind it. Each call of newMachine must
// return an empty machine. The shelf takes the group's history, or is nil if it
// keeps none. Calls of Open, Close and Drop for one group must not overlap.
func (h *Host) Open(id GroupID, newMachine func() Machine, shelf *archive.Shelf) (*Replica, error) {
	seat := h.Topology().SeatOf(id, h.self)
	if seat < 0 {
		return nil, fmt.Errorf("%v: %w", id, errNoSeat)
	}
	if h.Replica(id) != nil {
		return nil, fmt.Errorf("%v is open already", id)
	}
	rep, err := openReplica(h, id, seat, newMachine, shelf)
	if err != nil {
		return nil, err
	}
	h.mu.Lock()
	stopping := h.ctx.Err() != nil
	if !stopping {
		h.replicas[id] = rep
	}
	h.mu.Unlock()
	if stopping {
		rep.close()
		return nil, errClosed
	}
	return rep, nil
}

// Replica returns this node's replica in a group, or nil.
func (h *Host) Replica(id GroupID) *Replica {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.replicas[id]
}

func (h *Host) divergence(id GroupID) Divergence {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.divergences[id]
}

func (h *Host) openReplicas() []*Replica {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Collect(maps.Values(h.replicas))
}

// Status describes this node's replicas, in the order of their groups.
func (h *Host) Status() (all []Status) {
	for _, rep := range h.openReplicas() {
		all = append(all, rep.Status())
	}
	slices.SortFunc(all, func(a, b Status) int { return cmp.Compare(a.Group, b.Group) })
	return all
}

// Close stops a replica, if it is open. Its machine is not called afterwards.
func (h *Host) Close(id GroupID) {
	h.mu.Lock()
	rep := h.replicas[id]
	delete(h.replicas, id)
	delete(h.unopened, id)
	h.mu.Unlock()
	if rep != nil {
		rep.close()
	}
}

// Drop closes a replica whose seat has moved away, and deletes its files. The caller
// empties its shelf afterwards, never before.
func (h *Host) Drop(id GroupID) error {
	h.Close(id)
	if h.Locker != nil {
		if err := h.Locker.Keep(id, nil); err != nil {
			return err
		}
	}
	wal, err := h.openWAL()
	if err != nil {
		return err
	}
	if err := h.Storage.folder(id).Remove(); err != nil {
		return err
	}
	wal.Forget(id)
	return nil
}

// Shutdown closes every replica and stops the host.
func (h *Host) Shutdown() {
	h.linesMu.Lock() // so that no more are begun
	h.stop()
	h.linesMu.Unlock()
	for _, rep := range h.openReplicas() {
		h.Close(rep.id)
	}
	h.work.Wait()
	h.closeWAL()
}
