package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"prearm/internal/sim/history"
)

// This file judges promise 4: saved means three disks, and a statement has one
// record for each device. Promise 6 is these same checks, after faults.

func (d *device) checkSaved() {
	for number := uint64(1); number <= d.saved; number++ {
		d.findings.Saved.Checked++
		holders := 0
		for _, disk := range d.disks {
			_, held := slices.BinarySearchFunc(disk, history.ReportID{Device: d.life.ID, Number: number}, compareReports)
			holders += count(held)
		}
		if holders < diskCount {
			d.breaks(&d.findings.Saved, d.until, "was told that report %d is saved, but %d disks hold it", number, holders)
		}
	}
}

func (w *world) stated(e history.Event) span {
	since := func(ms int64) time.Duration { return time.Duration(ms)*time.Millisecond - time.Duration(w.Zero) }
	if e.End == 0 {
		return span{since(int64(e.Start)), forever}
	}
	return span{since(int64(e.Start)), since(int64(e.End))}
}

func (d *device) checkSettlement() {
	promise := &d.findings.Settlement
	folded, energy := 0, int64(0)
	for _, event := range d.books.Events {
		promise.Checked++
		first, _ := slices.BinarySearchFunc(event.Rows, d.life.ID, func(r history.Row, id uint64) int { return cmp.Compare(r.Device, id) })
		n := 0
		for first+n < len(event.Rows) && event.Rows[first+n].Device == d.life.ID {
			n++
		}
		d.findings.rows += n
		if n != 1 {
			d.breaks(promise, d.stated(event).from, "has %d records in the event's statement", n)
			return
		}
		row := event.Rows[first]
		if !d.checkRow(d.stated(event), row) {
			return
		}
		folded, energy = folded+row.Activations, energy+int64(row.Energy)
	}
	// Every saved report is folded into one record, or is listed as fitting no
	// event. One that was sent but not confirmed may be, too.
	least, most, sent := 0, 0, int64(0)
	for _, r := range d.reports {
		if _, listed := slices.BinarySearchFunc(d.books.Unmatched, history.ReportID{Device: d.life.ID, Number: r.number}, compareReports); !listed {
			least, most, sent = least+count(r.number <= d.saved), most+1, sent+r.energy
		}
	}
	if folded < least || folded > most {
		d.breaks(promise, d.until, "has %d activations in statements, from %d reports sent and %d saved", folded, most, least)
	} else if folded == most && energy != sent {
		d.breaks(promise, d.until, "is settled for %d J, but reported %d J", energy, sent)
	}
}

// checkRow holds a record to the saved reports of the activations that truly began in its event.
func (d *device) checkRow(event span, row history.Row) bool {
	if (row.Outcome == history.Missing) != (row.Activations == 0) {
		d.breaks(&d.findings.Settlement, event.from, "is recorded as %v, with %d activations", row.Outcome, row.Activations)
		return false
	}
	if d.clocksOutvoted() {
		return true
	}
	own := 0
	for _, a := range d.activations {
		r := d.report(a.report)
		if !event.has(a.from) || r == nil || r.number > d.saved || !r.dated {
			continue
		}
		if own++; own > row.Activations {
			d.breaks(&d.findings.Settlement, a.from, "its saved report %d is not in its event's record, which says %v", r.number, row.Outcome)
			return false
		}
		if want, sure := outcome(a, r); sure && row.Activations == 1 && row.Outcome != want {
			d.breaks(&d.findings.Settlement, a.from, "is recorded as %v, but its report %d shows %v", row.Outcome, r.number, want)
			return false
		}
	}
	return true
}

// outcome returns what a record of this activation alone must say. A share
// that delivered nothing may be recorded either way.
func outcome(a activation, r *report) (_ history.Outcome, sure bool) {
	switch {
	case r.version == 0:
		return history.Fallback, true
	case a.curve.Watts == 0:
		return history.NoShare, r.energy == 0
	default:
		return history.Delivered, r.energy > 0
	}
}

// clocksOutvoted reports whether enough wall clocks jumped to move cluster
// time, in which case a report may be dated outside its event.
func (w *world) clocksOutvoted() bool {
	var jumped []int
	for _, f := range w.Faults {
		if f.Do == "clock" {
			jumped = append(jumped, f.Nodes...)
		}
	}
	return slices.ContainsFunc(jumped, func(node int) bool { return node != jumped[0] })
}

// checkEvents holds the statements' events to those of the true frequency.
func (f *fleet) checkEvents() {
	promise := &f.findings.Settlement
	// The meter reads whole millihertz, twenty times a second. So a dip that
	// grazes the trigger may go either way, as may two that are just 5 s apart.
	const grazing, sampling = 0.002, 100 * time.Millisecond
	// A glitch that it can read only twice is no event. One that it must read three times is.
	const twice, thrice = 100 * time.Millisecond, 150 * time.Millisecond
	for _, event := range f.trace.without(thrice-1).events(triggerHz-grazing, eventGap-sampling) {
		if event.to+eventGap > f.Duration {
			continue
		}
		promise.Checked++
		n := 0
		for _, stated := range f.books.Events {
			n += count(f.stated(stated).meets(event))
		}
		if n != 1 {
			promise.breaks(func() string { return fmt.Sprintf("the event at %s has %d statements", seconds(event.from), n) })
		}
	}
	rows, possible := 0, f.trace.without(twice).events(triggerHz+grazing, eventGap+sampling)
	for _, stated := range f.books.Events {
		rows += len(stated.Rows)
		s, n := f.stated(stated), 0
		for _, event := range possible {
			n += count(event.meets(s))
		}
		if n != 1 {
			promise.breaks(func() string { return fmt.Sprintf("the statement for %s covers %d events", seconds(s.from), n) })
		}
	}
	if rows > f.findings.rows && promise.Broken == 0 {
		promise.breaks(func() string { return fmt.Sprintf("%d records are of devices that do not exist", rows-f.findings.rows) })
	}
}
