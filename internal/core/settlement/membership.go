package settlement

import (
	"cmp"
	"slices"

	"prearm/internal/core/logbook"
	"prearm/internal/core/roster"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// If the meter never read a node's clock, it cannot say whether a device that this clock enrolled or revoked was
// a member during an event (promise 4). But the homes dated the same event by that clock, so they can.

// A sighting is one home's word that the whole event lay within a span of an era's time.
type sighting struct {
	era checkin.Era
	Span
}

// appendSightings appends what a report that is placed in an event says of it, at most once for each era.
func (p *Placement) appendSightings(seen []sighting, e Event) []sighting {
	r, own := &p.Report, len(seen)
	if r.Crossing == 0 || r.LateStart {
		return seen
	}
	crossing := p.options[0].crossing
	for _, o := range p.options {
		crossing = crossing.Hull(o.crossing)
	}
	for _, told := range append([]checkin.Date{r.Date()}, r.Dating.Others...) {
		if !slices.ContainsFunc(seen[own:], func(s sighting) bool { return s.era == told.Era }) {
			stay := Span{told.Time + e.Start - crossing.To, told.Time + e.End - crossing.From}
			seen = append(seen, sighting{told.Era, stay.widened(2*told.Uncertainty + 2*plan.Drift(e.stay().length()) + dateMargin)})
		}
	}
	return seen
}

// A census collects a shard's sightings of one event.
type census struct {
	records int
	seen    map[checkin.Era][]Span
	result  []sighting
}

func (c *census) add(f *Folded) {
	if c.seen == nil {
		c.seen = make(map[checkin.Era][]Span)
	}
	c.records += len(f.Records)
	for _, s := range f.sightings {
		c.seen[s.era] = append(c.seen[s.era], s.Span)
	}
}

// agreed returns, for each era, the span outside which most of the homes say that the event was not. It counts
// the silent homes too: a few that lie could be most of those that have reports (promise 8). Nothing may be added afterwards.
func (c *census) agreed() []sighting {
	for era, spans := range c.seen {
		if most := c.records / 2; len(spans) > most {
			slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(b.From, a.From) })
			from := spans[most].From
			slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.To, b.To) })
			c.result = append(c.result, sighting{era, Span{from, spans[most].To}})
		}
	}
	c.seen = nil
	return c.result
}

// judgeMembership drops the records with no report whose devices were revoked before the event, or enrolled after it.
// It marks those of which neither the meter nor the homes can say that, or the opposite.
func (f *Folded) judgeMembership(e Event, agreed []sighting) {
	kept := f.Records[:0]
	for _, r := range f.Records {
		if len(r.Reports) == 0 {
			member, absent := membership(r.Member, e, f.times, agreed)
			if absent && !r.forgotten {
				continue
			}
			r.perhapsAbsent = r.forgotten || !member
		}
		kept = append(kept, r)
	}
	f.Records = kept
}

// membership reports whether a device is known to have been a member during an event, or known not to have been.
func membership(m *roster.Member, e Event, times *timeline.Map, agreed []sighting) (member, absent bool) {
	enrolled, revoked := m.Told(times.Timeline)
	stay := e.stay().widened(timeline.Sharp)
	came, stayed := times.Locate(enrolled).To <= stay.To, m.Revoked == 0 || times.Locate(revoked).From >= stay.From
	for _, s := range agreed {
		from, to := checkin.Moment{Era: s.era, Time: s.From}, checkin.Moment{Era: s.era, Time: s.To}
		if times.Before(to, enrolled) || m.Revoked != 0 && times.Before(revoked, from) {
			return false, true
		}
		came, stayed = came || times.Before(enrolled, to), stayed || times.Before(from, revoked)
	}
	return came && stayed, false
}

// eventGaps are a shard's gaps that may have ended after an event began, and those of them that may meet it.
type eventGaps struct {
	later, meeting []logbook.LostTime
	end            unit.UTC // of the event
}

func gapsAround(e Event, gaps []logbook.LostTime, times *timeline.Map) (around eventGaps) {
	for _, g := range gaps {
		if times.Locate(g.To).To < e.Start {
			continue
		}
		around.later = append(around.later, g)
		if times.Locate(g.From).From <= e.End {
			around.meeting = append(around.meeting, g)
		}
	}
	around.end = e.End
	return around
}

// hide reports whether a device's enrolment or revocation may repeat a forgotten one, from either side of the event.
func (a eventGaps) hide(m *roster.Member) bool {
	enrolledAfter := func(g logbook.LostTime) bool {
		dated := m.Earliest == checkin.Moment{} && logbook.DatedInLostTime([]logbook.LostTime{g}, m.Index, m.Enrolled+m.EnrolledAhead)
		return m.Index > g.After && !dated
	}
	// One that came with a credential was first enrolled in some gap, which may be one after the event.
	heldSinceBefore := m.Earliest != checkin.Moment{} && m.Enrolled <= a.end
	return a.hideRevocation(m) || slices.ContainsFunc(a.meeting, enrolledAfter) || heldSinceBefore && slices.ContainsFunc(a.later, enrolledAfter)
}

// hideRevocation reports whether a device was revoked after a gap that may meet the event, with no date from within that.
func (a eventGaps) hideRevocation(m *roster.Member) bool {
	return !m.RevokedInGap && slices.ContainsFunc(a.meeting, func(g logbook.LostTime) bool { return m.RevokedIndex > g.After })
}
