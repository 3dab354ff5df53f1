package check

import (
	"slices"
	"time"

	"prearm/internal/sim/history"
)

// This file judges a record's baseline, and what it says was assumed, was not measured, or came after the
// release (promise 10). Each is worked out from the home's physics. None of them excuses an error in its energy.

const (
	// longestWayBack is the longest that any fleet may hold equipment after a release.
	longestWayBack = 5 * time.Minute
	// restsWithin is how long after a hand-back a device may doubt that its equipment is at rest: 5 s for a draw to rise, and as long again in a pause.
	restsWithin = 10 * time.Second
	// sameBaseline is the part of a rating by which baselines may differ, and a report not say so.
	sameBaseline = 0.02
)

// checkNotes judges a record that holds the given reports.
func (d *device) checkNotes(event int, row history.Row, held []*report) {
	if len(held) == 0 || len(held) != row.Activations || !d.host.GivesNotes {
		return
	}
	breaks := func(format string, args ...any) {
		d.breaks(&d.findings.Energy, d.stated(d.books.Events[event]).from, format, args...)
	}
	n := row.Notes
	if !n.Given {
		breaks("gave notes, but its record has none")
		return
	}
	var want trueNotes
	for _, r := range held {
		d.addTrueNotes(&want, r)
	}
	if d.capped(event, row) {
		want.assumed.least = min(want.assumed.least, row.Energy.Joules())
	}
	if !want.anyBaseline && !slices.Contains(want.baselines, d.seenDraw(int32(row.Baseline))) {
		breaks("is settled against a baseline of %d W, but drew %d W just before it responded", row.Baseline, d.seenDraw(want.baselines[0]))
	}
	if got := n.Assumed.Joules(); !want.assumed.has(got) {
		breaks("its record says that %.0f J is assumed, but no meter could see %.0f to %.0f J", got, want.assumed.least, want.assumed.most)
	}
	if n.Unmeasured > 0 { // a simulated home answers every read
		breaks("its record says that %v was not measured, but no reading failed", n.Unmeasured)
	}
	if got := n.WayBack.Seconds(); !want.wayBack.has(got) {
		breaks("its record has a way back of %.1f s, but it was held for %.1f to %.1f s", got, want.wayBack.least, want.wayBack.most)
	} else if got := n.WayBackEnergy.Joules(); !want.wayBackEnergy.has(got) {
		breaks("its record has %.0f J on the way back, but it gave %.0f to %.0f J", got, want.wayBackEnergy.least, want.wayBackEnergy.most)
	}
	if n.Unsettled && !want.mayBeUnsettled {
		breaks("its record doubts its baseline, but it was at rest before every command")
	}
	if n.CutShort != want.cutShort && (want.cutShort || !want.mayBeCutShort) {
		breaks("its record says of being cut short: %v, which is not so", n.CutShort)
	}
}

// A between is the least and the most that a figure may be.
type between struct{ least, most float64 }

func (b between) has(x float64) bool { return b.least <= x && x <= b.most }

func (b *between) add(least, most float64) { b.least, b.most = b.least+least, b.most+most }

// trueNotes are what the physics says of some activations, in watts, seconds and joules.
type trueNotes struct {
	// baselines are those under which the home was commanded. anyBaseline says that in some activation it never was.
	baselines                       []int32
	anyBaseline                     bool
	assumed, wayBack, wayBackEnergy between

	mayBeUnsettled, cutShort, mayBeCutShort bool
}

func (d *device) addTrueNotes(t *trueNotes, r *report) {
	a := &d.activations[r.activation]
	var recorded, whole float64
	likely, shortest, longest := d.given(r)
	if r.isPart() && d.baselineChangedIn(a) {
		longest = a.span // the report does not say in which event it assumed how much
		t.assumed.add(-sameBaseline*float64(d.life.Rating)*(likely.to-likely.from).Seconds(), 0)
	}
	commanded, line := false, d.lineAsked()
	for _, m := range d.during(a.span) {
		// What a home would have drawn is assumed. What it exports besides is metered.
		assumed := func(onLine int64) float64 { return float64(min(m.delivered, max(m.baseline-int32(onLine), 0))) }
		least, most := line.extremes(span{m.from - actWithin, m.to})
		whole += assumed(least) * max(min(m.to, longest.to)-max(m.from, a.from, longest.from), 0).Seconds()
		recorded += assumed(most) * max(min(m.to, shortest.to, a.recorded)-max(m.from, a.from, shortest.from), 0).Seconds()
		if m.asked > 0 {
			commanded = commanded || m.from < a.recorded
			for _, resting := range append([]int32{m.baseline}, d.commandedBefore(m.from)...) {
				for _, onLine := range line.values(span{m.from - time.Nanosecond, m.from}) {
					t.baselines = append(t.baselines, resting-int32(onLine))
				}
			}
		}
	}
	_, uncertainty := d.joules(a.span)
	if r.isPart() {
		uncertainty += drawnWithin * whole
	}
	t.assumed.add(recorded-uncertainty, whole+uncertainty)
	t.anyBaseline = t.anyBaseline || !commanded
	t.mayBeUnsettled = t.mayBeUnsettled || d.calledAgainSoon(a.span)
	t.cutShort = t.cutShort || a.cutShort && !r.open
	// An old disk may send a checkpoint in place of the report, and a host that stalls leaves its devices without readings.
	t.mayBeCutShort = t.mayBeCutShort || a.cutShort || a.recorded < a.to || len(d.rollbacks) > 0 || d.host.Lag > actWithin
	d.addWayBack(t, r)
}

// baselineChangedIn reports whether a home delivered against more than one baseline in an activation.
func (d *device) baselineChangedIn(a *activation) bool {
	var baselines []int32
	for _, m := range d.during(a.span) {
		if m.delivered > 0 {
			baselines = append(baselines, m.baseline)
		}
	}
	return len(slices.Compact(baselines)) > 1
}

// calledAgainSoon reports whether any command that is in force in a span began soon after a hand-back.
func (d *device) calledAgainSoon(s span) bool {
	for i := 1; i < len(d.commands); i++ {
		c := d.commands[i]
		if inForce := c.meets(s) || s.has(c.from); inForce && c.from < d.commands[i-1].to+restsWithin+d.host.Lag {
			return true
		}
	}
	return false
}

// addWayBack adds the time from an activation's release until its equipment was handed back or the next began, and the energy in that.
func (d *device) addWayBack(t *trueNotes, r *report) {
	a := &d.activations[r.activation]
	if a.cutShort || r.ends && a.recorded > r.to.to && d.misreadsFrom == forever {
		return
	}
	late := 2*readingInterval + d.host.Lag
	ends, last := d.until, moment{}
	for _, m := range d.during(span{a.to, d.until}) {
		if m.asked == 0 || m.active {
			ends, last = m.from, m
			break
		}
	}
	power := between{least: float64(d.life.Rating)}
	for _, m := range d.during(span{a.to - late, a.to + time.Nanosecond}) {
		power = between{min(power.least, float64(m.delivered)), max(power.most, float64(m.delivered))}
		if !d.life.Switched {
			power.least = min(power.least, float64(m.asked)) // it may have yet to obey a fall
		}
		if m.active && m.carried.Watts > 0 && m.asked > m.follows.Watts {
			power.least = 0 // it steps down when the earlier response ends
		} else if m.active && m.carried.Watts > 0 && m.follows.Line {
			power.least = min(power.least, d.meanAsked(span{a.to, ends})) // so does a line that the dip took only part of the way
		}
	}
	lasted := ends - a.to
	least, most := lasted-late-lasted/clockError, lasted+late+lasted/clockError
	switch {
	case last.active && d.bothDated(r, last.activation):
		least, most = least-2*d.scoreUncertainty, most+2*d.scoreUncertainty
	case last.active:
		least, most = 0, longestWayBack
	case lasted > 0 && a.powerLost <= ends, (lasted > 0 || d.gaveUntil(a.to)) && (last.limits != 0 || last.able == 0):
		most = longestWayBack // nothing could know at the release that it would end early
	}
	if next := r.activation + 1; next < len(d.activations) {
		// A crossing that came just after the hand-back may be dated just before it.
		least = min(least, d.activations[next].from-a.to-late-2*d.scoreUncertainty)
	}
	if a.recorded < a.to || len(d.rollbacks) > 0 || !r.timed || d.nextIsUndated(r) || r.open {
		least = 0
	}
	t.wayBack.add(least.Seconds(), most.Seconds())
	t.wayBackEnergy.add((1-energyWithin)*power.least*least.Seconds(), (1+energyWithin)*power.most*most.Seconds())
}

// gaveUntil reports whether the home was able, free and asked to deliver right up to an instant. What stops it in that instant comes after its reading.
func (d *device) gaveUntil(instant time.Duration) bool {
	before := d.during(span{instant - time.Nanosecond, instant})
	return len(before) > 0 && before[0].asked > 0 && before[0].able > 0 && before[0].limits == 0
}

// meanAsked returns the mean of the commands in a span.
func (d *device) meanAsked(s span) (watts float64) {
	for _, m := range d.during(s) {
		watts += float64(m.asked) * float64(min(m.to, s.to)-max(m.from, s.from)) / float64(max(s.to-s.from, 1))
	}
	return watts
}

// bothDated reports whether the books must know how long after a report's activation the next began.
func (d *device) bothDated(r *report, next int) bool {
	other := d.reportOf(next)
	return r.timed && other != nil && other.saved() && other.timed && other.knowable && other.event != noEvent
}

// nextIsUndated reports whether the books may have to guess when the home's next activation began, and so end a way back too soon.
func (d *device) nextIsUndated(r *report) bool {
	for next := r.activation + 1; next < len(d.activations); next++ {
		if other := d.reportOf(next); other != nil {
			return !other.timed
		}
	}
	return false
}
