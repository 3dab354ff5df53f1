package raftstore

import (
	"math"

	"prearm/internal/cluster/archive"
)

// HistorySynced returns the index through which the group's history is on disk.
func (s *Store) HistorySynced() (uint64, error) {
	if s.Shelf == nil {
		return math.MaxUint64, nil
	}
	return s.Shelf.Synced()
}

// SaveHistory stores and syncs deposits that came from a leader or a backup. They
// must be all that is missing up to the given index.
func (s *Store) SaveHistory(deposits []archive.Deposit, through uint64) error {
	s.saving <- struct{}{}
	defer func() { <-s.saving }()
	return s.guard.Background("saving history", func() error {
		for _, b := range deposits {
			if err := s.Shelf.Put(b.Index, b.Data, b.Minutes); err != nil {
				return err
			}
		}
		return s.Shelf.Sync(through)
	})
}

// RemoveHistory removes any deposits with an index over after and up to through, which skipped entries have made.
func (s *Store) RemoveHistory(after, through uint64) error {
	if s.Shelf == nil {
		return nil
	}
	return s.guard.Background("removing the history of skipped entries", func() error { return s.Shelf.Remove(after, through) })
}
