package moves

import (
	"iter"
	"math"
	"slices"

	"prearm/internal/core/logbook"
	"prearm/internal/core/roster"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A Stay is a device's time in a shard. It is noted when the device arrives, or first leaves the shard that enrolled it.
type Stay struct {
	Device checkin.DeviceID
	Index  uint64 // of the entry that noted it
	// Moves is how many came before it, and Since the time of the last of those.
	Moves uint32
	Since unit.UTC
}

// A Record has a shard's stays. The zero value is empty.
type Record struct {
	stays []Stay
	// departures end them. Each has the entry and the time at which its device left.
	departures []Stay
}

// A Mover is what the shard knows now of a device that has a stay.
type Mover struct {
	Member roster.Member
	Travel Travel
	Heard  unit.UTC
}

// Len returns the number of stays.
func (r *Record) Len() int { return len(r.stays) }

// All yields the stays, oldest first.
func (r *Record) All() iter.Seq[Stay] { return slices.Values(r.stays) }

// Arrive notes that a device's present stay began, by a log entry and at a time.
func (r *Record) Arrive(id checkin.DeviceID, t *Travel, index uint64, at unit.UTC) {
	r.stays = append(r.stays, Stay{Device: id, Index: index, Moves: t.moves, Since: at})
}

// Depart notes that it ended.
func (r *Record) Depart(id checkin.DeviceID, t *Travel, index uint64, at unit.UTC) {
	r.departures = append(r.departures, Stay{Device: id, Index: index, Moves: t.moves, Since: at})
}

// NoteOrigin makes a new member whose id names another shard like one that has come from there, and that has been forgotten there.
func (r *Record) NoteOrigin(id checkin.DeviceID, t *Travel, shard checkin.ShardID, index uint64) {
	if id.Shard() != shard {
		t.origin, r.stays = shard, append(r.stays, Stay{Device: id, Index: index})
	}
}

// NoteFirstStays lets statements read other shards for the devices that this one enrolled, and is told to release. It does not
// wait until they are ready: after a loss the order is a repeat, and their new shards are already saving their reports (promise 4).
func (r *Record) NoteFirstStays(devices []checkin.DeviceID, members *roster.Roster, index uint64) {
	if len(devices) == 0 {
		return
	}
	unnoted := make(map[checkin.DeviceID]bool, len(devices))
	for _, id := range devices {
		_, unnoted[id] = members.Find(id)
	}
	for _, stay := range r.stays {
		delete(unnoted, stay.Device)
	}
	for _, id := range devices {
		if unnoted[id] {
			r.stays, unnoted[id] = append(r.stays, Stay{Device: id, Index: index}), false
		}
	}
}

// DateArrivals gives stays their first dates. A device that missed its move has left then, if it is revoked here.
func (r *Record) DateArrivals(arrivals []Arrival, log *logbook.Book, members *roster.Roster, mover func(checkin.DeviceID) Mover) {
	last := make(map[checkin.DeviceID]int, len(r.stays))
	for i, stay := range r.stays {
		last[stay.Device] = i
	}
	var left []checkin.DeviceID
	for _, a := range arrivals {
		if i, moved := last[a.Device]; moved && !a.Missed {
			log.Redate(&r.stays[i].Since, r.stays[i].Index, a.At, logbook.Subject{Position: i, Stay: true})
		}
		if i, known := members.Find(a.Device); a.Missed && known && members.Revoked(i) {
			left = append(left, a.Device)
			r.Depart(a.Device, new(mover(a.Device).Travel), log.Index, a.At)
		}
	}
	r.NoteFirstStays(left, members, log.Index)
}

// AsOf returns the stays and the departures as they stood after a log entry. The repeats are the stays that had been redated by then, as they were first noted.
func (r *Record) AsOf(through uint64, log *logbook.Book, mover func(checkin.DeviceID) Mover) (stays, departures, repeats []Stay) {
	stays = slices.Clone(r.stays)
	log.UndoRedatings(through, true, func(position int, date unit.UTC) { stays[position].Since = date })
	for position, date := range log.FirstDates(through) {
		noted := r.stays[position]
		noted.Since = date
		repeats = append(repeats, noted)
	}
	return staysThrough(stays, through), staysThrough(r.allDepartures(mover), through), repeats
}

// staysThrough returns the stays that had been noted by a log entry.
func staysThrough(stays []Stay, index uint64) []Stay {
	return slices.DeleteFunc(slices.Clone(stays), func(s Stay) bool { return s.Index > index })
}

// allDepartures adds those that the previous format did not keep. Such a device left when it was last heard, or later.
func (r *Record) allDepartures(mover func(checkin.DeviceID) Mover) []Stay {
	all, kept := slices.Clip(r.departures), make(map[Stay]bool, len(r.departures))
	for _, d := range all {
		kept[Stay{Device: d.Device, Moves: d.Moves}] = true
	}
	for _, stay := range r.stays {
		if m := mover(stay.Device); m.Travel.presence == Gone && m.Travel.moves == stay.Moves && !kept[Stay{Device: stay.Device, Moves: stay.Moves}] {
			stay.Since = max(m.Heard, stay.Since, m.Member.Enrolled)
			all = append(all, stay)
		}
	}
	return all
}

// Visits returns each time for which a member was here, as a membership from its coming to its going.
func (r *Record) Visits(m Mover, log *logbook.Book) (Visits []roster.Member) {
	whole := m.Member
	if whole.Revoked == 0 {
		whole.Revoked, whole.RevokedIndex = log.Now, log.Index
	} else if log.Redone(whole.RevokedIndex-1, whole.Revoked) { // unless the restore itself shut it out
		whole.Revoked = log.Now // it may have been in the floor until the repeat, which only its index dates
	}
	if t := m.Travel; t.moves == 0 && t.presence != Gone {
		return []roster.Member{whole}
	}
	for _, stay := range r.stays {
		if stay.Device != whole.ID {
			continue
		}
		visit := whole
		if stay.Moves > 0 {
			visit.Index, visit.Enrolled = stay.Index, stay.Since
		} else {
			visit.RevokedIndex, visit.Revoked = stay.Index, unit.LastUTC
		}
		// The previous format kept no departures, so one of its visits may seem to last through the next.
		if i := slices.IndexFunc(r.departures, func(d Stay) bool { return d.Device == whole.ID && d.Moves == stay.Moves }); i >= 0 {
			visit.RevokedIndex, visit.Revoked = r.departures[i].Index, r.departures[i].Since
		}
		if last := len(Visits) - 1; last >= 0 && Visits[last].RevokedIndex > visit.Index {
			Visits[last].RevokedIndex, Visits[last].Revoked = visit.RevokedIndex, visit.Revoked
		} else {
			Visits = append(Visits, visit)
		}
	}
	return Visits
}

// Unended yields the first and last log entries of each stay in which a disowned home may have left, if it moved under a format that kept no departures.
func (r *Record) Unended(mover func(checkin.DeviceID) Mover) iter.Seq2[uint64, uint64] {
	return func(yield func(first, last uint64) bool) {
		for _, stay := range r.stays {
			m := mover(stay.Device)
			until := m.Member.DisownedIndex
			if until == 0 || m.Travel.moves == stay.Moves && m.Travel.presence != Gone ||
				slices.ContainsFunc(r.departures, func(d Stay) bool { return d.Device == stay.Device && d.Moves == stay.Moves }) {
				continue
			}
			if stay.Moves == 0 { // its first stay is noted by the entry that ends it
				until = stay.Index
			}
			if !yield(stay.Index, until) {
				return
			}
		}
	}
}

// AppendStays appends that part of a snapshot.
func (r *Record) AppendStays(b []byte) []byte { return wire.List(b, r.stays, AppendStay) }

// ReadStays reads what AppendStays wrote.
func (r *Record) ReadStays(in *wire.Reader) { r.stays = wire.ReadList(in, ReadStay) }

// AppendDepartures appends that part of a snapshot.
func (r *Record) AppendDepartures(b []byte) []byte { return wire.List(b, r.departures, AppendStay) }

// ReadDepartures reads what AppendDepartures wrote.
func (r *Record) ReadDepartures(in *wire.Reader) { r.departures = wire.ReadList(in, ReadStay) }

// AppendStay appends one, encoded, to b.
func AppendStay(b []byte, s Stay) []byte {
	return wire.Uint(wire.Uint(wire.Uint(wire.Fixed(b, s.Device), s.Index), s.Moves), s.Since)
}

// ReadStay reads what AppendStay wrote.
func ReadStay(r *wire.Reader) Stay {
	return Stay{Device: checkin.DeviceID(r.Fixed()), Index: r.Uint(), Moves: uint32(r.UpTo(math.MaxUint32)), Since: unit.UTC(r.Uint())}
}
