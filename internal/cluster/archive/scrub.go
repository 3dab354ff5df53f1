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
