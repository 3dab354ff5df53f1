package settlement

import (
	"cmp"
	"slices"

	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

// If the meter never read a node's clock, it cannot say whether a device that this clock enrolled or revoked was
// a member during an event (promise 4). But the homes dated the same event by that clock, so they can.

// A sighting is one home's word that the whole event lay within a span of an era's time.
type sighting struct {
	era checkin.Era
	Span
}

// sightings returns what a report that is placed in an event says of it, at most once for each era.
func (p *Placement) sightings(e Event) (seen []sighting) {
	r := &p.Report
	if r.Crossing == 0 || r.LateStart {
		return nil
	}
	crossing := p.options[0].crossing
	for _, o := range p.options {
		crossing = crossing.Hull(o.crossing)
	}
	for _, told := range append([]checkin.Date{r.Date()}, r.Dating.Others...) {
		if !slices.ContainsFunc(seen, func(s sighting) bool { return s.era == told.Era }) {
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
// the silent homes too: a few that lie could be most of those that have reports (promise 8).
func (c *census) agreed() (agreed []sighting) {
	for era, spans := range c.seen {
		if most := c.records / 2; len(spans) > most {
			slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(b.From, a.From) })
			from := spans[most].From
			slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.To, b.To) })
			agreed = append(agreed, sighting{era, Span{from, spans[most].To}})
		}
	}
	return agreed
}

// dropAbsent drops the records with no report whose devices were revoked before the event, or enrolled after it.
func (c *census) dropAbsent(records []Record, times *timeline.Map) []Record {
	agreed := c.agreed()
	return slices.DeleteFunc(records, func(r Record) bool {
		if len(r.Reports) > 0 {
			return false
		}
		enrolled, revoked := r.Told(times.Timeline)
		return slices.ContainsFunc(agreed, func(s sighting) bool {
			return times.Before(checkin.Moment{Era: s.era, Time: s.To}, enrolled) ||
				r.Revoked != 0 && times.Before(revoked, checkin.Moment{Era: s.era, Time: s.From})
		})
	})
}
