package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"prearm/api/topology"
	"prearm/protocol/wire"
)

// A key is a group, one of these kinds, and big-endian numbers.
const (
	kindDeposit = 'b' // index: the deposit's minutes and bytes
	kindHash    = 'h' // index: the hash of the deposit's index, minutes and bytes
	kindMinute  = 'm' // minute, index: nothing
	kindSynced  = 's' // the shelf's mark
)

// A Shelf is one group's history. It is safe for concurrent use.
type Shelf struct {
	archive *Archive
	group   topology.GroupID

	// markLock lets one caller at a time change the mark. It is a channel because it is held across a sync.
	markLock chan struct{}
	// through is a copy of the stored mark's. Reading that would cost a Put more than its write does.
	through atomic.Uint64
}

// A Deposit is what one log entry added to the history.
type Deposit struct {
	Index   uint64
	Minutes []int64 // since 1970, of the crossings in it
	Data    []byte
}

// Put stores the deposit of one log entry, without syncing it: until the next
// Sync the log holds it. Putting the same deposit again changes nothing.
func (s *Shelf) Put(index uint64, deposit []byte, minutes []int64) error {
	return s.archive.use(func(db *pebble.DB) error {
		// A deposit that was synced is here already, or has been pruned and must stay so.
		if index <= s.through.Load() {
			return nil
		}
		head := wire.Uint(nil, len(minutes))
		for _, minute := range minutes {
			head = wire.Int(head, minute)
		}
		batch := db.NewBatch()
		defer batch.Close()
		key := s.key(kindDeposit, index)
		op := batch.SetDeferred(len(key), len(head)+len(deposit))
		copy(op.Key, key)
		copy(op.Value[copy(op.Value, head):], deposit)
		hash := xxhash.NewWithSeed(index)
		_, _ = hash.Write(op.Value) // it never fails
		err := errors.Join(op.Finish(), batch.Set(s.key(kindHash, index), hash.Sum(nil), nil))
		for _, minute := range minutes {
			err = errors.Join(err, batch.Set(s.key(kindMinute, ordered(minute), index), nil, nil))
		}
		if err != nil {
			return err
		}
		return batch.Commit(pebble.NoSync)
	})
}

// A mark says how far a shelf is whole and synced, and how many deposits that is.
type mark struct{ through, deposits uint64 }

func (m mark) encode() []byte { return wire.Fixed(wire.Fixed(nil, m.through), m.deposits) }

func (s *Shelf) lockMark() (unlock func()) {
	s.markLock <- struct{}{}
	return func() { <-s.markLock }
}

// Sync makes every deposit put so far durable, and records the caller's promise
// that none is missing up to the given index.
func (s *Shelf) Sync(through uint64) error {
	defer s.lockMark()()
	return s.archive.use(func(db *pebble.DB) error {
		before, err := s.mark(db)
		if err != nil || through <= before.through {
			return err
		}
		more, err := s.count(db, before.through, through)
		if err != nil {
			return err
		}
		s.through.Store(through) // if the write fails, the archive is broken for good
		return db.Set(s.key(kindSynced), mark{through, before.deposits + more}.encode(), pebble.Sync)
	})
}

// Synced returns the highest index given to Sync.
func (s *Shelf) Synced() (uint64, error) {
	var m mark
	err := s.archive.use(func(db *pebble.DB) (err error) {
		m, err = s.mark(db)
		return err
	})
	return m.through, err
}

func (s *Shelf) mark(db *pebble.DB) (mark, error) {
	value, closer, err := db.Get(s.key(kindSynced))
	if errors.Is(err, pebble.ErrNotFound) {
		return mark{}, nil
	} else if err != nil {
		return mark{}, err
	}
	defer closer.Close()
	r := wire.NewReader(value)
	m := mark{r.Fixed(), r.Fixed()}
	return m, r.End()
}

// count returns how many deposits have an index over after and up to through.
func (s *Shelf) count(db *pebble.DB, after, through uint64) (n uint64, err error) {
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: append(s.key(kindDeposit, after), 0), UpperBound: append(s.key(kindDeposit, through), 0)})
	if err != nil {
		return 0, err
	}
	for ok := it.First(); ok; ok = it.Next() {
		n++
	}
	return n, it.Close()
}

// verify looks for a hole. Pebble takes damage in its manifest for a torn write
// and drops the files listed after it, yet still replays its newer log.
func (s *Shelf) verify(db *pebble.DB) error {
	m, err := s.mark(db)
	if err != nil {
		return err
	}
	s.through.Store(m.through)
	held, err := s.count(db, 0, m.through)
	if err == nil && held != m.deposits {
		err = fmt.Errorf("%v has %d of the %d deposits that were synced", s.group, held, m.deposits)
	}
	return err
}

// Scan visits, once each and in the order of the log, the deposits up to index
// through that concern a minute from fromMinute to toMinute inclusive. A deposit's
// bytes are valid only during its visit.
func (s *Shelf) Scan(fromMinute, toMinute int64, through uint64, visit func(index uint64, deposit []byte) error) error {
	return s.ScanRanges([][2]int64{{fromMinute, toMinute}}, 0, through, visit)
}

// indexes returns in order the indexes, over after and up to through, of the deposits
// that concern a minute in one of the ranges.
func (s *Shelf) indexes(minutes [][2]int64, after, through uint64) ([]uint64, error) {
	var indexes []uint64
	for _, r := range minutes {
		if r[0] > r[1] {
			continue
		}
		from, to := s.key(kindMinute, ordered(r[0])), s.key(kindMinute, ordered(r[1]), math.MaxUint64)
		err := s.each(from, to, func(index uint64, _ []byte) error {
			if after < index && index <= through {
				indexes = append(indexes, index)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes), nil
}

// ScanRanges is Scan over several ranges of minutes, which may overlap, and from
// the deposit after a given index.
func (s *Shelf) ScanRanges(minutes [][2]int64, after, through uint64, visit func(index uint64, deposit []byte) error) error {
	return s.Find(minutes, after, through, func(b Deposit) error { return visit(b.Index, b.Data) })
}

// Find is ScanRanges for a caller that wants the deposits' minutes too.
func (s *Shelf) Find(minutes [][2]int64, after, through uint64, visit func(Deposit) error) error {
	indexes, err := s.indexes(minutes, after, through)
	if err != nil {
		return err
	}
	for _, index := range indexes {
		found := false
		err := s.Deposits(index-1, index, func(b Deposit) error {
			found = true
			return visit(b)
		})
		if err != nil {
			return err
		}
		if !found {
			return fmt.Errorf("the history of %v was cut or pruned during the scan; ask again", s.group)
		}
	}
	return nil
}

// Deposits visits in order the deposits with an index over after and up to through.
// A deposit's Data is valid only during its visit.
func (s *Shelf) Deposits(after, through uint64, visit func(Deposit) error) error {
	if after >= through {
		return nil
	}
	return s.each(s.key(kindDeposit, after+1), s.key(kindDeposit, through), func(index uint64, value []byte) error {
		r := wire.NewReader(value)
		b := Deposit{Index: index, Minutes: make([]int64, r.Count())}
		size := len(wire.Uint(nil, len(b.Minutes)))
		for i := range b.Minutes {
			b.Minutes[i] = r.Int()
			size += len(wire.Int(nil, b.Minutes[i]))
		}
		if r.Failed() {
			return s.archive.fail(fmt.Errorf("deposit %d of %v is corrupt", index, s.group))
		}
		b.Data = value[size:]
		return visit(b)
	})
}

// Hash returns a hash of the deposits with an index over after and up to through. It reads only
// the 8 bytes that were stored with each, so it can cover years.
func (s *Shelf) Hash(after, through uint64) (uint64, error) {
	all := xxhash.New()
	if after >= through {
		return all.Sum64(), nil
	}
	err := s.each(s.key(kindHash, after+1), s.key(kindHash, through), func(_ uint64, hash []byte) error {
		_, err := all.Write(hash)
		return err
	})
	return all.Sum64(), err
}

// Cut durably removes the deposits after the given index: all of them, for zero.
func (s *Shelf) Cut(after uint64) error {
	defer s.lockMark()()
	return s.archive.use(func(db *pebble.DB) error {
		left, err := s.mark(db)
		if err == nil && after < left.through {
			left.through = after
			left.deposits, err = s.count(db, 0, after)
		}
		if err != nil {
			return err
		}
		s.through.Store(left.through)
		return s.erase(db, after, math.MaxUint64, left)
	})
}

// Remove durably removes any deposits with an index over after and up to through. Unlike
// Cut, it says that they never belonged here, so the shelf stays synced as far as it was.
func (s *Shelf) Remove(after, through uint64) error {
	defer s.lockMark()()
	return s.archive.use(func(db *pebble.DB) error {
		if last, err := s.last(db, through); err != nil || last <= after {
			return err
		}
		left, err := s.mark(db)
		if err != nil {
			return err
		}
		synced, err := s.count(db, min(after, left.through), min(through, left.through))
		if err != nil {
			return err
		}
		left.deposits -= synced
		return s.erase(db, after, through, left)
	})
}

// erase deletes deposits and sets the mark in one write, so that after a crash the shelf is still found to be whole.
func (s *Shelf) erase(db *pebble.DB, after, through uint64, left mark) error {
	batch := db.NewBatch()
	defer batch.Close()
	minutes, err := db.NewIter(&pebble.IterOptions{LowerBound: s.key(kindMinute), UpperBound: s.key(kindMinute + 1)})
	if err != nil {
		return err
	}
	for ok := minutes.First(); ok; ok = minutes.Next() {
		if index := indexOf(minutes.Key()); after < index && index <= through {
			err = errors.Join(err, batch.Delete(minutes.Key(), nil))
		}
	}
	err = errors.Join(err, minutes.Close(),
		batch.DeleteRange(s.key(kindDeposit, after+1), append(s.key(kindDeposit, through), 0), nil),
		batch.DeleteRange(s.key(kindHash, after+1), append(s.key(kindHash, through), 0), nil),
		batch.Set(s.key(kindSynced), left.encode(), nil))
	if err != nil {
		return err
	}
	return batch.Commit(pebble.Sync)
}

// Last returns the highest index of a deposit, up to through, or zero if there is none.
func (s *Shelf) Last(through uint64) (index uint64, err error) {
	err = s.archive.use(func(db *pebble.DB) (err error) {
		index, err = s.last(db, through)
		return err
	})
	return index, err
}

func (s *Shelf) last(db *pebble.DB, through uint64) (index uint64, err error) {
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: s.key(kindDeposit), UpperBound: append(s.key(kindDeposit, through), 0)})
	if err != nil {
		return 0, err
	}
	if it.Last() {
		index = indexOf(it.Key())
	}
	return index, it.Close()
}

// each visits the keys from first to last inclusive. An error of visit's ends
// the walk and is returned, but is not held against the disk.
func (s *Shelf) each(first, last []byte, visit func(index uint64, value []byte) error) (refusal error) {
	err := s.archive.use(func(db *pebble.DB) error {
		it, err := db.NewIter(&pebble.IterOptions{LowerBound: first, UpperBound: append(last, 0)})
		if err != nil {
			return err
		}
		for ok := it.First(); ok; ok = refusal == nil && it.Next() {
			value, err := it.ValueAndErr()
			if err != nil {
				return errors.Join(err, it.Close())
			}
			refusal = visit(indexOf(it.Key()), value)
		}
		return it.Close()
	})
	if err != nil {
		return err
	}
	return refusal
}

func (s *Shelf) key(kind byte, numbers ...uint64) []byte {
	key := append(binary.BigEndian.AppendUint16(make([]byte, 0, 20), uint16(s.group)), kind)
	for _, n := range numbers {
		key = wire.Fixed(key, n)
	}
	return key
}

func indexOf(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// ordered maps a signed number to an unsigned one that sorts alike.
func ordered(n int64) uint64 { return uint64(n) ^ 1<<63 }
