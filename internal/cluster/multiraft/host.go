package multiraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"prearm/internal/cluster/archive"
	"prearm/internal/sys/durable"
	"prearm/internal/sys/vfsdisk"
)

var errClosed = errors.New("the node is stopping")

// A Host holds one node's seats.
type Host struct {
	Config
	self   NodeID
	limits limits

	ctx      context.Context
	stop     context.CancelFunc
	work     sync.WaitGroup
	beats    atomic.Uint64
	disk     gauge
	fatal    sync.Once
	shelving chan struct{} // held to take in a piece of history, by one seat at a time

	mu     sync.Mutex
	groups map[GroupID]*Replica
	peers  map[NodeID]*peer
	routes map[GroupID]*route
	// divergences outlive the seats that were refilled.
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
	h := &Host{
		Config: cfg, self: cfg.Mesh.Self(), limits: l, shelving: make(chan struct{}, 1),
		groups: map[GroupID]*Replica{}, peers: map[NodeID]*peer{}, routes: map[GroupID]*route{}, divergences: map[GroupID]Divergence{},
	}
	h.ctx, h.stop = context.WithCancel(context.Background())
	h.Mesh.Handle(methodBeat, h.serveBeat)
	h.Mesh.OnReset(h.nudge)
	h.serve(methodAppend, (*Replica).serveAppend)
	h.serve(methodVote, (*Replica).serveVote)
	h.serve(methodInstall, (*Replica).serveInstall)
	h.serve(methodHistory, (*Replica).serveHistory)
	h.serve(methodPeerStatus, (*Replica).servePeerStatus)
	h.serve(methodHash, (*Replica).serveHash)
	h.HandleLeader(methodBackupState, h.serveBackupState)
	h.HandleLeader(methodBackupHistory, h.serveBackupHistory)
	h.work.Go(h.pulse)
	h.work.Go(h.compact)
	h.work.Go(h.proposeCheckpoints)
	return h
}

// Open takes up this node's seat in a group. It returns once the disk has been
// read; the census and catching up go on behind it. Each call of newMachine must
// return an empty machine. The shelf takes the group's history, or is nil if it
// keeps none. Calls of Open, Close and Drop for one group must not overlap.
func (h *Host) Open(id GroupID, newMachine func() Machine, shelf *archive.Shelf) (*Replica, error) {
	seats := h.Topology().Seats(id)
	seat := slices.Index(seats[:], h.self)
	if seat < 0 {
		return nil, fmt.Errorf("%v: %w", id, errNoSeat)
	}
	if h.Replica(id) != nil {
		return nil, fmt.Errorf("%v is open already", id)
	}
	g, err := openReplica(h, id, seat, newMachine, shelf)
	if err != nil {
		return nil, err
	}
	h.mu.Lock()
	stopping := h.ctx.Err() != nil
	if !stopping {
		h.groups[id] = g
	}
	h.mu.Unlock()
	if stopping {
		g.close()
		return nil, errClosed
	}
	return g, nil
}

// Replica returns this node's seat in a group, or nil.
func (h *Host) Replica(id GroupID) *Replica {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.groups[id]
}

func (h *Host) divergence(id GroupID) Divergence {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.divergences[id]
}

func (h *Host) open() []*Replica {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Collect(maps.Values(h.groups))
}

// Status describes this node's seats, in the order of their groups.
func (h *Host) Status() (all []Status) {
	for _, g := range h.open() {
		all = append(all, g.Status())
	}
	slices.SortFunc(all, func(a, b Status) int { return cmp.Compare(a.Group, b.Group) })
	return all
}

// Close gives up a seat, if it is open. Its machine is not called afterwards.
func (h *Host) Close(id GroupID) {
	h.mu.Lock()
	g := h.groups[id]
	delete(h.groups, id)
	h.mu.Unlock()
	if g != nil {
		g.close()
	}
}

// Drop closes a seat that has moved away and deletes its files. The caller
// empties its shelf afterwards, never before.
func (h *Host) Drop(id GroupID) error {
	h.Close(id)
	f := h.Storage.folder(id)
	if _, err := f.fs.Stat(f.dir); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	// In one step, because half a folder would not open.
	dropped := f.dir + ".dropped"
	if err := errors.Join(f.fs.RemoveAll(dropped), f.fs.Rename(f.dir, dropped)); err != nil {
		return err
	}
	return errors.Join(durable.SyncDir(vfsdisk.Of(f.fs), f.fs.PathDir(f.dir)), f.fs.RemoveAll(dropped))
}

// Shutdown closes every seat and stops the host.
func (h *Host) Shutdown() {
	h.stop()
	for _, g := range h.open() {
		h.Close(g.id)
	}
	h.work.Wait()
}
