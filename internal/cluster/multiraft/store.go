package multiraft

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/raft"

	"prearm/api/topology"
	"prearm/internal/cluster/archive"
	"prearm/internal/sys/durable"
	"prearm/internal/sys/vfsdisk"
)

// A guard stands over a seat's use of its disk.
type guard interface {
	// urgent runs a write that holds up the group; patient, one that does not.
	// After any failure neither runs anything.
	urgent(what string, syncs syncCount, write func() error) error
	patient(what string, write func() error) error
	fail(error)
}

// unguarded serves a store that no seat is running on.
type unguarded struct{}

func (unguarded) urgent(_ string, _ syncCount, write func() error) error { return write() }
func (unguarded) patient(_ string, write func() error) error             { return write() }
func (unguarded) fail(error)                                             {}

// A store is all that one seat keeps on disk. Its rule is that the shelf is
// synced as far as the snapshot, and the log goes on from there.
type store struct {
	folder folder
	guard  guard
	log    *eagerLog
	votes  *voteStore
	shelf  *archive.Shelf // nil if the group keeps no history
	lost   uint64         // entries dropped at start as damaged

	loss atomic.Uint64 // the number of the newest accepted loss: see loss.go

	saving   chan struct{} // held to write a snapshot, or to sync the shelf
	mu       sync.Mutex
	snapshot position
}

func (s Storage) folder(id GroupID) folder {
	return folder{s.FS, s.FS.PathJoin(s.Dir, fmt.Sprintf("group-%d", id))}
}

func openStore(f folder, shelf *archive.Shelf, g guard, l limits) (*store, error) {
	s := &store{folder: f, guard: g, shelf: shelf, saving: make(chan struct{}, 1)}
	err := durable.MakeDir(vfsdisk.Of(f.fs), f.dir)
	if err != nil {
		return nil, err
	}
	if s.snapshot, _, err = s.readSnapshot(); err != nil {
		return nil, err
	}
	if held, err := s.shelved(); err != nil {
		return nil, err
	} else if held < s.snapshot.index {
		return nil, fmt.Errorf("the report history ends at entry %d but the snapshot is at %d", held, s.snapshot.index)
	}
	if err := s.readLoss(); err != nil {
		return nil, err
	}
	if s.votes, err = openVotes(f, g); err != nil {
		return nil, err
	}
	log := &logStore{guard: g, writing: make(chan struct{}, 1), page: l.page}
	log.wal, err = openWAL(f, l.segment, &log.tail, &log.segmentSyncs)
	if err != nil {
		return nil, errors.Join(err, s.votes.file.Close())
	}
	s.log = &eagerLog{logStore: log, flushing: make(chan struct{}, 1)}
	if s.lost, err = s.log.salvage(s.snapshot); err != nil {
		return nil, errors.Join(err, s.close())
	}
	return s, nil
}

func (s *store) close() error { return errors.Join(s.log.wal.Close(), s.votes.file.Close()) }

// last is the end of all that the store holds: zero, if it is empty.
func (s *store) last() position { return later(s.log.last(), s.snapshotted()) }

func (s *store) snapshotted() position {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.snapshot
}

// explain adds the place and the remedy to a failure of the disk.
func (f folder) explain(err error) error {
	return fmt.Errorf("%s: %w; make room on the disk or replace it, "+
		"and if it is damaged start the node on an empty data folder, which the others refill", f.dir, err)
}

// Every group has the same five servers for ever, named for their seats.
func serverID(seat int) raft.ServerID { return raft.ServerID('0' + rune(seat)) }

func seatOf(id raft.ServerID) int { return int(id[0] - '0') }

func voters() (c raft.Configuration) {
	for seat := range topology.Voters {
		c.Servers = append(c.Servers, raft.Server{ID: serverID(seat), Address: raft.ServerAddress(serverID(seat))})
	}
	return c
}

// Seed gives a seat the first entry of a new group. Only init calls it, for
// all five seats: empty folders never form a group, however many there are.
func (s Storage) Seed(id GroupID) error {
	return s.fill(id, nil, func(st *store) error {
		return st.log.StoreLog(&raft.Log{Index: 1, Term: 1, Type: raft.LogConfiguration, Data: raft.EncodeConfiguration(voters())})
	})
}

func (s Storage) fill(id GroupID, shelf *archive.Shelf, write func(*store) error) error {
	f := s.folder(id)
	// The first segment is small: how large the rest are is the running node's choice.
	st, err := openStore(f, shelf, unguarded{}, limitsFor(64))
	if err != nil {
		return f.explain(err)
	}
	if st.last().index != 0 {
		return errors.Join(fmt.Errorf("%s already holds a log; use an empty folder", f.dir), st.close())
	}
	return errors.Join(write(st), st.close())
}

// Entries visits the entries after the snapshot in the log of a node that is
// not running, committed or not. It recovers the log as a start would.
func (s Storage) Entries(id GroupID, visit func(index uint64, entry []byte) error) error {
	r, err := s.Remains(id, nil)
	if r == nil {
		return err
	}
	for _, entry := range r.entries {
		if !isMachineEntry(entry) {
			continue
		}
		if err := visit(entry.Index, entry.Data); err != nil {
			return err
		}
	}
	return nil
}
