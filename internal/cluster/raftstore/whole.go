package raftstore

import (
	"bytes"

	"prearm/protocol/wire"
)

// wholeFile names the log in which the store last had all that its seat had acknowledged, or is empty. A log that is damaged
// or deleted begins a new era. That unmarks all of the node's stores at once: a bad record does not say whose it was.
const wholeFile = "whole"

// Whole reports false for a store that has been found empty or damaged, until [Store.SetWhole], across
// restarts. It reports true for an old copy of the whole disk, which nothing on that disk can give away.
func (s *Store) Whole() bool { return s.whole.Load() }

// SetWhole records whether the store has synced all that its seat may have acknowledged. Calls must not overlap.
func (s *Store) SetWhole(whole bool) error {
	return s.guard.Background("marking a seat as refilled", func() error { return s.saveWhole(whole) })
}

func (s *Store) wholeMark() []byte { return wire.Fixed(wire.Fixed(nil, s.Log.wal.era), s.Log.life) }

func (s *Store) saveWhole(whole bool) error {
	if s.Log.wal.readOnly() {
		s.whole.Store(whole)
		return nil
	}
	var mark []byte
	if whole {
		mark = s.wholeMark()
	}
	err := s.folder.replace(wholeFile, mark)
	s.whole.Store(whole && err == nil)
	return err
}

// readWhole is given the index that the history reaches.
func (s *Store) readWhole(history uint64) error {
	mark, err := s.folder.read(wholeFile)
	switch last := s.Last().Index; {
	case err != nil:
		return err
	case last == 0, s.snapshot.Index == 0 && s.Dropped > 0 && history > last: // the latter has lost its snapshot
		return s.saveWhole(false)
	case mark == nil: // it has just been founded or restored, or is of format 2
		return s.saveWhole(!s.Log.wal.Damaged || s.Log.Vote().Term == 0 && s.Dropped == 0)
	}
	s.whole.Store(bytes.Equal(mark, s.wholeMark()))
	return nil
}
