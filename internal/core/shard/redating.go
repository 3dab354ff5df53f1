package shard

import (
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A revocation or an arrival that repeats a forgotten one keeps the first date, whenever the shard learns
// that. Earlier revisions go on seeing the date that they were made from (promise 10).

// An Arrival is when a device first began its present stay.
type Arrival struct {
	Device checkin.DeviceID
	At     unit.UTC
	// Missed says that it was in another shard, to which it cannot go again, since it has been revoked.
	Missed bool `json:",omitempty"`
}

// A redating is an entry that corrected a date.
type redating struct {
	index uint64
	// position is that of a revoked member, or with ofStay that of a stay.
	position int
	ofStay   bool
	from     unit.UTC
}

// redate moves the date of an entry back to a time, if that is in a gap before the entry. A revocation
// that a restore made has only the backup's time, so that one moves on.
func (s *Shard) redate(date *unit.UTC, entry uint64, to unit.UTC, r redating) {
	byRestore := func(g Gap) bool { return !r.ofStay && entry == g.After+1 && *date <= g.From.Time+1 }
	if (to < *date || slices.ContainsFunc(s.gaps, byRestore)) && datedInGap(s.gaps, entry, to) {
		r.index, r.from, *date = s.index, *date, to
		s.roster.redatings = append(s.roster.redatings, r)
	}
}

func (s *Shard) dateArrivals(arrivals []Arrival) {
	last := make(map[checkin.DeviceID]int, len(s.roster.stays))
	for i, stay := range s.roster.stays {
		last[stay.Device] = i
	}
	var left []checkin.DeviceID
	for _, a := range arrivals {
		if i, moved := last[a.Device]; moved && !a.Missed {
			s.redate(&s.roster.stays[i].Since, s.roster.stays[i].Index, a.At, redating{position: i, ofStay: true})
		}
		if i, presence := s.presence(a.Device); a.Missed && presence == Expelled {
			left = append(left, a.Device)
			s.departures = append(s.departures, Stay{Device: a.Device, Index: s.index, Moves: s.contacts[i].travel.moves, Since: a.At})
		}
	}
	s.noteFirstStays(left)
}

// undoRedatings calls undo with the earlier date of each of one kind that came after a log entry, newest first.
func (s *Shard) undoRedatings(through uint64, ofStay bool, undo func(position int, date unit.UTC)) {
	for _, r := range slices.Backward(s.roster.redatings) {
		if r.index > through && r.ofStay == ofStay {
			undo(r.position, r.from)
		}
	}
}

// staysAsOf returns the stays as they stood after a log entry.
func (s *Shard) staysAsOf(through uint64) []Stay {
	stays := slices.Clone(s.roster.stays)
	s.undoRedatings(through, true, func(position int, date unit.UTC) { stays[position].Since = date })
	return staysThrough(stays, through)
}

// repeatsAsOf returns each stay that had been redated by a log entry, as it was first noted.
func (s *Shard) repeatsAsOf(through uint64) (repeats []Stay) {
	seen := make(map[int]bool)
	for _, r := range s.roster.redatings {
		if r.ofStay && r.index <= through && !seen[r.position] {
			noted := s.roster.stays[r.position]
			noted.Since, seen[r.position] = r.from, true
			repeats = append(repeats, noted)
		}
	}
	return repeats
}

func appendRedating(b []byte, r redating) []byte {
	return wire.Uint(wire.Uint(wire.Uint(wire.Flags(b, r.ofStay), r.position), r.index), r.from)
}

func (s *Shard) readRedatings(r *wire.Reader) {
	s.roster.redatings = wire.ReadList(r, func(r *wire.Reader) (one redating) {
		among := len(s.contacts)
		if r.Flags(&one.ofStay); one.ofStay {
			among = len(s.roster.stays)
		}
		one.position, one.index, one.from = readPosition(r, among), r.Uint(), unit.UTC(r.Uint())
		return one
	})
}

func appendArrival(b []byte, a Arrival) []byte {
	return wire.Flags(wire.Uint(wire.Fixed(b, a.Device), a.At), a.Missed)
}

func readArrival(r *wire.Reader) Arrival {
	a := Arrival{Device: checkin.DeviceID(r.Fixed()), At: unit.UTC(r.UpTo(uint64(unit.LastUTC)))}
	r.Flags(&a.Missed)
	return a
}
