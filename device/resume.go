package device

import (
	"math/bits"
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
	commanded unit.Instant // when the shell took the newest
	untaken   bool         // it has yet to, so the equipment cannot have begun to obey
	// inTransit says that the newest is on the link to the equipment, and accepted is when one last left
	// that link. Only a shell with such a link sets them.
	inTransit bool
	accepted  unit.Instant
	// The equipment took between leastLag and lag to obey the first command of a response.
	// They are one reading apart, unless the shell stalled each time. Then Config.Actuation bounds lag.
	leastLag, lag time.Duration
	actuation     time.Duration
	// While timing is set, that command was given at started and is still on its way.
	started unit.Instant
	timing  bool
	done    bool
	// slow is how long the equipment takes to reach full power, if that is over a second. It may then have more commands
	// on their way than are kept, so replaced has the largest of those.
	slow     time.Duration
	replaced peak
	// fromRest says that the newest was given while the draw showed no earlier command.
	fromRest bool
	// read is when the equipment was last read. shown says that done was set by a change in the draw,
	// and not by a timeout.
	read  unit.Instant
	shown bool
	// staysOff says that a heater has had time to obey a hand-back, and has yet to draw.
	staysOff bool
	// jitters has a bit for each of the last readings at rest, which is set if the draw moved by a little.
	jitters uint8
	// exports says that the equipment has been able to export, and so is no mere load.
	exports bool
	climb
}

// noteRest takes the change in the draw between two readings under no command. Up to small, it may be noise.
func (r *resumption) noteRest(change, small unit.Watts) {
	r.jitters <<= 1
	if change != 0 && max(change, -change) <= small {
		r.jitters |= 1
	}
}

// noisy reports whether the draw moves even at rest. A change then shows neither a battery's lag nor that it has
// resumed, so only time can tell. That needs Config.Actuation.
func (r *resumption) noisy() bool { return r.actuation > 0 && r.jittery() }

func (r *resumption) jittery() bool { return bits.OnesCount8(r.jitters) >= 3 }

// assumeLag takes the equipment's lag to be anything up to its longest.
func (r *resumption) assumeLag() {
	r.timing = false
	r.leastLag, r.lag = 0, r.actuation
}

// command records a new setpoint. atRest says that the equipment was under no command until now.
func (r *resumption) command(now unit.Instant, w unit.Watts, atRest bool) {
	if r.slow > 0 {
		r.replaced.note(now, r.commands[0], r.slow)
	}
	copy(r.commands[1:], r.commands[:])
	r.commands[0] = int32(w)
	r.commanded = now
	r.untaken = true
	r.done = false
	r.shown = false
	if atRest {
		r.started = now
		r.timing = true
	}
}

// A peak is the largest of the values that were noted in some time before the last. It forgets none within a span, and all within two.
type peak struct {
	newer, older int32
	turns        unit.Instant
}

func (p *peak) note(now unit.Instant, w int32, span time.Duration) {
	if now >= p.turns.Add(span) {
		*p = peak{turns: now.Add(span)}
	} else if now >= p.turns {
		*p = peak{older: p.newer, turns: p.turns.Add(span)}
	}
	p.newer = max(p.newer, w)
}

func (p *peak) most() unit.Watts { return unit.Watts(max(p.newer, p.older)) }

// take notes that the shell passes the newest command on. If the shell has
// stalled, that is long after the reading that caused the command.
func (r *resumption) take(now unit.Instant) {
	if !r.untaken {
		return
	}
	if r.timing && r.started == r.commanded {
		r.started = now
	}
	r.commanded = now
	r.untaken = false
}

// NoteCommandSent tells the device that its newest setpoint has gone onto a link that may be slow. Until
// NoteCommandAccepted, the device does not count on the equipment having obeyed. A shell that commands
// its equipment directly needs neither.
func (d *Device) NoteCommandSent() { d.resumption.inTransit = true }

// NoteCommandAccepted tells the device that the equipment has accepted the newest setpoint.
func (d *Device) NoteCommandAccepted(now unit.Instant) {
	if r := &d.resumption; r.inTransit {
		r.inTransit = false
		r.accepted = now
		if r.watching && d.affectsDraw(now) {
			d.resumesBy = max(d.resumesBy, now.Add(resumeTimeout)) // it could not begin to come back before this
		}
		d.expireGap(now, true)
	}
}

// drawChanged records a new draw, given as the watts by which it is under the baseline. After a
// hand-back, a draw that matches no recent setpoint to within 1% shows that the equipment has resumed.
func (r *resumption) drawChanged(now unit.Instant, under unit.Watts) {
	if under != 0 { // else the baseline has moved with the draw, as when a battery fills, and no command has landed
		r.timeLag(now)
	}
	switch obeyed := r.obeyed(under, 0); {
	case obeyed >= 0:
		clear(r.commands[obeyed+1:]) // equipment never goes back to an older command
	case under > 0 && under <= r.replaced.most().Percent(101) && !r.hadTimeToObey(now): // it may be obeying one that is not kept
	case r.handedBack() && !r.rising:
		r.done = true
		r.shown = true
	}
}

// obeyed returns which recent setpoint explains a draw that is so far under the baseline, or -1.
func (r *resumption) obeyed(under, noise unit.Watts) int {
	return slices.IndexFunc(r.commands[:], func(command int32) bool {
		w := unit.Watts(command)
		return w > 0 && max(under-w, w-under) <= max(noise/2, w.Percent(1))
	})
}

// isLoad reports whether the equipment can only be shed, and so can only resume by drawing more.
func (d *Device) isLoad() bool {
	return !d.resumption.exports && !d.equipment.Commanded && !d.isBattery()
}

// maxReadingGap is the longest between two readings of the equipment that still times it well.
const maxReadingGap = 5 * SamplePeriod

// timeLag works out the equipment's lag, at the first reading that shows the response.
func (r *resumption) timeLag(now unit.Instant) {
	if !r.timing {
		return
	}
	r.timing = false
	if stalled := now.Sub(max(r.read, r.started)) > maxReadingGap; stalled && r.lag > 0 {
		return // the earlier timing is better
	}
	r.leastLag = max(r.read.Sub(r.started), 0)
	r.lag = now.Sub(r.started)
	if r.actuation > 0 {
		r.lag = min(r.lag, max(r.actuation, r.leastLag)+SamplePeriod)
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
	return r.handedBack() && !r.done && !r.rising && !r.timing && r.hadTimeToObey(now)
}

// mayHaveResumed reports whether a battery's last reading fell between its least lag
// and its lag. That draw may be the response's own, or what the home now wants.
func (r *resumption) mayHaveResumed() bool {
	return r.handedBack() && !r.done && !r.rising && !r.timing && r.commands[1] > 0 && r.read.Sub(r.commanded) > r.leastLag
}

// hadTimeToObey reports whether the newest command is older than the equipment's lag, plus 25 ms for
// the error in timing that.
func (r *resumption) hadTimeToObey(at unit.Instant) bool {
	return !r.untaken && !r.inTransit && at.Sub(max(r.commanded, r.accepted)) > r.lag+SamplePeriod/2
}

// obeyedBy returns the latest that equipment which keeps to Config.Actuation obeys the newest command.
func (r *resumption) obeyedBy() unit.Instant { return max(r.commanded, r.accepted).Add(r.actuation) }

// isBattery reports whether the equipment follows a line or exports, which nothing else does.
func (d *Device) isBattery() bool {
	return d.response.curve.Shape == plan.Line || d.equipment.Draw < 0
}

// awaitBattery ends a battery's delivery, in a step, once its hand-back is overdue.
func (d *Device) awaitBattery(now unit.Instant) {
	if !d.isBattery() || d.equipment.Commanded || !d.resumption.overdue(now) {
		return
	}
	d.endDelivery(now)
	d.due = now // it wants a reading
}

// endDelivery takes the equipment to have resumed, in a step.
func (d *Device) endDelivery(now unit.Instant) {
	d.stepToZero(now)
	d.resumption.done = true
}

func (d *Device) stepToZero(now unit.Instant) {
	if delivered := d.delivered(now); d.activated && delivered > 0 {
		d.activation.addPoint(now, delivered)
		d.activation.addPoint(now, 0)
	}
}

// maxBaselineWait returns how long after a crossing a response may wait for a reading of its baseline:
// 300 ms, or as much longer as still leaves the equipment time to be at full power within a second (promise 1).
func (d *Device) maxBaselineWait() time.Duration {
	const least, margin = 300 * time.Millisecond, 2 * SamplePeriod
	if d.config.Actuation == 0 {
		return least
	}
	return max(least, time.Second-d.config.Actuation-margin)
}

// WantsReading reports whether the shell should read the equipment at once. That is so when an
// activation is running, and a battery should have resumed from an earlier response but its draw has
// not changed. The last reading could then be the old response or the home's new demand, and only a
// new reading gives the baseline (promise 10).
func (d *Device) WantsReading() bool {
	r := &d.resumption
	wasCommanded := r.commands[1] > 0
	return d.activated && wasCommanded && r.done && !r.readSince()
}

// awaitsBaseline reports whether a response that is due must wait for that
// reading, or first for the hand-back to be overdue.
func (d *Device) awaitsBaseline(now unit.Instant) bool {
	inDoubt := d.WantsReading() || d.isBattery() && d.resumption.mayHaveResumed()
	return inDoubt && !d.equipment.Commanded && now.Sub(d.activation.fell) < d.maxBaselineWait()
}

func (r *resumption) handedBack() bool { return r.commands[0] == 0 }
