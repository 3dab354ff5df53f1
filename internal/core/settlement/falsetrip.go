package settlement

import "slices"

// This file keeps a faulty sensor's trip from being paid as a part of a dip (promise 10).

// shapeless reports whether a report saw neither end of a dip. A stuck sensor can send the very same.
func (p *Placement) shapeless() bool { return p.Report.LateStart && p.Report.EarlyEnd }

// doubtful reports whether report i may be of no event that it fits.
func (p *Placer) doubtful(placements []Placement, i int) bool {
	return p.mayBeFalse(placements, i) || p.tooShallow(&placements[i])
}

// mayBeFalse reports whether report i is shapeless, and no clue puts it within the event that it fits. On each side that clue is
// its date, or else a report of that event with a shape. It is asked last, so that it can make a report unplaced but never place one.
func (p *Placer) mayBeFalse(placements []Placement, i int) bool {
	this := &placements[i]
	event := this.onlyEvent()
	if wellDated := !this.date.loose && this.date.told.Uncertainty <= dateMargin; wellDated || !this.shapeless() || event == 0 {
		return false
	}
	vouches := func(step int) bool {
		j := i
		for 0 <= j && j < len(placements) && placements[j].shapeless() {
			j += step
		}
		return 0 <= j && j < len(placements) && placements[j].line == this.line &&
			placements[j].onlyEvent() == event && !p.tooShallow(&placements[j])
	}
	return !slices.ContainsFunc(p.around.meeting(this.options[0].crossing.widened(edgeMargin)), func(d Dip) bool {
		stay := d.Stay.widened(edgeMargin)
		return d.Event == event && (stay.From <= this.date.From || vouches(-1)) && (this.date.To <= stay.To || vouches(+1))
	})
}

// tooShallow reports whether a report is of no sound sensor, since no part of its event is as shallow for as long,
// and its date leaves room for a false trip. It is asked last, so that it can make a report unplaced but never place one.
func (p *Placer) tooShallow(this *Placement) bool {
	r := &this.Report
	if blind := r.EarlyEnd && !r.PowerLost; !this.date.loose || len(this.options) == 0 || r.Depth == 0 || blind {
		return false
	}
	first, fitted := this.options[0], false
	for _, dip := range p.around.meeting(first.crossing.widened(timeMargin)) {
		if crossing := dip.crossingOf(r); dip.Event != first.event || crossing.From > crossing.To {
			continue
		}
		if !dip.seenBy(r).deeperThan(r) || this.date.within(dip.Stay) {
			return false
		}
		fitted = true
	}
	return fitted
}

// within reports whether the whole of a date is in an event's stay, give or take edgeMargin.
func (d date) within(stay Span) bool {
	stay = stay.widened(edgeMargin)
	return stay.Holds(d.From) && stay.Holds(d.To)
}

// restsOnLength reports whether the loose dates of a home's reports in an event meet another, in which it has none.
// A sensor that stuck in that one can send the very same.
func (p *Placer) restsOnLength(placements []Placement, e EventID) bool {
	dates := Span{endOfTime, 0}
	for i := range placements {
		if this := &placements[i]; this.Event == e && this.date.loose {
			dates = dates.Hull(this.date.Span)
		}
	}
	return slices.ContainsFunc(p.look(dates), func(d Dip) bool {
		return !slices.ContainsFunc(placements, func(other Placement) bool { return other.Event == d.Event })
	})
}
