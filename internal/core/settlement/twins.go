package settlement

import (
	"slices"
	"time"

	"prearm/internal/core/extract"
	"prearm/protocol/checkin"
)

// A clock that is out by the time between two like dips puts the reports of one in the other, where they fit. But it moves all of a
// home's reports alike. So an event keeps its reports only if no other offset fits them better, taken with those around them (promise 10).

const (
	// The reports that are compared reach over twinEvents on each side, and at most twinReach, which is more than any time zone and a day.
	twinEvents = 6
	twinReach  = 26 * time.Hour
	// maxCompared bounds the work for one home.
	maxCompared = 128
)

// A Comparison finds the homes whose reports fit the trace better by another clock than the one that their event trusts.
type Comparison struct {
	*Tally
	// Span holds the times whose reports it needs.
	Span     Span
	doubters map[checkin.DeviceID]bool
	// heard counts the homes that have a whole, well-dated report in the event.
	heard int
	// reach is [Tally.Reach], which it joins only if the records depend on it.
	reach Span
}

// Compare returns a comparison, unless the live meter saw the event, or it has no reports.
func (t *Tally) Compare() *Comparison {
	r := t.revision
	if r.Basis == Measured || t.placed == 0 {
		return nil
	}
	span := r.Event.stay().widened(twinReach)
	events := slices.CompactFunc(slices.Clone(r.Around.meeting(span)), func(a, b Dip) bool { return a.Event == b.Event })
	own := slices.IndexFunc(events, func(d Dip) bool { return d.Event == r.Event.ID })
	if own >= twinEvents {
		span.From = events[own-twinEvents].Stay.From
	}
	if own+twinEvents < len(events) {
		span.To = events[own+twinEvents].Stay.To
	}
	return &Comparison{Tally: t, Span: span, reach: span.widened(span.length() + nearby), doubters: map[checkin.DeviceID]bool{}}
}

// Add compares some homes' reports. It must be given all of a home's at once.
func (c *Comparison) Add(x *extract.Extract) {
	placer := NewPlacer(c.revision.Around, x)
	for home, reports := range ByDevice(x) {
		clues := slices.DeleteFunc(placer.Place(reports), func(p Placement) bool {
			return p.date.loose || !whole(&p.Report) || !c.Span.meets(p.date.Span) || p.Event != 0 && p.options[0].live
		})
		own := slices.IndexFunc(clues, func(p Placement) bool { return p.Event == c.revision.Event.ID })
		if own < 0 {
			continue
		}
		c.heard++
		if c.fitBetterElsewhere(clues[max(own-maxCompared/2, 0):min(own+maxCompared/2, len(clues))]) {
			c.doubters[home] = true
		}
	}
	c.reach = c.reach.Hull(placer.Reach)
}

// fitBetterElsewhere tries each offset that would make one of a home's reports the event's.
func (c *Comparison) fitBetterElsewhere(clues []Placement) bool {
	if !slices.ContainsFunc(clues, func(p Placement) bool { return p.Event != c.revision.Event.ID }) {
		return false // no other offset is tried
	}
	trusted := c.agreement(clues, 0)
	if trusted == len(clues) {
		return false
	}
	other := trusted
	for i := range clues {
		this := &clues[i]
		dip := slices.IndexFunc(c.dips, func(d Dip) bool { return fitsAny(&this.Report, []Dip{d}) })
		if dip < 0 {
			continue
		}
		crossing := c.dips[dip].crossingOf(&this.Report)
		agreement := c.agreement(clues, ((crossing.From + crossing.To) / 2).Sub(this.date.best))
		if this.Event == c.revision.Event.ID {
			trusted = max(trusted, agreement)
		} else {
			other = max(other, agreement)
		}
	}
	return other > trusted
}

// agreement counts the reports that fit an imported dip once they are moved, less those that the event's own stretch of the trace then denies.
func (c *Comparison) agreement(clues []Placement, by time.Duration) (n int) {
	around := &c.revision.Around
	for i := range clues {
		r, when := &clues[i].Report, clues[i].date.shifted(by).widened(sharpShape)
		fits := slices.ContainsFunc(around.meeting(when), func(d Dip) bool {
			crossing := d.crossingOf(r).overlap(when)
			return !d.Live && crossing.From <= crossing.To
		})
		between := when.Hull(c.revision.Event.stay()).widened(-time.Millisecond)
		recorded := between.From > max(around.First, around.Horizon.From) && between.To < around.Horizon.To && !anyMeets(around.Holes, between)
		if fits {
			n++
		} else if recorded && !anyMeets(around.Silences, when) && r.Depth > depthMargin {
			n--
		}
	}
	return n
}

// Finish reports whether most of the homes that were heard doubt the clock. The tally then makes their records unplaced.
// So it does the others', if the doubters are most of the shard: a few that lie could be most of those that have reports (promise 8).
func (c *Comparison) Finish() bool {
	if 2*len(c.doubters) <= c.heard {
		return false
	}
	c.misdated, c.allMisdated = c.doubters, 2*(len(c.doubters)-1) > c.present+len(c.missing)
	c.Reach = c.Reach.Hull(c.reach)
	return true
}

func (t *Tally) isMisdated(r *Record) bool {
	return (len(r.Reports) > 0 || r.inherits) && (t.allMisdated || t.misdated[r.ID])
}
