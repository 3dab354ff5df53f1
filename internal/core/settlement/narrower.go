package settlement

import (
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

// A report's crossing, length and depth go by its home's own band. A home that has not taken
// a widening of the envelope has a lower one than the event, and so sees another shape (promise 10).

// lowerBands returns the bands under an event's that a home can still have.
func (m *Meter) lowerBands(e Event) (bands []plan.Band) {
	if !e.Band.Widened() {
		return nil
	}
	bands = append(bands, e.Band.Usual())
	for _, w := range m.Watches {
		if bands[0] < w.Band && w.Band < e.Band && !slices.Contains(bands, w.Band) {
			bands = append(bands, w.Band)
		}
	}
	return bands
}

// dipsInEachBand is [dipsOf], with each dip's Narrower. Those of all the lower bands are at most as many again.
func (m *Meter) dipsInEachBand(e Event, most int) []Dip {
	trace, bands := m.Trace.Around(e.Shown()), m.lowerBands(e)
	dips := dipsOf(e, trace, most)
	for _, e.Band = range bands {
		if start, end := trace.silences(e); e.Over && e.Nadir > e.Band.Trigger()+levelMargin && start == (Span{}) && end == (Span{}) {
			continue
		}
		for _, narrower := range dipsOf(e, trace, most/len(bands)) {
			i := len(dips) - 1
			for i > 0 && dips[i].Begins.From > narrower.Begins.From {
				i--
			}
			dips[i].Narrower = append(dips[i].Narrower, narrower)
		}
	}
	return dips
}

// seenBy returns the dip as a report's home saw it. If the report does not say which band that had, any that it fits will do.
func (d Dip) seenBy(r *checkin.Report) Dip {
	if !d.Widened {
		return d
	}
	fits := func(view Dip) bool {
		crossing := view.crossingByShape(r)
		return crossing.From <= crossing.To && (view.Widened && !r.Unwidened || !view.Widened && !r.Widened)
	}
	if fits(d) {
		return d
	}
	seen, found := d, false
	if r.Unwidened {
		seen = Dip{Event: d.Event, Stay: d.Stay, Begins: Span{endOfTime, 0}} // no crossing fits
	}
	for _, view := range d.Narrower {
		if !fits(view) {
			continue
		}
		if found {
			view.Begins, view.Ends = view.Begins.Hull(seen.Begins), view.Ends.Hull(seen.Ends)
		}
		seen, found = view, true
	}
	return seen
}
