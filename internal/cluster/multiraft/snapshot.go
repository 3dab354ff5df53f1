package multiraft

import (
	"bytes"
	"errors"
	"io"
	"math"

	"github.com/hashicorp/raft"

	"prearm/protocol/wire"
)

// A seat keeps one snapshot, in one file.
const snapshotFile = "snapshot"

var errStaleSnapshot = errors.New("a newer snapshot is already saved")

var _ raft.SnapshotStore = (*store)(nil)

func (s *store) readSnapshot() (at position, state []byte, err error) {
	b, err := s.folder.read(snapshotFile)
	if err != nil || b == nil {
		return position{}, nil, err
	}
	r := wire.NewReader(b)
	at, state = readPosition(&r), r.Bytes()
	return at, state, r.End()
}

// saveSnapshot is the only way to a shorter log, so it syncs the history first.
func (s *store) saveSnapshot(at position, state []byte) error {
	s.saving <- struct{}{}
	defer func() { <-s.saving }()
	if at.index <= s.snapshotted().index {
		return errStaleSnapshot
	}
	if err := s.log.flush(); err != nil { // a leader may have applied more than it has synced
		return err
	}
	err := s.guard.patient("saving a snapshot", func() error {
		if s.shelf != nil {
			if err := s.shelf.Sync(at.index); err != nil {
				return err
			}
		}
		return s.folder.replace(snapshotFile, wire.Uint(at.append(nil), len(state)), state)
	})
	if err != nil {
		return err
	}
	s.mu.Lock()
	s.snapshot = at
	s.mu.Unlock()
	if s.log.holds(at) {
		return nil
	}
	// This is a leader's snapshot, and our entries do not lead up to it. Those
	// beyond it stay until they are overwritten: the library remembers where
	// the log ends, and would refuse every append if that entry were gone.
	return s.log.DeleteRange(0, at.index)
}

// shelved returns the index through which history is synced.
func (s *store) shelved() (uint64, error) {
	if s.shelf == nil {
		return math.MaxUint64, nil
	}
	return s.shelf.Synced()
}

func describe(at position, size int) *raft.SnapshotMeta {
	return &raft.SnapshotMeta{
		Version: raft.SnapshotVersionMax, ID: snapshotFile, Index: at.index, Term: at.term,
		Configuration: voters(), ConfigurationIndex: 1, Size: int64(size),
	}
}

func (s *store) List() ([]*raft.SnapshotMeta, error) {
	if at := s.snapshotted(); at.index > 0 {
		return []*raft.SnapshotMeta{describe(at, 0)}, nil
	}
	return nil, nil
}

func (s *store) Open(string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	at, state, err := s.loadSnapshot()
	if err != nil {
		return nil, nil, err
	}
	return describe(at, len(state)), io.NopCloser(bytes.NewReader(state)), nil
}

func (s *store) loadSnapshot() (at position, state []byte, err error) {
	err = s.guard.patient("reading the snapshot", func() error {
		if at, state, err = s.readSnapshot(); err == nil && at.index == 0 {
			return errors.New("the file is gone")
		}
		return err
	})
	return at, state, err
}

func (s *store) Create(_ raft.SnapshotVersion, index, term uint64, _ raft.Configuration, _ uint64, _ raft.Transport) (raft.SnapshotSink, error) {
	return &draft{store: s, at: position{term, index}}, nil
}

// A draft is a snapshot that has not been saved yet.
type draft struct {
	bytes.Buffer
	store *store
	at    position
}

func (d *draft) ID() string    { return snapshotFile }
func (d *draft) Cancel() error { return nil }
func (d *draft) Close() error  { return d.store.saveSnapshot(d.at, d.Bytes()) }
