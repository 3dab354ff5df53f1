package archive

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// Scrub reads about so many bytes of the shelf, from the place that the last call returned, or from
// the start for nil. It returns nil at the end. Pebble checks all that it reads, so damage breaks the archive.
func (s *Shelf) Scrub(from []byte, size int) (next []byte, err error) {
	if from == nil {
		if err := s.archive.use(s.archive.flush); err != nil {
			return nil, err
		}
		from = s.key(kindDeposit)
	}
	err = s.archive.use(func(db *pebble.DB) error {
		it, err := db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: s.key(kindSynced + 1)})
		if err != nil {
			return err
		}
		ok := it.First()
		for ; ok && size > 0; ok = it.Next() {
			value, err := it.ValueAndErr()
			if err != nil {
				return errors.Join(err, it.Close())
			}
			size -= len(it.Key()) + len(value)
		}
		if ok {
			next = bytes.Clone(it.Key())
		}
		return it.Close()
	})
	return next, err
}

// flush moves the newest deposits into files that a scrub reads. Until then Pebble answers from memory, and never reads their log.
func (a *Archive) flush(db *pebble.DB) error {
	flushed, err := db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-a.broke: // Pebble would try for ever
	}
	return nil
}
