package raftstore

import (
	"bytes"
	"errors"
	"io"

	"github.com/hashicorp/raft"

	"prearm/protocol/wire"
)

// A replica keeps one snapshot, in one file.
const snapshotFile = "snapshot"

var errStaleSnapshot = errors.New("a newer snapshot is already saved")

var _ raft.SnapshotStore = (*Store)(nil)

// ReadSnapshot reads the snapshot's file without the guard. The position is zero if there is none.
func (s *Store) ReadSnapshot() (at Position, state []byte, err error) {
	b, err := s.folder.read(snapshotFile)
	if err != nil || b == nil {
		return Position{}, nil, err
	}
	r := wire.NewReader(b)
	at = ReadPosition(&r)
	state = r.Bytes()
	s.snapshotBytes.Store(int64(len(state)))
	return at, state, r.End()
}

// SaveSnapshot is the only way to a shorter log, so it syncs the history first.
func (s *Store) SaveSnapshot(at Position, state []byte) error {
	s.saving <- struct{}{}
	defer func() { <-s.saving }()
	if at.Index <= s.SnapshotPosition().Index {
		return errStaleSnapshot
	}
	if err := s.Log.Flush(); err != nil { // a leader may have applied more than it has synced
		return err
	}
	err := s.guard.Background("saving a snapshot", func() error {
		if s.Shelf != nil {
			if err := s.Shelf.Sync(at.Index); err != nil {
				return err
			}
		}
		return s.folder.replace(snapshotFile, wire.Uint(at.Append(nil), len(state)), state)
	})
	if err != nil {
		return err
	}
	s.snapshotBytes.Store(int64(len(state)))
	s.mu.Lock()
	s.snapshot = at
	s.mu.Unlock()
	if s.Holds(at) {
		return nil
	}
	// This is a leader's snapshot, and our entries do not lead up to it. Those
	// beyond it stay until they are overwritten: the library remembers where
	// the log ends, and would refuse every append if that entry were gone.
	return s.Log.DeleteRange(0, at.Index)
}

// SnapshotBytes returns the size of the snapshot that was last saved or read.
func (s *Store) SnapshotBytes() int64 { return s.snapshotBytes.Load() }

func snapshotMeta(at Position, size int) *raft.SnapshotMeta {
	return &raft.SnapshotMeta{
		Version: raft.SnapshotVersionMax, ID: snapshotFile, Index: at.Index, Term: at.Term,
		Configuration: Voters(), ConfigurationIndex: 1, Size: int64(size),
	}
}

// List implements [raft.SnapshotStore].
func (s *Store) List() ([]*raft.SnapshotMeta, error) {
	if at := s.SnapshotPosition(); at.Index > 0 {
		return []*raft.SnapshotMeta{snapshotMeta(at, 0)}, nil
	}
	return nil, nil
}

// Open implements [raft.SnapshotStore].
func (s *Store) Open(string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	at, state, err := s.LoadSnapshot()
	if err != nil {
		return nil, nil, err
	}
	return snapshotMeta(at, len(state)), io.NopCloser(bytes.NewReader(state)), nil
}

// LoadSnapshot reads a snapshot that must be there. A failure goes to the guard.
func (s *Store) LoadSnapshot() (at Position, state []byte, err error) {
	err = s.guard.Background("reading the snapshot", func() error {
		at, state, err = s.ReadSnapshot()
		if err == nil && at.Index == 0 {
			return errors.New("the file is gone")
		}
		return err
	})
	return at, state, err
}

// Create implements [raft.SnapshotStore].
func (s *Store) Create(_ raft.SnapshotVersion, index, term uint64, _ raft.Configuration, _ uint64, _ raft.Transport) (raft.SnapshotSink, error) {
	return &snapshotSink{store: s, at: Position{term, index}}, nil
}

// A snapshotSink is a snapshot that has not been saved yet.
type snapshotSink struct {
	bytes.Buffer
	store *Store
	at    Position
}

func (d *snapshotSink) ID() string    { return snapshotFile }
func (d *snapshotSink) Cancel() error { return nil }
func (d *snapshotSink) Close() error  { return d.store.SaveSnapshot(d.at, d.Bytes()) }
