package roster

import (
	"cmp"
	"slices"
	"sort"

	"prearm/internal/core/logbook"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A raise is a rise of a member's rating. Statements are bounded by ratings, so those of earlier events go by the old one.
type raise struct {
	position int
	index    uint64
	at       unit.UTC
	from     unit.Watts
}

// Raise gives a member a higher rating.
func (r *Roster) Raise(position int, rating unit.Watts, log *logbook.Book) {
	m := &r.members[position]
	r.raises = append(r.raises, raise{position, log.Index, log.Now, m.Rating})
	r.uncount(m.Rating)
	r.ratings[rating]++
	m.Rating, r.largest = rating, max(r.largest, rating)
}

// HasRaised reports whether any member has had another rating.
func (r *Roster) HasRaised() bool { return len(r.raises) > 0 }

// EarlierRatings returns those that a member has had, oldest first.
func (r *Roster) EarlierRatings(position int) (ratings []unit.Watts) {
	for _, raise := range r.raises {
		if raise.position == position {
			ratings = append(ratings, raise.from)
		}
	}
	return ratings
}

// Revoke dates a member's revocation, and reports whether it is new. One that is repeated may get an earlier date.
func (r *Roster) Revoke(position int, at unit.UTC, log *logbook.Book) (first bool) {
	m := &r.members[position]
	if m.Revoked != 0 {
		log.Redate(&m.Revoked, m.RevokedIndex, at, logbook.Subject{Position: position})
		return false
	}
	m.Revoked, m.RevokedIndex = at, log.Index
	return true
}

// Disown notes that a member was never the fleet's, and reports whether that is news.
func (r *Roster) Disown(position int, index uint64) (first bool) {
	if first = !r.Disowned(position); first {
		r.members[position].DisownedIndex = index
	}
	return first
}

// Backdate says that the members from a position on were first enrolled in a lost time. Unless it is zero, obeyed is
// when the fleet group heard so. If that does not lie in a lost time, the receipt was late, and the date is not known.
func (r *Roster) Backdate(position int, obeyed unit.UTC, log *logbook.Book) {
	for i := position; i < len(r.members); i++ {
		if m := &r.members[i]; log.Redone(m.Index, obeyed) {
			m.Enrolled = obeyed
		} else {
			m.Earliest = log.ForgottenSince()
		}
	}
}

// A comeback is the entry which showed that a member's enrolment repeats a forgotten one.
type comeback struct {
	position int
	index    uint64
}

// NoteFirstRequest looks at the first that the shard has had from a device. If it names a plan, and nothing has been
// forgotten since the device's enrolment, then that plan is from an earlier enrolment.
func (r *Roster) NoteFirstRequest(position int, q *checkin.Request, log *logbook.Book) {
	m := &r.members[position]
	if q.Version != 0 && log.AfterAllLosses(m.Index) && m.Earliest == (checkin.Moment{}) && !log.Redone(m.Index, m.Enrolled) {
		m.Earliest = log.ForgottenSince()
		r.comebacks = append(r.comebacks, comeback{position, log.Index})
	}
}

// A Cut says which members to give, and as of when.
type Cut struct {
	// Through leaves out whatever a later log entry did.
	Through uint64
	// Device, unless zero, leaves out every other device.
	Device checkin.DeviceID
	// RatedAt, unless zero, is a time on the trace. The ratings leave out the raises that surely came later, by the Clocks.
	RatedAt unit.UTC
	Clocks  timeline.Evidence
}

// AsOf returns copies of the members as they once were.
func (r *Roster) AsOf(q Cut, log *logbook.Book) (members []Member) {
	all := r.members
	all = all[:sort.Search(len(all), func(i int) bool { return all[i].Index > q.Through })]
	switch i, ok := r.Find(q.Device); {
	case q.Device == 0:
		members = slices.Grow(members, len(all))
		for position := range all {
			members = append(members, r.Member(position))
		}
		r.undoChanges(members, 0, &q, log)
	case ok && i < len(all):
		members = []Member{r.Member(i)}
		r.undoChanges(members, i, &q, log)
	}
	return members
}

// undoChanges makes copies of the members from a position on as they were after a cut's last log entry, and at its RatedAt.
func (r *Roster) undoChanges(members []Member, first int, q *Cut, log *logbook.Book) {
	r.markRemoved(members, first, q, log)
	var times *timeline.Map
	for _, raise := range slices.Backward(r.raises) {
		if times == nil {
			times = new(log.AsOf(q.Through)).Map(q.Clocks)
		}
		if i := raise.position - first; 0 <= i && i < len(members) && (raise.index > q.Through || q.RatedAt != 0 && log.SurelyAfter(raise.index, raise.at, q.RatedAt, times)) {
			members[i].Rating = raise.from
		}
	}
	log.UndoRedatings(q.Through, false, func(position int, date unit.UTC) {
		if i := position - first; 0 <= i && i < len(members) {
			members[i].Revoked = date
		}
	})
	for _, back := range r.comebacks {
		if i := back.position - first; 0 <= i && i < len(members) && back.index > q.Through {
			members[i].Earliest = checkin.Moment{}
		}
	}
}

// Correct drops a revocation that came after the log entry through, and puts the member's times
// on the trace. Where a time is uncertain, it errs towards a longer membership.
func (m *Member) Correct(times *timeline.Map, through uint64, lost []logbook.LostTime) {
	enrolled, revoked := m.Told(times.Timeline)
	m.Enrolled = times.Locate(enrolled).From
	m.EnrolledAhead = enrolled.Time - m.Enrolled
	if m.DisownedIndex > through {
		m.DisownedIndex = 0
	}
	if m.Revoked == 0 || m.RevokedIndex > through {
		m.Revoked = 0
		m.RevokedIndex = 0
		return
	}
	m.RevokedInGap = logbook.DatedInLostTime(lost, m.RevokedIndex, m.Revoked)
	m.Revoked = times.Locate(revoked).To
	m.RevokedAhead = revoked.Time - m.Revoked
}

// Told returns the timestamps of a member's earliest possible enrolment and of its revocation, if it has one.
func (m *Member) Told(t *timeline.Timeline) (enrolled, revoked checkin.Moment) {
	return cmp.Or(m.Earliest, checkin.Moment{Era: t.EraOf(m.Index), Time: m.Enrolled + m.EnrolledAhead}),
		checkin.Moment{Era: cmp.Or(m.revokedEra, t.EraOf(m.RevokedIndex)), Time: m.Revoked + m.RevokedAhead}
}

// Follow gives a member of an extract any revocation of the same device's in a later stay, which is in another extract.
// Its RevokedIndex then says only which of its own extract's lost times came before the revocation.
// Those are own. The later stay's extract has the other lost times, and the timeline.
func (m *Member) Follow(own []logbook.LostTime, later *Member, times *timeline.Timeline, lost []logbook.LostTime, sameLog bool) {
	if later.Revoked == 0 {
		return
	}
	_, revoked := later.Told(times)
	m.Revoked, m.RevokedAhead, m.revokedEra = later.Revoked, later.RevokedAhead, revoked.Era
	m.RevokedInGap = later.RevokedInGap
	m.DisownedIndex = cmp.Or(later.DisownedIndex, m.DisownedIndex)
	if m.RevokedIndex = later.RevokedIndex; sameLog {
		return
	}
	made := revoked.Time
	for _, g := range lost {
		if g.After < later.RevokedIndex { // one that a restore repeats has the time of the backup
			made = max(made, g.To.Time)
		}
	}
	m.RevokedIndex = m.Index
	for _, g := range own {
		if g.From.Time < made {
			m.RevokedIndex = g.After + 1
		}
	}
}
