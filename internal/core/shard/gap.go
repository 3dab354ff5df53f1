package shard

import (
	"slices"

	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A Gap is a time whose log entries a restore or a loss has taken. Those may have enrolled or revoked any
// device that is enrolled or revoked after the gap, so its membership in that time is unknown (promise 10).
type Gap struct {
	// After is the last entry before the gap, and From is its time. To is the next entry's, once there is one.
	After    uint64
	From, To checkin.Moment
}

func (g Gap) open() bool { return g.To == checkin.Moment{} }

// holds reports whether a time lies inside the gap, where no entry that the log still has was stamped. Its first
// millisecond is left out: a restore of format 1 gives that to the revocations whose dates it does not know.
func (g Gap) holds(t unit.UTC) bool { return g.From.Time+1 < t && t < g.To.Time }

// dateOf returns when an order takes effect: now, unless it first did so in a gap.
func (s *Shard) dateOf(o *Order) unit.UTC {
	if o.Obeyed == 0 || len(s.gaps) == 0 {
		return s.timeline.Now
	}
	if slices.ContainsFunc(s.gaps, func(g Gap) bool { return g.holds(o.Obeyed) }) {
		return o.Obeyed
	}
	if o.Repeats == (Place{}) { // the date is from a copy of the audit log, and the shard may never have had the order
		return s.timeline.Now
	}
	last := s.gaps[len(s.gaps)-1] // the receipt was late, or the two groups' clocks differed
	return min(max(o.Obeyed, last.From.Time+2), last.To.Time-1)
}

// datedInGap reports whether a change, in the given entry, has the date of a forgotten one that it repeats.
func datedInGap(gaps []Gap, index uint64, at unit.UTC) bool {
	return slices.ContainsFunc(gaps, func(g Gap) bool { return g.After < index && g.holds(at) })
}

func (s *Shard) gapFromNow() Gap { return Gap{After: s.index, From: s.moment()} }

func (s *Shard) beginGap(g Gap) {
	if !slices.ContainsFunc(s.gaps, Gap.open) {
		s.gaps = append(s.gaps, g)
	}
}

func (s *Shard) endGap() {
	if n := len(s.gaps); n > 0 && s.gaps[n-1].open() {
		s.gaps[n-1].To = s.moment()
	}
}

// A Past has the times that the fleet has forgotten, oldest first, in cluster time.
type Past []timeline.Range

// takePast gives a new shard the gaps that an older one has. It may take the place of a shard that was made in one
// of them, whose homes come back with their plans and reports (promises 3, 4 and 5).
func (s *Shard) takePast(past Past) {
	if len(s.roster.members) > 0 || s.forgottenSince().Time == past[0].From {
		s.missGap(past[len(past)-1])
		return
	}
	era, now := s.timeline.Era(), s.timeline.Now
	gaps := make([]Gap, len(past))
	for i, r := range past {
		gaps[i] = Gap{From: checkin.Moment{Era: era, Time: r.From}, To: checkin.Moment{Era: era, Time: r.To}}
	}
	s.gaps = append(gaps, s.gaps...)
	s.age = max(s.age, now.Sub(past[0].From))
	s.raiseVersionFloor()
	// A wrong wall clock can shorten this, but the older shards hold every share down by their own clocks.
	if left := s.assignment.LongestLease - max(now.Sub(past[len(past)-1].To), 0); s.assignment.Hold && left > 0 {
		s.forget(left)
	}
}

// missGap notes a time in which another cluster had the shard's homes, unless a gap already holds it.
func (s *Shard) missGap(r timeline.Range) {
	if era := s.timeline.Era(); !slices.ContainsFunc(s.gaps, func(g Gap) bool { return g.From.Time <= r.From && r.To <= g.To.Time }) {
		s.gaps = append(s.gaps, Gap{After: s.index, From: checkin.Moment{Era: era, Time: r.From}, To: checkin.Moment{Era: era, Time: r.To}})
	}
}

func appendRange(b []byte, r timeline.Range) []byte { return wire.Uint(wire.Uint(b, r.From), r.To) }

func readRange(r *wire.Reader) timeline.Range {
	return timeline.Range{From: unit.UTC(r.UpTo(uint64(unit.LastUTC))), To: unit.UTC(r.UpTo(uint64(unit.LastUTC)))}
}

// forgottenSince returns when the first gap began, or zero. Homes that it forgot may be enrolled again at any later time.
func (s *Shard) forgottenSince() checkin.Moment {
	if len(s.gaps) == 0 {
		return checkin.Moment{}
	}
	return s.gaps[0].From
}

// backdate says that the members from a position on were first enrolled in a gap.
func (s *Shard) backdate(position int) {
	for i := position; i < len(s.roster.members); i++ {
		s.roster.members[i].Earliest = s.forgottenSince()
	}
}

// A comeback is the entry which showed that a member's enrolment repeats a forgotten one.
type comeback struct {
	position int
	index    uint64
}

// noteFirstRequest looks at the first that the shard has had from a device. If it names a plan, and nothing has been
// forgotten since the device's enrolment, then that plan is from an earlier enrolment.
func (s *Shard) noteFirstRequest(position int, q *checkin.Request) {
	m, n := &s.roster.members[position], len(s.gaps)
	if q.Version != 0 && n > 0 && s.gaps[n-1].After < m.Index && m.Earliest == (checkin.Moment{}) {
		m.Earliest = s.forgottenSince()
		s.roster.comebacks = append(s.roster.comebacks, comeback{position, s.index})
	}
}

func appendComeback(b []byte, c comeback) []byte { return wire.Uint(wire.Uint(b, c.position), c.index) }

func (s *Shard) readComeback(r *wire.Reader) comeback {
	return comeback{readPosition(r, len(s.contacts)), r.Uint()}
}

// gapsBefore returns the gaps that had ended by a log entry.
func (s *Shard) gapsBefore(index uint64) []Gap {
	return slices.DeleteFunc(slices.Clone(s.gaps), func(g Gap) bool { return g.open() || g.After >= index })
}

func appendGap(b []byte, g Gap) []byte { return g.To.Append(g.From.Append(wire.Uint(b, g.After))) }

func readGap(r *wire.Reader) Gap {
	return Gap{After: r.Uint(), From: checkin.ReadMoment(r), To: checkin.ReadMoment(r)}
}

func (s *Shard) readGaps(r *wire.Reader) { s.gaps = wire.ReadList(r, readGap) }
