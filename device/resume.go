package device

import (
	"slices"
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A resumption tells when equipment that was handed back draws what the home
// wants again. Whatever it then lacks of the baseline is the home's own doing.
//
// A change in the draw does not show that by itself. On the droop line several
// commands may still be on their way, and the equipment obeys them first.
type resumption struct {
	commands  [8]int32     // the last setpoints in watts, newest first
	commanded unit.Instant // when the newest was given
	// lag is how long the equipment took to obey the first command of a response.
	// While timing is set, that command was given at started and is still on its way.
	lag     time.Duration
	started unit.Instant
	timing  bool
	done    bool
	// read is when the equipment was last read. Shown says that a change in its draw showed it done.
	read  unit.Instant
	shown bool
}

// command takes a new setpoint. AtRest says that the equipment was the home's until now.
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

// drawChanged takes by how much the new draw is under the baseline.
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

// readSince reports whether the equipment has been read since it resumed. A
// hand-back can be overdue before that, while the last draw is still the response's.
func (r *resumption) readSince() bool {
	return r.shown || r.done && r.hadTimeToObey(r.read)
}

// overdue reports whether a battery, which obeys every command after the same
// lag, must have obeyed the hand-back by now. Its draw may not show that, if the
// home's own wants have fallen by just as much as some command.
func (r *resumption) overdue(now unit.Instant) bool {
	return r.handedBack() && !r.done && !r.timing && r.hadTimeToObey(now)
}

// hadTimeToObey reports whether the newest command is older than the lag, which is timed only roughly.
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

// WantsReading reports whether the shell should read the equipment at once. A battery
// has resumed with no change in its draw, so the last reading may be the response's own
// or what the home now wants. Only a new one tells which is the baseline (promise 10).
func (d *Device) WantsReading() bool {
	r := &d.resumption
	wasCommanded := r.commands[1] > 0
	return d.activated && wasCommanded && r.done && !r.readSince()
}

// awaitsBaseline reports whether a response that is due must wait for that reading.
func (d *Device) awaitsBaseline(now unit.Instant) bool {
	return d.WantsReading() && d.activation.age(now) < maxBaselineWait
}

func (r *resumption) handedBack() bool { return r.commands[0] == 0 }
