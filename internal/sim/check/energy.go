package check

import (
	"fmt"
	"math"
	"time"

	"prearm/internal/sim/history"
)

// This file checks settled energy against the homes' physics (promise 10). A home's delivery in an
// event is its true power relative to its baseline, from the crossing to the end of each activation. The
// checks of promises 1 and 7 compare those two moments with the true frequency.

// drawnWithin is how near a report's points of power are to its readings. Its energy is divided by them.
const drawnWithin = 0.01

// crossed returns when the device first read the crossing. Its filter takes two more readings to believe it.
func (a *activation) crossed() time.Duration { return a.from - 2*readingInterval }

// joules returns what the home delivered in a span, and how far a sound device's
// figure may be from that. A device sees a step in power up to one reading late,
// later still if its host lags, and its clock may be out by a thousandth.
func (d *device) joules(s span) (delivered, uncertainty float64) {
	late := readingInterval + d.host.Lag
	var last, steps int32
	for _, m := range d.during(span{s.from - late, s.from}) {
		if m.delivered < last {
			steps += last - m.delivered // a fall just before the span may be seen inside it
		}
		last = m.delivered
	}
	last = 0
	for _, m := range d.during(s) {
		delivered += float64(m.delivered) * (min(m.to, s.to) - max(m.from, s.from)).Seconds()
		steps += max(m.delivered-last, last-m.delivered)
		last = m.delivered
	}
	steps += last
	return delivered, float64(steps)*late.Seconds() + delivered/clockError + 1
}

// checkEnergy judges one home's record in one event, and adds it to the event's sums.
func (d *device) checkEnergy(event int, row history.Row, held []*report) {
	promise, sums := &d.findings.Energy, &d.findings.statements[event]
	promise.Checked++
	var least, most, uncertainty, undated float64
	for _, r := range held {
		a := &d.activations[r.activation]
		likely, shortest, longest := d.given(r)
		whole, wholeUncertainty := d.joules(likely)
		recorded := whole
		if a.recorded < likely.to {
			recorded, _ = d.joules(span{likely.from, max(likely.from, a.recorded)})
		}
		if r.isPart() {
			low, _ := d.joules(shortest)
			high, _ := d.joules(longest)
			doubt := max(whole-low, high-whole)
			wholeUncertainty += doubt + drawnWithin*whole
			if max(r.from.to-r.from.from, r.to.to-r.to.from) > 2*d.scoreUncertainty {
				undated += doubt
			}
		}
		least += recorded
		most += whole
		uncertainty += wholeUncertainty
	}
	settled := row.Energy.Joules()
	if undated > 0 {
		shift := min(max(settled-most, -undated), undated)
		least, most, uncertainty = least+shift, most+shift, uncertainty-math.Abs(shift)
		promise.cannotJudge("an activation ran through several events, and nothing dates well when the next began in it")
	}
	if d.capped(event, row) {
		// The rest was delivered after the event.
		sums.CappedJ += max(most-settled, 0)
		least = min(least, settled)
		most = min(most, settled)
	}
	if settled < least-uncertainty || settled > most+uncertainty {
		d.breaks(promise, d.stated(d.books.Events[event]).from, "is settled for %.0f J, but delivered %.0f J, give or take %.0f", settled, most, uncertainty)
	}
	sums.SettledJ += settled
	sums.DeliveredJ += most
	if lost := most - max(settled, least); lost > 0 {
		sums.UnknownJ += lost
		promise.cannotJudge("a home lost power or its disk in mid-response, so nothing knows what it gave after its last checkpoint")
	}
}

// addUnsettled adds to each event the energy of the activations that no record holds.
func (d *device) addUnsettled() {
	for i := range d.activations {
		a, r := &d.activations[i], d.reportOf(i)
		event := d.eventOf(a)
		if event == noEvent || r != nil && r.placed {
			continue
		}
		delivered, _ := d.joules(span{a.crossed(), min(a.to, d.until)})
		sums := &d.findings.statements[event]
		sums.DeliveredJ += delivered
		if why := d.whyUnsettled(i); why != "" && delivered > 0 {
			sums.UnknownJ += delivered
			d.findings.Energy.cannotJudge(why)
		}
	}
}

// whyUnsettled returns the reason that no statement could hold an activation, or "" if one should have.
func (d *device) whyUnsettled(activation int) string {
	a, r := &d.activations[activation], d.reportOf(activation)
	switch {
	case r != nil && r.saved() && r.knowable, d.passedOver(activation):
		return ""
	case r != nil && r.saved() && r.merged > 0:
		return "a home's backlog was full, and a merged report is in no statement"
	case r != nil && r.saved():
		return "more than one event fits a report, or none, so its energy is in no statement"
	case r == nil && !d.onDisk(activation) && a.to < forever:
		return "a home lost power or its disk, and no report of its activation turned up"
	default:
		return "a report was not yet saved when the run ended, so its statement is not final"
	}
}

// checkStatementsEnergy judges each event's sum over its honest homes.
func (f *fleet) checkStatementsEnergy() []Statement {
	statements := f.findings.statements
	for i := range statements {
		s := &statements[i]
		from := f.stated(f.books.Events[i]).from
		s.AtS = round(from.Seconds())
		s.SettledJ, s.DeliveredJ, s.UnknownJ = round(s.SettledJ), round(s.DeliveredJ), round(s.UnknownJ)
		f.findings.Energy.Checked++
		if known := s.DeliveredJ - s.UnknownJ; math.Abs(s.SettledJ-known) > energyWithin*known+1 {
			f.findings.Energy.breaks(func() string {
				return fmt.Sprintf("the event at %s is settled for %.0f J, but its honest homes delivered %.0f J", seconds(from), s.SettledJ, known)
			})
		}
	}
	return statements
}

// eventOf returns the statement of the event in which an activation began. A device
// reads a crossing a little late, which may be after a brief dip is over.
func (w *world) eventOf(a *activation) int {
	for i, event := range w.books.Events {
		if w.stated(event).meets(span{a.from - actWithin/2, a.from + time.Nanosecond}) {
			return i
		}
	}
	return noEvent
}
