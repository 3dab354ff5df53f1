package archive

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// pruneBatch bounds the deposits that one write removes.
const pruneBatch = 1000

// Prune removes the deposits up to an index whose minutes all lie in the given
// ranges, and gives their space back to the disk. Deposits that are not yet synced
// are left for a later call. It returns how many it removed.
func (s *Shelf) Prune(ctx context.Context, minutes [][2]int64, through uint64) (int, error) {
	synced, err := s.Synced()
	if err != nil {
		return 0, err
	}
	indexes, err := s.indexes(minutes, 0, min(through, synced))
	if err != nil {
		return 0, err
	}
	removed := 0
	for chunk := range slices.Chunk(indexes, pruneBatch) {
		n, err := s.remove(chunk, minutes)
		removed += n
		if err := errors.Join(err, ctx.Err()); err != nil {
			return removed, err
		}
	}
	if removed == 0 {
		return 0, nil
	}
	return removed, s.archive.use(func(db *pebble.DB) error {
		// Being stopped is no failure of the disk's, so this is not cancelled.
		return db.Compact(context.WithoutCancel(ctx), s.key(kindDeposit), s.key(kindMinute+1), false)
	})
}

// Within reports whether all of a deposit's minutes lie in the given ranges.
func (b Deposit) Within(ranges [][2]int64) bool {
	outside := func(minute int64) bool {
		return !slices.ContainsFunc(ranges, func(r [2]int64) bool { return r[0] <= minute && minute <= r[1] })
	}
	return !slices.ContainsFunc(b.Minutes, outside)
}

// remove deletes deposits and lowers the mark's count in one write, so that
// after a crash the shelf is still found to be whole.
func (s *Shelf) remove(indexes []uint64, minutes [][2]int64) (removed int, err error) {
	defer s.lockMark()()
	var keys [][]byte
	var last uint64
	for _, index := range indexes {
		err := s.Deposits(index-1, index, func(b Deposit) error {
			if b.Within(minutes) {
				removed++
				last = index
				keys = append(keys, s.key(kindDeposit, index), s.key(kindHash, index))
				for _, minute := range b.Minutes {
					keys = append(keys, s.key(kindMinute, ordered(minute), index))
				}
			}
			return nil
		})
		if err != nil {
			return 0, err
		}
	}
	if removed == 0 {
		return 0, nil
	}
	err = s.archive.use(func(db *pebble.DB) error {
		m, err := s.mark(db)
		if err != nil || m.through < last { // the shelf was cut meanwhile
			removed = 0
			return err
		}
		m.deposits -= uint64(removed)
		batch := db.NewBatch()
		defer batch.Close()
		err = batch.Set(s.key(kindSynced), m.encode(), nil)
		for _, key := range keys {
			err = errors.Join(err, batch.Delete(key, nil))
		}
		if err != nil {
			return err
		}
		return batch.Commit(pebble.Sync)
	})
	return removed, err
}
