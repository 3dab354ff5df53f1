// Package shardserver is the shell around the shards. On the node that leads a shard, it batches calls
// into stamped log entries. On any node, it forwards a call to that leader.
package shardserver

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api/topology"
	"prearm/internal/cluster/archive"
	"prearm/internal/cluster/fanout"
	"prearm/internal/cluster/mesh"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/cluster/packing"
	"prearm/internal/core/annals"
	"prearm/internal/core/deposit"
	"prearm/internal/core/directive"
	"prearm/internal/core/format"
	"prearm/internal/core/shard"
	"prearm/internal/core/standby"
	"prearm/internal/node/notary"
	"prearm/internal/sys/clock"
	"prearm/protocol/checkin"
)

// Config holds a Server's dependencies.
type Config struct {
	Mesh    *mesh.Mesh
	Host    *multiraft.Host
	Archive *archive.Archive
	Clock   clock.Clock
	Keys    notary.Keys
	// Dir is a folder of Disk for scratch files. With no Disk, all stays in memory.
	Disk vfs.FS
	Dir  string
	// Topology and Assignment return the newest that the node knows.
	Topology   func() topology.Topology
	Assignment func(id shard.ID, lastKnown func(shard.ID) (shard.Summary, bool)) directive.Assignment
	// Format returns the format that the cluster has committed to, which is one of Build's.
	Format func() *format.Format
	Build  format.Build
	// Expiry, unless nil, says which of a shard's deposits may be deleted.
	Expiry func(shard.ID) deposit.Expiry
	// Barred, unless nil, returns the devices whose check-ins must not enter a log.
	Barred func() []checkin.DeviceID
	// Revoked, unless nil, returns a shard's latest revocations, which it may have lost.
	Revoked func(shard.ID) annals.Revoked
	// StormBeat, unless nil, returns the time between the beats of a storm, and whether there is one.
	StormBeat func() (time.Duration, bool)
}

// A Server serves one node. It is safe for concurrent use.
type Server struct {
	cfg        Config
	news       news
	witnessing witnessing
	notary     *notary.Notary

	entries, checkIns, copies, turnedAway atomic.Uint64

	rounds                   rounds
	checkInCall, summaryCall *fanout.Method

	mu        sync.Mutex
	proposers map[shard.ID]*proposer

	ctx   context.Context
	stop  context.CancelFunc
	tasks sync.WaitGroup
}

// Stats are counts since the node started, of its work as a leader.
type Stats struct {
	Entries  uint64 // committed
	CheckIns uint64 // in those entries
	Copies   uint64 // answered with those entries, but left out of them
	// TurnedAway counts calls that found a shard's queue full.
	TurnedAway uint64
	Proofs     notary.Stats
}

// New returns a shard server that holds no seats yet.
func New(cfg Config) *Server {
	k := &Server{cfg: cfg, proposers: map[shard.ID]*proposer{}, news: news{heard: map[shard.ID]*bulletin{}}}
	k.ctx, k.stop = context.WithCancel(context.Background())
	k.notary = notary.New(notary.Config{
		Keys: cfg.Keys, Mesh: cfg.Mesh, Clock: cfg.Clock, Topology: cfg.Topology, Read: k.readSeat, Shown: k.keepPreview,
		Busy: k.InDip, Slow: cfg.Host.Slow, RoundTrip: cfg.Host.RoundTrip,
	})
	k.tasks.Go(func() { k.notary.Pair(k.ctx) })
	k.rounds.transits = make(map[topology.NodeID]transit)
	k.handleCalls()
	mesh.Handle(cfg.Mesh, newsMethod, k.serveNews)
	k.witnessing.witness, k.witnessing.tally = standby.NewWitness(cfg.Clock.Now()), standby.Tally{}
	mesh.Handle(cfg.Mesh, witnessMethod, k.serveWitness)
	k.tasks.Go(k.renewShares)
	k.tasks.Go(k.gatherNews)
	k.tasks.Go(k.keepTime)
	if cfg.Disk != nil {
		k.tasks.Go(k.fileStubs)
	}
	if cfg.Expiry != nil {
		k.tasks.Go(k.prune)
	}
	return k
}

// Open takes up this node's seat in a shard's group.
func (s *Server) Open(id shard.ID) error {
	shelf, leads := s.cfg.Archive.Shelf(topology.GroupID(id)), new(atomic.Uint64)
	empty := func() multiraft.Machine {
		m := newMachine(id, s.cfg.Keys.Authority(), s.cfg.Build, leads)
		m.verify, m.noteRoster = s.notary.Verify, func(enrolled bool) { s.notary.NoteRoster(id, enrolled) }
		if s.cfg.Disk != nil {
			m.scratch = s.newScratch("restored", id)
		}
		return m
	}
	group, err := s.cfg.Host.Open(topology.GroupID(id), empty, shelf)
	if err != nil {
		return fmt.Errorf("shard %d: %w", id, err)
	}
	ctx, leave := context.WithCancel(s.ctx)
	p := &proposer{
		server: s, id: id, shelf: shelf, leads: leads, group: group, leave: leave, left: ctx.Done(),
		jobs: make(chan *job, maxJobs), barriers: make(map[bool]*job),
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.proposers[id] = p
	s.tasks.Go(p.run)
	return nil
}

// Release gives up a seat and its pair keys, and leaves its other files as they are.
func (s *Server) Release(id shard.ID) {
	s.mu.Lock()
	p := s.proposers[id]
	delete(s.proposers, id)
	s.mu.Unlock()
	if p != nil {
		p.leave()
		s.cfg.Host.Close(topology.GroupID(id))
	}
	if s.ctx.Err() == nil { // a node that stops will want them again
		s.notary.Forget(id)
	}
}

// Close gives up every seat.
func (s *Server) Close() {
	s.stop()
	for _, p := range s.held() {
		s.Release(p.id)
	}
	s.tasks.Wait()
}

// Stats returns the counts so far.
func (s *Server) Stats() Stats {
	return Stats{Entries: s.entries.Load(), CheckIns: s.checkIns.Load(), Copies: s.copies.Load(), TurnedAway: s.turnedAway.Load(), Proofs: s.notary.Stats()}
}

// Pairing is [notary.Notary.Pairing].
func (s *Server) Pairing() bool { return s.notary.Pairing() }

// readSeat runs f on this node's replica of a shard, which may be behind.
func (s *Server) readSeat(ctx context.Context, id shard.ID, f func(*shard.Shard)) error {
	p := s.proposer(id)
	if p == nil {
		return multiraft.ErrNotLeader
	}
	return p.read(ctx, f)
}

func (s *Server) keepPreview(id shard.ID, end packing.Part) {
	if p := s.proposer(id); p != nil {
		p.group.KeepPreview(end)
	}
}

func (s *Server) held() []*proposer {
	s.mu.Lock()
	defer s.mu.Unlock()
	seats := make([]*proposer, 0, len(s.proposers))
	for _, p := range s.proposers {
		seats = append(seats, p)
	}
	return seats
}

func (s *Server) proposer(id shard.ID) *proposer {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.proposers[id]
}
