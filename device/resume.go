package device

import (
	"slices"
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A resumption detects when equipment that was handed back is again drawing what the home wants. From
// then on, a draw below the baseline is the home's own choice and does not count as delivered.
//
// A change in the draw is not proof of that. On the droop line several commands may still be in
// flight, and the equipment obeys those first.
type resumption struct {
	commands  [8]int32     // the last setpoints in watts, newest first
	commanded unit.Instant // when the newest was given
	// lag is how long the equipment took to obey the first command of a response.
	// While timing is set, that command was given at started and is still on its way.
	lag     time.Duration
	started unit.Instant
	timing  bool
	done    bool
	// read is when the equipment was last read. shown says that done was set by a change in the draw,
	// and not by a timeout.
	read  unit.Instant
	shown bool
}

// command records a new setpoint. atRest says that the equipment was under no command until now.
func (r *resumption) command(now unit.Instant, w unit.Watts, atRest bool) {
	copy(r.commands[1:], r.commands[:])
	r.commands[0] = int32(w)
	r.commanded = now
	r.done = false
	r.shown = false
	if atRest {
		r.started = now
		r.timing = true
	}
}

// drawChanged records a new draw, given as the watts by which it is under the baseline. After a
// hand-back, a draw that matches no recent setpoint to within 1% shows that the equipment has resumed.
func (r *resumption) drawChanged(now unit.Instant, under unit.Watts) {
	if r.timing {
		r.lag = now.Sub(r.started)
		r.timing = false
	}
	obeyed := slices.IndexFunc(r.commands[:], func(command int32) bool {
		w := unit.Watts(command)
		return w > 0 && max(under-w, w-under) <= w.Percent(1)
	})
	switch {
	case obeyed >= 0:
		clear(r.commands[obeyed+1:]) // equipment never goes back to an older command
	case r.handedBack():
		r.done = true
		r.shown = true
	}
}

// readSince reports whether the equipment has been read since it resumed. If done was set by a
// timeout, the last reading may still be from during the response.
func (r *resumption) readSince() bool {
	return r.shown || r.done && r.hadTimeToObey(r.read)
}

// overdue reports whether a battery must have obeyed the hand-back by now, given that it obeys every
// command after the same lag. Its draw may not show it, if the home's own demand has fallen by the
// amount of a recent setpoint.
func (r *resumption) overdue(now unit.Instant) bool {
	return r.handedBack() && !r.done && !r.timing && r.hadTimeToObey(now)
}

// hadTimeToObey reports whether the newest command is older than the equipment's lag, plus 25 ms for
// the error in timing that.
func (r *resumption) hadTimeToObey(at unit.Instant) bool {
	return at.Sub(r.commanded) > r.lag+SamplePeriod/2
}

// awaitBattery ends a battery's delivery, in a step, once its hand-back is overdue.
func (d *Device) awaitBattery(now unit.Instant) {
	battery := d.response.curve.Shape == plan.Line || d.equipment.Draw < 0 // nothing else follows a line, or exports
	if !battery || !d.resumption.overdue(now) {
		return
	}
	if delivered := d.delivered(now); d.activated && delivered > 0 {
		d.activation.addPoint(now, delivered)
		d.activation.addPoint(now, 0)
	}
	d.resumption.done = true
	d.due = now // it wants a reading
}

// maxBaselineWait is how long after a crossing a response may wait for a reading of its baseline.
const maxBaselineWait = 300 * time.Millisecond

// WantsReading reports whether the shell should read the equipment at once. That is so when an
// activation is running, and a battery should have resumed from an earlier response but its draw has
// not changed. The last reading could then be the old response or the home's new demand, and only a
// new reading gives the baseline (promise 10).
func (d *Device) WantsReading() bool {
	r := &d.resumption
	wasCommanded := r.commands[1] > 0
	return d.activated && wasCommanded && r.done && !r.readSince()
}

// awaitsBaseline reports whether a response that is due must wait for the reading that WantsReading asks for.
func (d *Device) awaitsBaseline(now unit.Instant) bool {
	return d.WantsReading() && d.activation.age(now) < maxBaselineWait
}

func (r *resumption) handedBack() bool { return r.commands[0] == 0 }
