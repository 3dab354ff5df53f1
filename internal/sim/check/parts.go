package check

import (
	"math"
	"slices"
	"time"

	"prearm/internal/sim/history"
)

// This file follows an activation that lasts through several events. Each must hold what was given from its own
// crossing until the next one's, and together they must hold what was reported (promise 10).

// A division says how much of a report is for the event that is being judged. The zero value is all of it.
type division struct {
	// rest says that the last event's record held the report, which may have run on into this one. owed says that it did.
	rest, owed bool
	// open says that it may run on into the next event, and ends that it did.
	open, ends bool
	// paid is the millijoules of it that earlier records hold.
	paid between
	// from, if rest, and to, if open, are when it may have been divided.
	from, to span
}

func (p *division) isPart() bool { return p.rest || p.open }

// border returns when a report may be divided between an event and the one before: at the crossing, as well as anything can date that.
func (d *device) border(r *report, event int) span {
	stated := d.stated(d.books.Events[event])
	at := stated.from
	if crossings := d.truth.trace.below(d.triggerHz); slices.ContainsFunc(crossings, stated.meets) {
		at = max(at, crossings[slices.IndexFunc(crossings, stated.meets)].from)
	}
	switch a := &d.activations[r.activation]; {
	case !r.timed && (d.mistakable(r) || a.cutShort || !d.sawCalmBefore(a)):
		return span{min(at, a.from), max(at, a.to)}
	case !r.timed:
		return span{at, at}.widened(lengthUncertainty)
	case d.meterFailedIn(stated):
		return span{stated.from, at}.widened(actWithin)
	}
	return span{at, at}.widened(d.scoreUncertainty)
}

func (d *device) meterFailedIn(event span) bool {
	return slices.ContainsFunc(d.faultSpans(func(f history.Fault) bool { return f.Do == "meter" }), event.meets)
}

// openParts marks those of an event's reports that may run on into the next.
func (d *device) openParts(event int, reports []*report) {
	if event+1 == len(d.books.Events) {
		return
	}
	this, next := d.stated(d.books.Events[event]), d.stated(d.books.Events[event+1])
	for _, r := range reports {
		a := &d.activations[r.activation]
		mistaken := d.mistakable(r) && a.to-a.from > next.from-this.to
		if !mistaken && a.to+lengthUncertainty <= next.from {
			continue
		}
		r.to = d.border(r, event+1)
		r.open = mistaken || a.to > r.to.from
		r.ends = r.open && r.knowable && a.recorded > r.to.to && d.runsInto(r, next)
	}
}

// runsInto reports whether a report's activation was still running when an event began, as the meter must allow for:
// a sound sensor need not have released since, or a timed response was not yet due to end.
func (d *device) runsInto(r *report, event span) bool {
	a := &d.activations[r.activation]
	unbroken := func(s span) bool { return s.has(a.from+actWithin) && s.to+actWithin > event.from }
	held := slices.ContainsFunc(d.turns, func(t turn) bool {
		return a.has(t.from) && t.isTimed() && t.responded < event.from && t.responded+t.mostSustain+t.timedSlack() > event.from
	})
	return a.from < event.from && a.to > event.from && (held || slices.ContainsFunc(d.latestReleases, unbroken))
}

// preferWhole orders the reports that a record may hold. A part fits many figures, so it comes after the saved reports that fit
// only their own, unless the record's status rules those out.
func (d *device) preferWhole(allowed []*report, row history.Row) {
	if !slices.ContainsFunc(allowed, func(r *report) bool { return r.isPart() }) {
		return
	}
	rank := func(r *report) int {
		unlike := row.Activations == 1 && !slices.Contains(d.outcomesOf(r, 0, true), row.Outcome)
		return 4*count(unlike) + 2*count(!r.saved()) + count(r.isPart())
	}
	slices.SortStableFunc(allowed, func(a, b *report) int { return rank(a) - rank(b) })
}

// bounds returns the least and the most that a record may hold of one form of a report.
func (r *report) bounds(f form) (least, most int64) {
	if !r.isPart() {
		return f.energy, f.energy
	}
	least, most = max(f.energy-int64(r.paid.most), 0), max(f.energy-int64(r.paid.least), 0)
	if r.open {
		least = 0
	}
	return least, most
}

// anyBounds is bounds, for whichever form may be settled.
func (r *report) anyBounds() between {
	all := between{least: math.Inf(1)}
	for _, f := range r.forms {
		if least, most := r.bounds(f); f.energy >= r.fullest {
			all = between{min(all.least, float64(least)), max(all.most, float64(most))}
		}
	}
	return all
}

// notePaid works out how much a record holds of each report that may run on. If that is not all, the report did.
func (d *device) notePaid(row history.Row, held []*report) {
	for _, r := range held {
		if !r.open {
			continue
		}
		own := between{float64(row.Energy), float64(row.Energy)}
		for _, other := range held {
			if others := other.anyBounds(); other != r {
				own.add(-others.most, -others.least)
			}
		}
		r.paid.add(max(own.least, 0), max(own.most, 0))
		r.ends = r.ends || !slices.ContainsFunc(r.forms, func(f form) bool { return f.energy >= r.fullest && float64(f.energy) <= r.paid.most })
	}
}

// handOn readies the reports for the next event. A capped record has not left its rest to that: nothing may have paid it.
func (d *device) handOn(held []*report, capped bool) {
	for i := range d.reports {
		r := &d.reports[i]
		if !r.open || !slices.Contains(held, r) {
			r.division = division{}
			continue
		}
		r.division = division{rest: true, owed: r.ends && r.knowable && !capped, paid: r.paid, from: r.to}
		if capped {
			r.paid.most = math.MaxInt64 / 2
		}
		// Each statement dates the report for itself, so the two need not divide it at the very same moment.
		doubt := 1000 * float64(d.life.Rating) * min(r.from.to-r.from.from, lengthUncertainty).Seconds() / 2
		r.paid.add(-doubt, doubt)
	}
}

// given returns the time for which the event's record holds a report: as it likely is, and at its shortest and longest.
func (d *device) given(r *report) (likely, shortest, longest span) {
	a := &d.activations[r.activation]
	whole := span{a.crossed(), a.to}
	likely, shortest, longest = whole, whole, whole
	within := func(t time.Duration) time.Duration { return min(max(t, whole.from), whole.to) }
	if r.rest {
		likely.from, shortest.from, longest.from = within((r.from.from+r.from.to)/2), within(r.from.to), within(r.from.from)
	}
	if r.open {
		shortest.to = max(within(r.to.from), shortest.from)
	}
	if r.ends {
		likely.to, longest.to = max(within((r.to.from+r.to.to)/2), likely.from), within(r.to.to)
	}
	return likely, shortest, longest
}
