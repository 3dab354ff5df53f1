package logbook

import (
	"iter"
	"slices"

	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A revocation or an arrival that repeats a forgotten one keeps the first date, whenever the shard learns
// that. Earlier revisions go on seeing the date that they were made from (promise 10).

// A Subject is what has a date: the revocation of the member at a position, or with Stay the stay at that position.
type Subject struct {
	Position int
	Stay     bool
}

// A redating is an entry that corrected a date.
type redating struct {
	Subject
	index uint64
	from  unit.UTC
}

// Redate moves the date of an entry back to a time, if that is in a lost time before the entry. A revocation
// that a restore made has only the backup's time, so that one moves on.
func (l *Book) Redate(date *unit.UTC, entry uint64, to unit.UTC, of Subject) {
	byRestore := func(g LostTime) bool { return !of.Stay && entry == g.After+1 && *date <= g.From.Time+1 }
	if (to < *date || slices.ContainsFunc(l.lost, byRestore)) && DatedInLostTime(l.lost, entry, to) {
		l.redatings, *date = append(l.redatings, redating{of, l.Index, *date}), to
	}
}

// UndoRedatings calls undo with the earlier date of each of one kind that came after a log entry, newest first.
func (l *Book) UndoRedatings(through uint64, ofStay bool, undo func(position int, date unit.UTC)) {
	for _, r := range slices.Backward(l.redatings) {
		if r.index > through && r.Stay == ofStay {
			undo(r.Position, r.from)
		}
	}
}

// FirstDates yields the position of each stay that had been redated by a log entry, and the date that it was first given.
func (l *Book) FirstDates(through uint64) iter.Seq2[int, unit.UTC] {
	return func(yield func(int, unit.UTC) bool) {
		seen := make(map[int]bool)
		for _, r := range l.redatings {
			if r.Stay && r.index <= through && !seen[r.Position] {
				if seen[r.Position] = true; !yield(r.Position, r.from) {
					return
				}
			}
		}
	}
}

// AppendRedatings appends that part of a snapshot.
func (l *Book) AppendRedatings(b []byte) []byte {
	return wire.List(b, l.redatings, func(b []byte, r redating) []byte {
		return wire.Uint(wire.Uint(wire.Uint(wire.Flags(b, r.Stay), r.Position), r.index), r.from)
	})
}

// ReadRedatings reads what AppendRedatings wrote, for a shard with so many members and stays.
func (l *Book) ReadRedatings(r *wire.Reader, members, stays int) {
	l.redatings = wire.ReadList(r, func(r *wire.Reader) (one redating) {
		among := members
		if r.Flags(&one.Stay); one.Stay {
			among = stays
		}
		one.Position, one.index, one.from = ReadPosition(r, among), r.Uint(), unit.UTC(r.Uint())
		return one
	})
}

// ReadPosition reads a position in a roster of the given size.
func ReadPosition(r *wire.Reader, members int) int {
	position := r.Uint()
	if position >= uint64(members) {
		r.Fail()
	}
	return int(position)
}
