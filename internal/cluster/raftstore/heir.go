package raftstore

import (
	"bytes"

	"prearm/protocol/wire"
)

const heirFile = "heir"

// MarkHeir records that the store was made ready for a move, before it held the seat.
func (s *Store) MarkHeir(move int) error {
	return s.guard.Background("marking an heir", func() error { return s.folder.replace(heirFile, wire.Uint(nil, uint64(move))) })
}

// IsUnusedHeir reports whether the store has that mark, and has never held an entry. One that was wiped has no mark.
func (s *Store) IsUnusedHeir(move int) bool {
	mark, err := s.folder.read(heirFile)
	return err == nil && bytes.Equal(mark, wire.Uint(nil, uint64(move))) && s.Last().Index == 0 && s.Dropped == 0
}
