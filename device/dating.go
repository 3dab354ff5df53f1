package device

import (
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// This file dates each report in cluster time, as closely as the device can (promise 10). A report is
// held back if a later reply could date it better.

// A waitingReport is a report whose date the next fix will improve.
type waitingReport struct {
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
	if c.best.known() {
		setDate(&report, c.best.extrapolate(a.crossed))
	} else {
		report.Dating.NotBefore = c.earliest(a.crossed)
	}
	gap := a.crossed.Sub(d.disk.lastCrossed)
	poorlyDated := c.stale(a.crossed) || c.best.Era != d.disk.lastEra
	if poorlyDated && d.disk.lastCrossed != never && gap <= checkin.MaxGap {
		report.Dating.Gap = gap.Truncate(time.Millisecond)
	}
	return report
}

func setDate(r *checkin.Report, crossing timeFix) {
	doubt := (crossing.doubt + checkin.DoubtStep - 1).Truncate(checkin.DoubtStep)
	r.Crossing = crossing.Time
	r.Dating = checkin.Dating{Era: crossing.Era, Doubt: doubt, Gap: r.Dating.Gap}
}

// noteFiled records the crossing of the report that has just been filed. The next report's Gap counts
// from it, and a later fix may date it better.
func (d *Device) noteFiled(now unit.Instant, number checkin.ReportNumber) {
	k, crossed := &d.disk, d.activation.crossed
	k.Passed = d.calendar.earliest(now)
	k.lastCrossed = crossed
	k.lastEra = d.calendar.best.Era
	if d.calendar.stale(crossed) {
		k.waiting = append(k.waiting, waitingReport{number, crossed})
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

// sendable returns the reports before the first that waits for a fix.
func (k *disk) sendable() []checkin.Report {
	for i := range k.Reports {
		if _, waits := k.crossed(k.Reports[i].Number); waits || unbounded(&k.Reports[i]) {
			return k.Reports[:i]
		}
	}
	return k.Reports
}

// learnTime takes the time in a reply, and reports whether any report has stopped waiting.
func (d *Device) learnTime(now unit.Instant, a *checkin.Reply) bool {
	k, c := &d.disk, &d.calendar
	known := c.best.known()
	good := c.learn(d.exchange.opened, now, checkin.Moment{Era: a.Era, Time: a.Time})
	if !c.best.known() {
		return false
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
			k.waiting = append(k.waiting, waitingReport{r.Number, crossed})
		}
		if waits && crossed != earlierBoot {
			before := timeFix{crossed, checkin.Moment{Era: r.Dating.Era, Time: r.Crossing}, r.Dating.Doubt}
			setDate(r, before.combine(c.best.extrapolate(crossed)))
		} else if waits {
			// The report is from an earlier boot, so its activation had ended before this boot began.
			r.Dating.NotAfter = c.best.extrapolate(c.booted).latest()
			r.Dating.NotAfter.Time = r.Dating.NotAfter.Time.Add(-max(r.Duration-plan.Drift(r.Duration), 0))
		}
	}
	if good {
		k.waiting = nil
	}
	// A running activation's checkpoint must get its date before the power can fail.
	if len(waiting) > 0 || d.activated && !known {
		k.changes++
	}
	return len(k.sendable()) > ready
}
