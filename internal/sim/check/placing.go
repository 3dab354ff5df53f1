package check

import (
	"slices"
	"time"

	"prearm/internal/sim/history"
)

// This file works out in which event each report truly happened, and whether the
// system could have known that (promise 10). It goes by the truth, and never by
// the date that a report claims.

// noEvent stands for the event of an activation that only noise or a faulty sensor caused.
const noEvent = -1

// sharpDate is the uncertainty up to which a date puts a report in its event, even at the very edge.
const sharpDate = 500 * time.Millisecond

// A placement says where a report belongs, and where it was found.
type placement struct {
	event int // the statement of the event in which it began, or noEvent
	// knowable says that no other event fits what the cluster could know of the report.
	knowable bool
	// between runs from the last reply that gave the device the time before the activation, to the
	// first one after it.
	between span
	timed   bool // the device heard the time in the same boot, and could count from it
	placed  bool // some record holds it
	// trueLength says that its length is its own dip's, so that only its depth could put it in another.
	trueLength bool
	// undatedIn is where the report may be mistaken to lie, by every reply and not only the clues. A reply that
	// is no clue permits unplaced, and never a wrong event. It is nil if some reply dates the report.
	undatedIn *span
}

// A dip is a time in which a sound device may begin an activation.
type dip struct {
	span
	event int
	// An activation that runs its whole course has a length between these.
	shortest, longest time.Duration
}

// findDips lists the dips in order. A storm gets one dip for each event that it overlaps,
// or one with no event.
func (w *world) findDips() {
	sure, crossings := w.trace.activations(w.triggerHz, -w.margin), w.trace.below(w.triggerHz+w.margin)
	for _, storm := range w.storms {
		whole := dip{span: storm, event: noEvent, longest: storm.to - storm.from}
		nadirHz, _ := w.trace.extremes(storm.from, storm.to)
		whole.longest += w.longestTimed(nadirHz - w.margin)
		if i := slices.IndexFunc(sure, storm.meets); i >= 0 {
			another := func(c span) bool { return c.meets(storm) && !c.meets(sure[i]) }
			once := i+1 == len(sure) || !sure[i+1].meets(storm)
			if once && !slices.ContainsFunc(crossings, another) {
				whole.shortest = sure[i].to - sure[i].from
			}
		}
		before := len(w.dipsInOrder)
		for i, event := range w.books.Events {
			if stated := w.stated(event); stated.meets(storm) {
				part := whole
				part.span = stated
				part.event = i
				w.dipsInOrder = append(w.dipsInOrder, part)
			}
		}
		if len(w.dipsInOrder) == before {
			w.dipsInOrder = append(w.dipsInOrder, whole)
		}
	}
}

// clues are all that the system could know of one activation.
type clues struct {
	*report
	began  span // it began within this
	length time.Duration
	whole  bool // neither a boot nor a loss of power made it shorter
	// shapeless says that it may have seen neither end of its dip, so that a stuck sensor could have sent the same.
	shapeless bool
}

// fit takes no notice of depth. A sensor that misreads one dip gives the very report that a sound one gives of another.
func (c *clues) fit(d *dip) bool {
	switch {
	case !c.began.meets(d.widened(actWithin)):
		return false
	case c.timed:
		return true
	}
	return c.length <= d.longest+lengthUncertainty && (!c.whole || c.length >= d.shortest-lengthUncertainty)
}

// showsLengthOf reports whether an activation had just the length of an event's dip.
func (c *clues) showsLengthOf(d dip) bool {
	return d.event == c.event && d.event != noEvent && c.whole && 0 < d.shortest && d.shortest <= c.length && c.length <= d.longest
}

// locate fills in each report's placement.
func (d *device) locate() {
	d.clues = d.clues[:0]
	for i := range d.activations {
		r, a := d.reportOf(i), &d.activations[i]
		if r == nil {
			continue
		}
		r.event = d.eventOf(a)
		c := d.gatherClues(r, a)
		r.trueLength = slices.ContainsFunc(d.dipsInOrder, c.showsLengthOf)
		// The length that a faulty sensor reads need fit no true dip.
		if r.saved() && !d.mistakable(r) && r.merged == 0 {
			d.clues = append(d.clues, c)
		}
	}
	earliest, latest := d.keepOrder(+1), d.keepOrder(-1)
	for i := range d.clues {
		c := &d.clues[i]
		own, others := false, false
		for j := earliest[i]; j <= latest[i]; j++ {
			if dip := &d.dipsInOrder[j]; c.fit(dip) {
				own = own || dip.event == c.event
				others = others || dip.event != c.event
			}
		}
		c.knowable = (own || c.timed) && !others && len(d.misleaders(c.report)) == 0
	}
	for i := range d.clues {
		if c := &d.clues[i]; c.knowable && c.shapeless && c.event != noEvent {
			c.knowable = d.datedWithin(i)
		}
	}
}

// datedWithin reports whether clues put a report inside its event. On each side that takes a time which
// the device heard, or else another report of that event, which has a shape.
func (d *device) datedWithin(i int) bool {
	c := &d.clues[i]
	event, date := d.stated(d.books.Events[c.event]), c.began
	if c.timed {
		uncertainty := (date.to - date.from) / 2
		if uncertainty <= sharpDate {
			return true
		}
		date = date.widened(uncertainty) // a date is both that far out, and that wide
	}
	vouches := func(step int) bool {
		j := i
		for 0 <= j && j < len(d.clues) && d.clues[j].shapeless {
			j += step
		}
		return 0 <= j && j < len(d.clues) && d.clues[j].knowable && d.clues[j].event == c.event
	}
	return (event.from <= date.from || vouches(-1)) && (date.to <= event.to || vouches(+1))
}

// misleaders returns the later activations, in the same boot as an undated report, that a faulty
// sensor caused. The cluster knows the intervals between all of these, but not which are false, so
// they can lead it to misplace the report.
func (d *device) misleaders(r *report) (later []*activation) {
	if r.timed || d.misreadsFrom == forever {
		return nil
	}
	for i := range d.reports {
		other := &d.reports[i]
		a := &d.activations[other.activation]
		if other.activation > r.activation && a.booted == d.activations[r.activation].booted && d.mistakable(other) {
			later = append(later, a)
		}
	}
	return later
}

// misledInto reports whether a faulty sensor could make the cluster place a sound report in another
// event: with the report moved there, each of its misleaders also lies in some event.
func (d *device) misledInto(r *report, event span) bool {
	misleaders, began := d.misleaders(r), d.activations[r.activation].from
	for _, a := range misleaders {
		moved := span{event.from + a.from - began, min(event.to, d.Duration) + a.from - began}
		if !slices.ContainsFunc(d.books.Events, func(e history.Event) bool { return d.stated(e).meets(moved) }) {
			return false
		}
	}
	return len(misleaders) > 0
}

// keepOrder returns, for each report, the first dip that it can belong to, given the reports before
// it. With a step of -1 it returns the last, given the reports after it.
func (d *device) keepOrder(step int) []int {
	dips, bounds := d.dipsInOrder, make([]int, len(d.clues))
	i, from := 0, 0
	if step < 0 {
		i = len(d.clues) - 1
		from = len(dips) - 1
	}
	var neighbour time.Duration // the length of the last report that was assigned to the dip at from
	for ; 0 <= i && i < len(d.clues); i += step {
		c := &d.clues[i]
		bounds[i] = from
		for j := from; 0 <= j && j < len(dips); j += step {
			crowded := j == from && !c.timed && c.length+neighbour > dips[j].longest+lengthUncertainty
			if !crowded && c.fit(&dips[j]) {
				bounds[i] = j
				from = j
				neighbour = c.length
				break
			}
		}
	}
	return bounds
}

func (d *device) gatherClues(r *report, a *activation) clues {
	c := clues{report: r, length: a.recorded - a.from, whole: a.recorded == a.to && d.sawCalmBefore(a)}
	c.shapeless = (a.cutShort || a.recorded < a.to) && !d.sawCalmBefore(a)
	if between, uncertainty := d.timesHeard(r, a, func(heardReply) bool { return true }); uncertainty == forever {
		r.undatedIn = &between
	}
	between, uncertainty := d.timesHeard(r, a, func(t heardReply) bool { return d.isClue(t, a.from) })
	r.between = between
	r.timed = uncertainty < forever
	c.began = between
	if c.timed {
		c.began = span{a.from, a.from}.widened(uncertainty + 1)
	}
	return c
}

// timesHeard returns between which of some replies an activation lies, and how well they date it. The
// uncertainty is forever if none of them does.
func (d *device) timesHeard(r *report, a *activation, counts func(heardReply) bool) (between span, uncertainty time.Duration) {
	between = span{-forever, forever}
	uncertainty = forever
	for _, t := range d.told {
		if t.refusal || !counts(t) {
			continue
		}
		remembered := t.at >= a.booted || !t.unsynced && !d.forgot(t.at+syncWithin)
		if t.at <= a.from && remembered {
			between.from = t.asked
		} else if t.at >= a.to && !d.lostBefore(t, r.said) {
			between.to = min(between.to, t.at)
		}
		// A time heard later dates the report only if it gets onto the disk, and stays there.
		kept := t.at <= a.from || t.at+syncWithin < a.powerLost && !d.forgot(t.at+syncWithin) && t.at <= r.said+actWithin
		if t.at >= a.booted && kept {
			uncertainty = min(uncertainty, t.at-t.asked+(t.at-a.from).Abs()/clockError)
		}
	}
	return between, uncertainty
}

// lostBefore reports whether a time that the device heard had gone, with its power or its disk, by a later moment.
func (d *device) lostBefore(t heardReply, moment time.Duration) bool {
	rolledBack := slices.ContainsFunc(d.rollbacks, func(r span) bool { return r.has(t.at+syncWithin) && r.to <= moment })
	return t.at < moment && (t.unsynced || rolledBack)
}

// sawCalmBefore reports whether a device had surely read over a second of calm, enough for a release,
// between its boot and an activation. If not, it may have joined a dip that was under way.
func (w *world) sawCalmBefore(a *activation) bool {
	const enough = releaseDwell + 2*readingInterval
	calmFrom := a.booted
	for _, stay := range w.unsettled {
		if min(stay.from, a.from)-calmFrom > enough {
			return true
		}
		calmFrom = max(calmFrom, stay.to)
		if calmFrom >= a.from {
			return false
		}
	}
	return a.from-calmFrom > enough
}
