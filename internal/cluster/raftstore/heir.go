package raftstore

import "prearm/protocol/wire"

const heirFile = "heir"

// MarkHeir records that the store was made ready for a move, before it held the seat.
func (s *Store) MarkHeir(move int) error {
	err := s.guard.Background("marking an heir", func() error { return s.folder.replace(heirFile, wire.Uint(nil, uint64(move))) })
	if err == nil {
		s.heirTo.Store(uint64(move))
	}
	return err
}

// IsUnusedHeir reports whether the store has that mark, and has never had a term. One that was wiped has no mark.
func (s *Store) IsUnusedHeir(move int) bool {
	return move != 0 && s.heirTo.Load() == uint64(move) && s.Log.Vote().Term == 0
}

// LacksEstate is [Store.IsUnusedHeir] for any move, even one that has ended.
func (s *Store) LacksEstate() bool { return s.IsUnusedHeir(int(s.heirTo.Load())) }

func (s *Store) readHeir() error {
	b, err := s.folder.read(heirFile)
	if err != nil || b == nil {
		return err
	}
	r := wire.NewReader(b)
	s.heirTo.Store(r.Uint())
	return r.End()
}
