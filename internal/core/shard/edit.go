package shard

import (
	"cmp"
	"math"
	"slices"
	"time"

	"prearm/api"
	"prearm/internal/core/timeline"
	"prearm/protocol/admission"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// about is what a contact holds for the operator. It goes wherever the contact goes.
type about struct {
	// limit, unless zero, is the rating that the operator has given the device since. It is below the member's, and bounds only new grants.
	limit  unit.Watts
	reason checkin.Reason
	// unsuited says that its last whole request showed that it cannot serve the product.
	unsuited bool
	// unproved says that a new report has come in its name, and that no request with reports has been proved since.
	unproved bool
	// oldAgent says that its last whole request was an [admission.OldAgent]'s.
	oldAgent bool
	// removed is changed only by [Shard.setRemoved].
	removed bool
	// fullUnits and lagMillis are the speeds that it last stated, or zero.
	fullUnits uint8
	lagMillis uint16
}

func (a *about) fullWithin() time.Duration {
	return time.Duration(a.fullUnits) * checkin.FullWithinUnit
}

func (a *about) sensorLag() time.Duration { return time.Duration(a.lagMillis) * time.Millisecond }

func (a *about) note(q *checkin.Request, mayServe bool, l *label) {
	if !q.AckOnly {
		a.unsuited, a.oldAgent = !mayServe, admission.OldAgent(q)
	}
	if !q.HasReports() { // a request with reports has no status
		a.reason = q.Status.Reason
	}
	if q.Status.Program != "" {
		l.program = q.Status.Program
	}
	if q.Status.Program != "" || q.Status.SensorLag != 0 {
		a.lagMillis = uint16(q.Status.SensorLag / time.Millisecond)
	}
	a.fullUnits = uint8(q.FullWithin / checkin.FullWithinUnit)
}

func (a *about) append(b []byte, l *label) []byte {
	timed := a.fullUnits != 0 || a.lagMillis != 0
	b = wire.Flags(wire.Bytes(wire.Bytes(wire.Uint(wire.Uint(b, a.limit), a.reason), l.program), l.tags), a.unsuited, a.unproved, a.oldAgent, timed, a.removed)
	if timed {
		b = wire.Uint(wire.Uint(b, a.fullUnits), a.lagMillis)
	}
	return b
}

func readAbout(r *wire.Reader, l *label) about {
	a := about{limit: unit.Watts(r.UpTo(uint64(checkin.MaxWatts))), reason: checkin.Reason(r.UpTo(uint64(CauseOverRating)))}
	l.program, l.tags = string(r.Bytes()), string(r.Bytes())
	var timed bool
	if r.Flags(&a.unsuited, &a.unproved, &a.oldAgent, &timed, &a.removed); timed {
		a.fullUnits, a.lagMillis = uint8(r.UpTo(math.MaxUint8)), uint16(r.UpTo(math.MaxUint16))
	}
	return a
}

// An Edit changes what the roster says of some devices. It passes over those that it cannot change.
type Edit struct {
	Devices []checkin.DeviceID
	// Retag replaces their tags with Tags.
	Retag bool   `json:",omitempty"`
	Tags  string `json:",omitempty"`
	// Rating, unless zero, is their new rating. Only with MayRaise can it be above the highest that a device has had,
	// since that bounds the harm which the device can do (promise 8), and never falls.
	Rating   unit.Watts `json:",omitempty"`
	MayRaise bool       `json:",omitempty"`
	// Forget erases the names and the tags of devices that are revoked.
	Forget bool `json:",omitempty"`
	// Remove takes them out of service, and Return puts them back.
	Remove, Return bool `json:",omitempty"`
}

// MaxTagBytes bounds one device's tags, with the spaces between them.
const MaxTagBytes = api.MaxTagBytes

// A raise is a rise of a member's rating. Statements are bounded by ratings, so those of earlier events go by the old one.
type raise struct {
	position int
	index    uint64
	at       unit.UTC
	from     unit.Watts
}

func (s *Shard) edit(e *Edit) {
	for _, id := range e.Devices {
		i, ok := s.roster.positions.Find(id)
		if !ok {
			continue
		}
		m, c, l := &s.roster.members[i], &s.contacts[i], &s.roster.labels[i]
		if e.Retag && l.name != "" && len(e.Tags) <= MaxTagBytes {
			l.tags = e.Tags
		}
		if e.Rating > 0 && e.Rating <= checkin.MaxWatts && c.rating != 0 && (e.MayRaise || e.Rating <= m.Rating) {
			s.rerate(i, e.Rating)
		}
		if (e.Remove || e.Return) && c.rating != 0 {
			s.setRemoved(i, e.Remove)
		}
		if e.Forget && (c.rating == 0 || c.travel.presence == Leaving) { // after a loss, the shard may have yet to release it again
			s.setRemoved(i, false)
			*l, c.about = label{}, about{}
		}
	}
}

// rerate never lowers the member's own rating, by which its plan in force and its unsent reports are still believed.
func (s *Shard) rerate(position int, rating unit.Watts) {
	r := &s.roster
	m, c := &r.members[position], &s.contacts[position]
	c.about.limit = 0
	switch {
	case rating < m.Rating:
		c.about.limit = rating
	case rating > m.Rating:
		r.raises = append(r.raises, raise{position, s.index, s.timeline.Now, m.Rating})
		r.uncount(m.Rating)
		r.ratings[rating]++
		r.largest = max(r.largest, rating)
		m.Rating, c.rating = rating, rating
	}
}

// rated returns a member with the rating that the operator last gave it.
func (s *Shard) rated(position int) Member {
	m := s.roster.member(position)
	m.Rating = cmp.Or(s.contacts[position].about.limit, m.Rating)
	return m
}

// undoChanges makes copies of the members from a position on as they were after a query's last log entry, and at its RatedAt.
func (s *Shard) undoChanges(members []Member, first int, q *Query) {
	var times *timeline.Map
	for _, raise := range slices.Backward(s.roster.raises) {
		if times == nil {
			times = new(s.timeline.AsOf(q.Through)).Map(q.Clocks)
		}
		if i := raise.position - first; 0 <= i && i < len(members) && (raise.index > q.Through || q.RatedAt != 0 && s.surelyAfter(raise, q.RatedAt, times)) {
			members[i].Rating = raise.from
		}
	}
	s.undoRedatings(q.Through, false, func(position int, date unit.UTC) {
		if i := position - first; 0 <= i && i < len(members) {
			members[i].Revoked = date
		}
	})
	for _, back := range s.roster.comebacks {
		if i := back.position - first; 0 <= i && i < len(members) && back.index > q.Through {
			members[i].Earliest = checkin.Moment{}
		}
	}
}

// surelyAfter reports whether a raise came after a time on the trace, and does not repeat one from before it that was forgotten.
func (s *Shard) surelyAfter(r raise, t unit.UTC, times *timeline.Map) bool {
	mayHideIt := func(g Gap) bool { return g.After < r.index && times.Locate(g.From).From <= t }
	return times.Locate(checkin.Moment{Era: times.EraOf(r.index), Time: r.at}).From > t &&
		!slices.ContainsFunc(s.gaps, func(g Gap) bool { return mayHideIt(g) && r.at.Sub(g.To.Time) < repeatTime })
}

// repeatTime is how long after a restore an operator may still be repeating forgotten changes.
const repeatTime = 7 * 24 * time.Hour

func appendRaise(b []byte, r raise) []byte {
	return wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, r.position), r.index), r.at), r.from)
}

func (s *Shard) readRaises(r *wire.Reader) {
	s.roster.raises = wire.ReadList(r, func(r *wire.Reader) raise {
		return raise{readPosition(r, len(s.contacts)), r.Uint(), unit.UTC(r.Uint()), unit.Watts(r.Uint())}
	})
}

// appendEdit appends an edit, or nil.
func appendEdit(b []byte, e *Edit) []byte {
	if b = wire.Flags(b, e != nil); e == nil {
		return b
	}
	b = wire.Flags(wire.List(b, e.Devices, wire.Fixed), e.Retag, e.MayRaise, e.Forget, e.Remove, e.Return)
	return wire.Int(wire.Bytes(b, e.Tags), e.Rating)
}

func readEdit(r *wire.Reader) *Edit {
	var present bool
	if r.Flags(&present); !present {
		return nil
	}
	e := &Edit{Devices: wire.ReadList(r, func(r *wire.Reader) checkin.DeviceID { return checkin.DeviceID(r.Fixed()) })}
	r.Flags(&e.Retag, &e.MayRaise, &e.Forget, &e.Remove, &e.Return)
	e.Tags, e.Rating = string(r.Bytes()), unit.Watts(r.Int())
	return e
}

// Undoable returns the edit without what could not be undone, or has an allowance of its own (promise 9). That of nil is nil.
func (e *Edit) Undoable() *Edit {
	if e == nil {
		return nil
	}
	return &Edit{Devices: e.Devices, Retag: e.Retag, Tags: e.Tags, Rating: e.Rating}
}
