package device

import (
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// This file dates each report in cluster time, as closely as the device can (promise 10). A report is
// held back if a later reply could date it better.

// maxCrossings is how many of a boot's latest reports can be dated again.
const maxCrossings = 64

// A reportCrossing says when a report's activation began, by the device's own clock.
type reportCrossing struct {
	number  checkin.ReportNumber
	crossed unit.Instant
}

// earlierBoot stands in for the crossing of a report from an earlier boot, which this boot's clock cannot date.
const earlierBoot = never

// dated returns the running activation's report, as if it ended now.
func (d *Device) dated(now unit.Instant, number checkin.ReportNumber) checkin.Report {
	a, c := &d.activation, &d.calendar
	report := a.report(now)
	report.Nonce = d.nonce
	report.Number = number
	for _, fix := range c.earlier {
		if fix.reaches(a.crossed) {
			addDate(&report, c.dateCrossing(fix, a.crossed))
		}
	}
	if c.best.known() {
		addDate(&report, c.dateCrossing(c.best, a.crossed))
	} else {
		report.Dating.NotBefore = c.earliest(a.crossed)
	}
	report.Widened = d.band.Widened()
	report.Unwidened = !report.Widened && c.stale(a.crossed) // it takes a byte, and a good date needs no shape
	gap := a.crossed.Sub(d.disk.lastCrossed)
	poorlyDated := c.stale(a.crossed) || c.best.Era != d.disk.lastEra
	if poorlyDated && d.disk.lastCrossed != never && gap <= checkin.MaxGap {
		report.Dating.Gap = gap.Truncate(time.Millisecond)
	}
	return report
}

// addDate makes a fix of the crossing the report's date. The date that it had is combined
// with that if it is of the same era, and otherwise joins the other dates.
func addDate(r *checkin.Report, crossing timeFix) {
	others := r.Dating.Others
	switch old := r.Date(); {
	case r.Crossing == 0:
	case old.Era == crossing.Era:
		crossing = timeFix{crossing.at, old.Moment, old.Uncertainty}.combine(crossing)
	default:
		others = slices.Concat(others[max(len(others)+1-checkin.MaxOtherDates, 0):], []checkin.Date{old})
	}
	uncertainty := (crossing.uncertainty + checkin.UncertaintyStep - 1).Truncate(checkin.UncertaintyStep)
	r.Crossing = crossing.Time
	r.Dating = checkin.Dating{Era: crossing.Era, Uncertainty: uncertainty, Others: others, Gap: r.Dating.Gap}
}

// noteFiled records the crossing of the report that has just been filed. The next report's Gap counts
// from it, and a later fix may date it better.
func (d *Device) noteFiled(now unit.Instant, number checkin.ReportNumber) {
	k, crossed := &d.disk, d.activation.crossed
	k.Passed = d.calendar.earliest(now)
	k.lastCrossed = crossed
	k.lastEra = d.calendar.best.Era
	k.noteCrossing(number, crossed)
	if d.calendar.stale(crossed) {
		k.waiting = append(k.waiting, reportCrossing{number, crossed})
	}
}

// crossed returns when a report's activation began, if it waits for a fix.
func (k *disk) crossed(number checkin.ReportNumber) (unit.Instant, bool) {
	for _, w := range k.waiting {
		if w.number == number {
			return w.crossed, true
		}
	}
	return 0, false
}

// unbounded reports whether a report has neither a date nor an upper bound on it. A merged report
// needs neither, since the shard supplies its upper bound.
func unbounded(r *checkin.Report) bool {
	return r.Crossing == 0 && r.Dating.NotAfter.Time == 0 && r.Merged == 0
}

// sendable returns the reports before the first that waits for a fix, or is held back.
func (k *disk) sendable() []checkin.Report {
	for i := range k.Reports {
		if _, waits := k.crossed(k.Reports[i].Number); waits || unbounded(&k.Reports[i]) || k.heldBack && i == len(k.Reports)-1 {
			return k.Reports[:i]
		}
	}
	return k.Reports
}

// learnTime takes the time in a reply, and reports whether any report has a new date or has stopped waiting.
func (d *Device) learnTime(now unit.Instant, gateway int, a *checkin.Reply) bool {
	k, c := &d.disk, &d.calendar
	known := c.best.known()
	x := &d.exchange
	good := c.learn(x.opened, max(x.opened, x.sentTo[gateway%len(x.sentTo)]), now, checkin.Moment{Era: a.Era, Time: a.Time})
	if !c.best.known() {
		return false
	}
	if d.activated {
		c.keepCrossing(d.activation.crossed)
	}
	// This does not start a write: every renewal starts one anyway.
	k.Passed = c.earliest(now)
	ready := len(k.sendable())
	waiting := k.Reports[ready:]
	for i := range waiting {
		r := &waiting[i]
		crossed, waits := k.crossed(r.Number)
		if !waits && unbounded(r) {
			crossed = earlierBoot
			waits = true
			k.waiting = append(k.waiting, reportCrossing{r.Number, crossed})
		}
		if waits && crossed != earlierBoot {
			fix := c.best.extrapolate(crossed)
			if k.doubtDates && fix.contradicts(r) {
				r.Crossing = 0 // so that addDate keeps none of its dates
				r.Dating.Others = nil
			}
			addDate(r, fix)
		} else if waits {
			// The report is from an earlier boot, so its activation had ended before this boot began.
			r.Dating.NotAfter = c.best.extrapolate(c.booted).latest()
			r.Dating.NotAfter.Time = shift(r.Dating.NotAfter.Time, -max(r.Duration-plan.Drift(r.Duration), 0))
		}
	}
	if good {
		k.waiting, k.doubtDates = nil, false
	}
	// A running activation's checkpoint must get its date before the power can fail.
	if len(waiting) > 0 || d.activated && !known {
		k.changes++
	}
	datedAgain := d.dateInPresentEra()
	return datedAgain || len(k.sendable()) > ready
}

// doubtDates holds back each unsaved report of this boot until a true node has told the time (promise 10).
func (d *Device) doubtDates() {
	k := &d.disk
	for i := range k.Reports {
		r := &k.Reports[i]
		_, waits := k.crossed(r.Number)
		if crossed, known := d.crossingOf(r); known && !waits {
			k.waiting = append(k.waiting, reportCrossing{r.Number, crossed})
		}
	}
	k.doubtDates = true
}

// contradicts reports whether a fix of a report's crossing rules out any of its dates, in whatever era.
func (f timeFix) contradicts(r *checkin.Report) bool {
	ruledOut := func(date checkin.Date) bool { return f.Time.Sub(date.Time).Abs() > f.uncertainty+date.Uncertainty }
	return ruledOut(r.Date()) || slices.ContainsFunc(r.Dating.Others, ruledOut)
}

// dateInPresentEra adds a date to each unsaved report of this boot that has none in the era of the
// latest reply, and reports whether there was any.
func (d *Device) dateInPresentEra() (added bool) {
	k, best := &d.disk, d.calendar.best
	for i := range k.Reports {
		r := &k.Reports[i]
		if r.Crossing == 0 || r.Dating.Era == best.Era {
			continue
		}
		if crossed, known := d.crossingOf(r); known {
			addDate(r, best.extrapolate(crossed))
			added = true
		}
	}
	if added {
		k.changes++
	}
	return added
}

// canDateAgain reports whether there are reports, and a reply could give each another date.
func (d *Device) canDateAgain(reports []checkin.Report) bool {
	for i := range reports {
		if _, known := d.crossingOf(&reports[i]); !known {
			return false
		}
	}
	return len(reports) > 0
}

// noteCrossing remembers when a report's activation began, and forgets the oldest beyond maxCrossings.
func (k *disk) noteCrossing(number checkin.ReportNumber, crossed unit.Instant) {
	k.crossings = append(k.crossings[max(len(k.crossings)+1-maxCrossings, 0):], reportCrossing{number, crossed})
}

// crossingOf returns when a dated report's activation began, if that was in this boot and is remembered.
func (d *Device) crossingOf(r *checkin.Report) (unit.Instant, bool) {
	i := slices.IndexFunc(d.disk.crossings, func(c reportCrossing) bool { return c.number == r.Number })
	if i < 0 || r.Nonce != d.nonce || r.Crossing == 0 {
		return 0, false
	}
	return d.disk.crossings[i].crossed, true
}
