package raftstore

import (
	"context"
	"errors"

	"prearm/protocol/wire"
)

// A replica keeps one snapshot, in one file.
const snapshotFile = "snapshot"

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
// It does nothing if one as new is saved already.
func (s *Store) SaveSnapshot(at Position, state []byte) error {
	s.saving <- struct{}{}
	defer func() { <-s.saving }()
	if at.Index <= s.SnapshotPosition().Index {
		return nil
	}
	if err := s.Log.Unsynced().Wait(context.Background()); err != nil { // a leader may have applied more than it has synced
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
	return nil
}

// SnapshotBytes returns the size of the snapshot that was last saved or read.
func (s *Store) SnapshotBytes() int64 { return s.snapshotBytes.Load() }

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
