package device

import (
	"cmp"
	"slices"
	"time"

	"prearm/protocol/unit"
)

// maxGap is the longest that a gap stays open, and so that a report waits. No revert timer holds equipment for longer.
const maxGap = 10 * time.Second

// A gap is a time for which only a later reading can tell what was delivered: the equipment could not be read in a
// response, or a heater stays off after one. It has the activation's figures as they were when it began.
type gap struct {
	began           unit.Instant
	baseline        unit.Watts
	delivered       unit.Watts
	energy, assumed float64
	power           polyline
	// released is when the activation ended, if it did so in the gap.
	released unit.Instant
	// abandoned says that the response has ended in the gap, though the equipment may not know.
	abandoned bool
}

// bridgeGap takes news of the equipment, and what it delivered until then. A gap counts as no delivery, since no
// reading may ever end it. If one does, and shows the response still in force, the gap is counted again at the lesser
// of the readings on its two sides (promise 10).
func (d *Device) bridgeGap(now unit.Instant, e Equipment, delivered unit.Watts) {
	if !e.Unread || delivered > 0 || d.setpoint > 0 {
		d.activation.unmeasured.set(now, e.Unread)
	}
	switch g := d.activation.gap; {
	case !d.activated && g == nil, d.resumption.staysOff:
	case g != nil && e.Unread && e.MayStayHeld && !e.Idle && (!g.abandoned || d.setpoint == 0):
	case d.setpoint == 0 || e.Idle || e.Least == OffLimits || g != nil && g.abandoned:
		d.dropGap()
	case e.Unread && g == nil && d.obeysUnseen():
		// The command may be an earlier dip's.
		d.openGap(max(d.resumption.obeyedBy(), d.activation.crossed.Add(filterDelay)), d.credited(d.setpoint))
	case e.Unread && g == nil && delivered > 0:
		d.openGap(now, delivered)
	case !e.Unread && g != nil:
		d.payGap(now, e.Draw)
	}
}

// expireReading begins a gap once the next reading is overdue. A read that hangs takes far longer to fail.
func (d *Device) expireReading(now unit.Instant) {
	if d.config.ReadingLasts == 0 {
		return
	}
	r, e := &d.resumption, d.equipment
	expires := max(r.read, r.started).Add(d.config.ReadingLasts)
	if d.setpoint == 0 {
		expires = max(r.read, r.commanded, r.accepted).Add(d.config.ReadingLasts) // a read waits behind the hand-back
	}
	if e.Unread || now <= expires {
		return
	}
	expires = max(expires, r.commanded)
	delivered := d.delivered(expires)
	if comingBack := delivered > 0 && !r.inTransit && expires.Sub(r.commanded) < resumeTimeout; d.setpoint > 0 || comingBack {
		e.Unread, e.MayStayHeld = true, true
		d.bridgeGap(expires, e, delivered)
		d.stepToZero(expires)
		d.equipment = e
	}
}

// obeysUnseen reports whether the equipment has accepted a response's command, and no reading can be expected
// to have shown that yet. A gap then begins when the equipment must have obeyed.
func (d *Device) obeysUnseen() bool {
	r := &d.resumption
	return d.activation.toFull == 0 && r.actuation > 0 && !r.untaken && !r.inTransit && r.read < r.obeyedBy()
}

func (d *Device) openGap(began unit.Instant, delivered unit.Watts) {
	a := &d.activation
	a.gap = &gap{began: began, baseline: d.baseline, delivered: delivered, energy: a.energy, assumed: a.assumed, power: a.power}
	a.gap.power.points = slices.Clone(a.power.points)
	a.power.tentative = true
}

// payGap ends the gap with a reading that was taken under the response.
func (d *Device) payGap(now unit.Instant, draw unit.Watts) {
	a, g := &d.activation, d.activation.gap
	if least := min(g.delivered, g.baseline-draw); least > 0 {
		a.energy, a.assumed, a.power = g.energy, g.assumed, g.power
		ended := cmp.Or(g.released, now)
		began := min(g.began, ended)
		a.holdUntil(began)
		a.addPoint(began, least)
		a.assumedWatts = least // no meter saw any of it
		a.addPoint(ended, least)
		if g.abandoned && g.released == 0 {
			a.addPoint(now, 0)
		}
		d.amendReport()
	}
	d.dropGap()
}

// NoteStillHeld tells the device that a hand-back has not reached the equipment, which has just been read,
// with that draw and still under the response's command.
func (d *Device) NoteStillHeld(now unit.Instant, draw unit.Watts) {
	if g := d.activation.gap; g != nil && g.abandoned {
		d.payGap(now, draw)
		d.due = now
	}
}

// abandonGap is for a hand-back.
func (d *Device) abandonGap() {
	if g := d.activation.gap; g != nil && d.equipment.MayStayHeld {
		g.abandoned = true
	} else {
		d.dropGap()
	}
}

// expireGap gives up a gap that has outlasted its response, once no reading can show that going on.
func (d *Device) expireGap(now unit.Instant, accepted bool) {
	g := d.activation.gap
	if g != nil && (g.abandoned && (accepted || now.Sub(g.began) > maxGap) || d.resumption.staysOff && !d.affectsDraw(now)) {
		d.dropGap()
		d.due = now
	}
}

// holdReportForGap keeps back the report that has just been filed, if a reading may yet end its gap. Nothing else
// waits: the cluster hears at once that the equipment is not offered.
func (d *Device) holdReportForGap(now unit.Instant) {
	if g := d.activation.gap; g != nil {
		g.released = now
		d.disk.heldBack = true
	}
}

// amendReport gives a report that is held back the activation's new figures.
func (d *Device) amendReport() {
	if k := &d.disk; k.heldBack {
		filed, amended := &k.Reports[len(k.Reports)-1], d.activation.report(d.activation.gap.released)
		filed.Energy, filed.Power, filed.Notes.Assumed = amended.Energy, amended.Power, amended.Notes.Assumed
		filed.Notes.Other = amended.Notes.Other
		k.changes++
	}
}

// dropGap leaves the activation's figures as they stand.
func (d *Device) dropGap() {
	d.activation.gap, d.activation.power.tentative, d.disk.heldBack = nil, false, false
}
