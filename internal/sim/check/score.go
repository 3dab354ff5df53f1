package check

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"prearm/internal/sim/history"
)

// This file judges the series of the fleet's power, from which an event's score
// and so its pay are worked out. A wrong series breaks promise 10, or promise 8
// if the fleet has liars.

// addScoreBounds adds the least and the most that the home's reports may show at
// each tick. Each home's dates are out by their own amount, so a bound is the sum
// of the homes' extremes, and not the extreme of their sum.
func (d *device) addScoreBounds() {
	delivered, settled := steps{{at: -forever}}, steps{{at: -forever}}
	for i := range d.moments {
		delivered = delivered.then(d.moments[i].from, d.moments[i].delivered)
	}
	for i := range d.activations {
		a, r := &d.activations[i], d.reportOf(i)
		if r == nil || !r.placed {
			continue
		}
		if !r.timed && (a.cutShort || !d.sawCalmBefore(a)) {
			d.addAnywhere(a, r)
			continue
		}
		if a.to > d.misreadsFrom {
			continue // it may run on through later events, whose records cannot hold it
		}
		for _, m := range d.during(span{a.from, a.recorded}) {
			settled = settled.then(max(m.from, a.from), m.delivered)
		}
		settled = settled.then(a.recorded, 0)
	}
	d.addExtreme(d.totals.scoredLeast, settled, d.scoreUncertainty, slices.Min)
	d.addExtreme(d.totals.scoredMost, delivered, d.scoreUncertainty, slices.Max)
}

// addAnywhere widens the upper bound for an undated report that covers only part of a dip. Nothing can
// say when in its event it began, so its power may show at any moment of the event.
func (d *device) addAnywhere(a *activation, r *report) {
	if r.event == noEvent {
		return
	}
	var peak int32
	for _, m := range d.during(a.span) {
		peak = max(peak, m.delivered)
	}
	event := d.stated(d.books.Events[r.event])
	d.totals.scoredMost.add(d.totals.tick(event.from), int64(peak))
	// A moment is judged at the next tick, so the event's last moments are judged at the tick of its end.
	d.totals.scoredMost.add(d.totals.tick(event.to)+1, -int64(peak))
	d.findings.Energy.cannotJudge("an undated report is of a part of a dip, so nothing knows when in its event it gave its power")
}

// steps are the changes of a home's power, in order.
type steps []shareChange

func (s steps) then(at time.Duration, watts int32) steps {
	if s[len(s)-1].watts == watts {
		return s
	}
	return append(s, shareChange{at, watts})
}

// addExtreme adds to total, at each tick, the minimum or maximum of the power within doubt of that tick.
func (d *device) addExtreme(total sum, power steps, uncertainty time.Duration, extreme func([]int32) int32) {
	var edges []time.Duration // at which a change enters or leaves the window
	watts := make([]int32, len(power))
	for i, change := range power {
		watts[i] = change.watts
		if i > 0 {
			edges = append(edges, change.at-uncertainty, change.at+uncertainty)
		}
	}
	slices.Sort(edges)
	after := func(t time.Duration) int {
		return sort.Search(len(power), func(i int) bool { return power[i].at > t })
	}
	var last int32
	for _, at := range edges {
		now := extreme(watts[after(at-uncertainty)-1 : after(at+uncertainty)])
		total.add(d.totals.tick(at), int64(now-last))
		last = now
	}
}

func (f *fleet) checkScores() {
	var liars float64
	for _, region := range f.findings.regions {
		liars += region.liars
	}
	promise := &f.findings.Energy
	if liars > 0 {
		promise = &f.findings.Contained
	}
	for _, event := range f.books.Events {
		promise.Checked++
		if fault := f.scoreFault(event, liars); fault != "" {
			promise.breaks(func() string { return fault })
		}
	}
}

// scoreFault checks an event's series against what the honest homes delivered around each moment, plus
// the liars' ratings. It returns what is wrong, or "".
func (f *fleet) scoreFault(event history.Event, liars float64) string {
	stated, series := f.stated(event), event.Response
	first := f.sinceZero(int64(series.From))
	end := first + time.Duration(len(series.Watts))*series.Step
	if first > stated.from || end < min(stated.to, f.Duration-actWithin) {
		return fmt.Sprintf("the event at %s is scored only from %s to %s", seconds(stated.from), seconds(first), seconds(end))
	}
	for i, watts := range series.Watts {
		at := first + time.Duration(i)*series.Step
		if !stated.has(at) || at+actWithin >= f.Duration {
			continue
		}
		tick := f.totals.tick(at)
		least := float64(f.totals.scoredLeast[tick]) * (1 - energyWithin)
		most := float64(f.totals.scoredMost[tick])*(1+energyWithin) + liars
		if float64(watts) < least || float64(watts) > most {
			return fmt.Sprintf("at %s the fleet is scored on %d W, but its honest homes and its liars' ratings allow %.0f to %.0f W",
				seconds(at), watts, least, most)
		}
	}
	return ""
}

// datingUncertainty returns how far in time a true series may lie from the homes' power.
// A home learns the time over the network. A wrong clock excuses nothing (promise 10).
func (w *world) datingUncertainty() time.Duration {
	lag := time.Duration(w.hostLag() * float64(time.Millisecond))
	return min(seriesWithin+w.RTT+lag, actWithin)
}
