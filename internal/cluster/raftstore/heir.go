package raftstore

import (
	"sync/atomic"

	"prearm/protocol/wire"
)

// Each of these files holds the id of a move.
const (
	heirFile      = "heir"
	succeededFile = "succeeded"
)

// MarkHeir records that the store was made ready for a move, before it held the seat.
func (s *Store) MarkHeir(move int) error { return s.saveMove(heirFile, &s.heirTo, move) }

// IsUnusedHeir reports whether the store has that mark, and has never had a term. One that was wiped has no mark.
func (s *Store) IsUnusedHeir(move int) bool {
	return move != 0 && s.heirTo.Load() == uint64(move) && s.Log.Vote().Term == 0
}

// LacksEstate is [Store.IsUnusedHeir] for any move, even one that has ended.
func (s *Store) LacksEstate() bool { return s.IsUnusedHeir(int(s.heirTo.Load())) }

// MarkSucceeded records that the heir of a move needs nothing more of its leaver.
func (s *Store) MarkSucceeded(move int) error { return s.saveMove(succeededFile, &s.succeeded, move) }

// HasSucceeded reports whether the store has that mark.
func (s *Store) HasSucceeded(move int) bool { return s.succeeded.Load() == uint64(move) }

func (s *Store) saveMove(file string, mark *atomic.Uint64, move int) error {
	err := s.guard.Background("marking an heir", func() error { return s.folder.replace(file, wire.Uint(nil, uint64(move))) })
	if err == nil {
		mark.Store(uint64(move))
	}
	return err
}

func (s *Store) readMove(file string, mark *atomic.Uint64) error {
	b, err := s.folder.read(file)
	if err != nil || b == nil {
		return err
	}
	r := wire.NewReader(b)
	mark.Store(r.Uint())
	return r.End()
}
