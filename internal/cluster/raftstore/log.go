package raftstore

import (
	"errors"
	"fmt"
	"slices"

	"prearm/api/topology"
)

// maxCached is how many bytes of a log's synced entries are kept in memory until they are applied.
const maxCached = 8 << 20

// ErrNoEntry says that an entry has been cut from the log, or is beyond its end.
var ErrNoEntry = errors.New("the log does not hold that entry")

// An Entry is one entry of a group's log. One with no data is Raft's own.
type Entry struct {
	Index, Term uint64
	Data        []byte
}

// Barrier is the data of an entry that a leader commits only to prove that it leads.
const Barrier = "\x00"

// A Vote is what a replica must remember of elections.
type Vote struct {
	Term uint64
	For  uint64 // one more than the seat, or zero
}

// A Log is one group's entries and vote. A change shows at once, and is on disk only
// when [Log.Unsynced] has been waited for.
type Log struct {
	wal   *WAL
	group topology.GroupID
	life  uint64

	// The WAL's lock guards the rest.
	base      Position // of the entry before the first
	slots     []slot
	vote      Vote
	votePlace place
	newest    *Batch

	evicted  uint64 // entries up to this index are only on disk
	released uint64 // and up to this one, are not needed in memory
	cached   int    // bytes
}

type slot struct {
	place  // zero for a group's first entry, which its origin stands for
	term   uint64
	data   []byte
	length int // of the data, even if that is only on disk
}

// openLog returns a group's log, which goes on from its snapshot. That takes the entries of which each
// names the term of the one before. Others were overruled or follow a damaged one.
func (w *WAL) openLog(group topology.GroupID, o origin, snapshot Position) (l *Log, dropped uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if l := w.logs[group]; l != nil && l.life == o.life {
		return l, 0
	}
	records := w.unopened[group][o.life]
	delete(w.unopened, group)
	vote := records[0]
	l = &Log{wal: w, group: group, life: o.life, base: snapshot, vote: Vote{vote.term, vote.link}, votePlace: vote.place}
	w.logs[group] = l
	if o.seeded && snapshot.Index == 0 {
		l.slots = []slot{{term: 1}}
	}
	for {
		r, ok := records[l.last().Index+1]
		if !ok || r.link != l.last().Term {
			break
		}
		l.slots = append(l.slots, slot{place: r.place, term: r.term, length: r.length})
	}
	last := l.last()
	l.evicted = last.Index
	for index, r := range records {
		if index > last.Index && r.term >= last.Term {
			dropped++
		}
	}
	return l, dropped
}

func (l *Log) slot(index uint64) *slot {
	if i := index - l.base.Index - 1; i < uint64(len(l.slots)) {
		return &l.slots[i]
	}
	return nil
}

func (l *Log) last() Position { return l.positionAfter(len(l.slots)) }

func (l *Log) positionAfter(slots int) Position {
	if slots == 0 {
		return l.base
	}
	return Position{l.slots[slots-1].term, l.base.Index + uint64(slots)}
}

// Base returns the position that the first entry follows.
func (l *Log) Base() Position {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	return l.base
}

// Last returns the end of the log, synced or not.
func (l *Log) Last() Position {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	return l.last()
}

func (l *Log) lastSynced() Position {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	n := len(l.slots)
	for n > 0 && !l.slots[n-1].batch.synced() {
		n--
	}
	return l.positionAfter(n)
}

// Term returns the term of an entry, or of the base.
func (l *Log) Term(index uint64) (term uint64, ok bool) {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	if s := l.slot(index); s != nil {
		return s.term, true
	}
	return l.base.Term, index == l.base.Index
}

// Vote returns the newest vote, synced or not.
func (l *Log) Vote() Vote {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	return l.vote
}

// SetVote replaces the vote.
func (l *Log) SetVote(v Vote) {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	if v != l.vote {
		l.vote = v
		l.addVote()
	}
}

func (l *Log) addVote() { l.votePlace = l.add(Entry{Term: l.vote.Term}, l.vote.For) }

func (l *Log) add(e Entry, link uint64) place {
	at := l.wal.add(record{l.group, l.life, e, link})
	l.newest = at.batch
	return at
}

// Append adds an entry, in place of any from its index on. The one before it must be in the log, or be its base.
func (l *Log) Append(e Entry) {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	l.remove(int(e.Index-l.base.Index-1), len(l.slots))
	l.evicted = min(l.evicted, e.Index-1)
	l.slots = append(l.slots, slot{l.add(e, l.last().Term), e.Term, e.Data, len(e.Data)})
	l.cached += len(e.Data)
	l.evict()
}

func (l *Log) remove(from, to int) {
	for _, s := range l.slots[from:to] {
		l.cached -= len(s.data)
	}
	l.slots = slices.Delete(l.slots, from, to)
}

// Unsynced returns the batch that has the log's newest change.
func (l *Log) Unsynced() *Batch {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	return l.newest
}

// Cut drops the entries up to an index, which a saved snapshot must cover.
func (l *Log) Cut(through uint64) {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	if l.slot(through) != nil {
		n := int(through - l.base.Index)
		l.base = l.positionAfter(n)
		l.remove(0, n)
		l.evicted = max(l.evicted, through)
	}
}

// Reset empties the log, to go on from a saved snapshot that it does not lead up to.
func (l *Log) Reset(snapshot Position) {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	l.remove(0, len(l.slots))
	l.base, l.evicted = snapshot, snapshot.Index
}

// Release says that the entries up to an index are unlikely to be read again.
func (l *Log) Release(through uint64) {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	l.released = through
	l.evict()
}

func (l *Log) evict() {
	for l.evicted < l.released || l.cached > maxCached {
		s := l.slot(l.evicted + 1)
		if s == nil || !s.batch.synced() {
			return
		}
		l.cached -= len(s.data)
		s.data = nil
		l.evicted++
	}
}

// find returns an entry's slot, and whether its data must be read from the disk.
func (l *Log) find(index uint64) (found slot, onDisk bool, err error) {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	s := l.slot(index)
	if s == nil {
		return found, false, ErrNoEntry
	}
	return *s, index <= l.evicted && s.batch != nil, nil
}

func (l *Log) read(index uint64, reader *recordReader, guard Guard) (Entry, error) {
	s, onDisk, missing := l.find(index)
	for onDisk {
		err := guard.Background(fmt.Sprintf("reading entry %d of the log", index), func() error {
			at := s.place
			r, err := reader.read(at)
			if err == nil && (r.life != l.life || r.Index != index || r.Term != s.term) {
				err = errCorrupt
			}
			if err == nil {
				s.data, onDisk = r.Data, false
			} else if s, onDisk, missing = l.find(index); s.place != at {
				return nil // it was moved or cut meanwhile
			}
			return err
		})
		if err != nil {
			return Entry{}, err
		}
	}
	return Entry{index, s.term, s.data}, missing
}
