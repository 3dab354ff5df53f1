package device

import (
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// How a response tracks a recovering frequency. See journal/droop.md.
const (
	// deadband is how far frequency must move before a battery follows it.
	deadband unit.Millihertz = 8

	// Under droop, on/off loads are shed at different frequencies, which makes a staircase. A load
	// comes back once frequency has stayed more than hysteresis above its step for a dwell time. The
	// dwell is 300 ms at first and 3.6 s the second time, so that a frequency which hovers at the step
	// does not make the relay chatter.
	hysteresis  unit.Millihertz = 7
	firstDwell                  = 300 * time.Millisecond
	dwellGrowth                 = 12
	// A frequency that has been more than swing above the step for firstDwell is no longer hovering there, so
	// the load comes back whatever its dwell. However fast the recovery, loads are then no further over the line than that.
	swing unit.Millihertz = 25
)

// maxPauses is how often a response goes on after a sudden limit has stopped it. Each pause works a relay too.
const maxPauses = 2

// A response follows one curve, which no later plan can change.
type response struct {
	version plan.Version // zero for the fallback
	curve   plan.Curve
	ending
	released bool
	test     bool // it answers a test's signal
	// pauses counts the times that a sudden limit has stopped it. pausedUntil is zero unless one does now.
	pauses      uint8
	pausedUntil unit.Instant
	// dipOver is set from each release until frequency crosses the curve's trigger again.
	// lastLow is when frequency was last at or below that release, or was not being read.
	dipOver bool
	lastLow unit.Instant
	// lastAsked is when frequency was last at or below the curve's threshold, or was not being read.
	lastAsked unit.Instant
	lastGave  unit.Instant // when the setpoint was last above zero
	// slot is its place in plan.RestoreWindow.
	slot time.Duration
	// firstRamp is when the responses that began at the crossing reach their sustain time, and window how long they take to end.
	firstRamp unit.Instant
	window    time.Duration
	// watts is what the curve asks for now, or asked for at the release.
	watts   unit.Watts
	earlier remainder

	followed unit.Millihertz // the frequency that a battery's power was last set for
	wanted   unit.Instant    // when frequency last called for all of watts
	shed     bool            // a load on the staircase is off
	// These are when frequency was last within hysteresis of that load's step, and within swing.
	lastAtStep, lastNearStep unit.Instant
	wear
}

// wear is how often a load on the staircase has been shed since the last release.
type wear struct{ sheds int }

// An ending says when a response hands the equipment back.
type ending struct {
	// sustained is when the sustain time is over.
	sustained unit.Instant
	// ends is the device's own moment after sustained, or restoreDelay after the last release that came by then.
	ends         unit.Instant
	restoreDelay time.Duration
}

// release puts the ending on the ramp that begins now, even if it was on an earlier release's. Ramps must not overlap: a
// server could choose homes for each, so that they add up (promise 9). After the sustain time the fleet is already
// letting go at its own moments, and for the same reason carries on.
func (e *ending) release(now unit.Instant) {
	if now <= e.sustained && now < e.ends {
		e.ends = now.Add(e.restoreDelay)
	}
}

// A remainder is the last dip's response, whose load was still off when a smaller response began. That load
// stays off until its own slot. Otherwise a server could cut every home's power at the second crossing (promise 9).
type remainder struct {
	watts unit.Watts // zero if there is none
	curve plan.Curve // zero if it is the fallback's
	test  bool
	ending
}

// follow returns the power to deliver at frequency f: what the curve asks for, or the remainder if that is more.
func (r *response) follow(now unit.Instant, f unit.Millihertz) unit.Watts {
	if !r.released {
		r.approach(now, f)
	}
	if now >= r.earlier.ends || r.watts >= r.earlier.watts {
		r.earlier = remainder{}
	}
	return max(r.watts, r.earlier.watts)
}

// approach moves the response's power to what the curve asks for: up at once, and down in the curve's manner.
func (r *response) approach(now unit.Instant, f unit.Millihertz) {
	owed, wait := r.owed(now, f), time.Duration(0)
	switch r.curve.Manner() {
	case plan.Follow:
	case plan.Ease:
		wait = r.restoreDelay
	case plan.Latch, plan.Timed:
		owed = max(owed, r.watts)
	}
	if owed >= r.watts || now.Sub(r.wanted) >= wait {
		r.watts, r.wanted = owed, now
	}
}

// endedByLimit reports whether the owner's limits end the response, given whether they leave it nothing to give. One that
// is sudden only pauses it, but no more often than a relay may be switched.
func (r *response) endedByLimit(now unit.Instant, barred, giving, sudden bool) (ended bool) {
	switch {
	case !barred:
		r.pausedUntil = 0
		return false
	case giving:
		r.pauses, r.pausedUntil = r.pauses+1, now.Add(LongestPause)
	case r.pausedUntil == 0:
		return false
	}
	return !sudden || r.released || r.pauses > maxPauses || now >= r.pausedUntil
}

// runsItsTime reports whether the response must go on, whatever frequency does. Its activation then does too, so that all of it is measured.
func (r *response) runsItsTime(now unit.Instant) bool {
	return r.curve.Manner() == plan.Timed && now <= r.sustained
}

// planned returns the response's curve, or the zero curve if it is the fallback's.
func (r *response) planned() plan.Curve {
	if r.version == 0 {
		return plan.Curve{}
	}
	return r.curve
}

// owed returns the power that the curve asks for at frequency f.
func (r *response) owed(now unit.Instant, f unit.Millihertz) unit.Watts {
	switch {
	case r.curve.Shape == plan.Line:
		return r.onLine(now, f)
	case r.curve.Level > 0:
		return r.onStair(now, f)
	default:
		return r.curve.At(f)
	}
}

func (r *response) onLine(now unit.Instant, f unit.Millihertz) unit.Watts {
	if max(f-r.followed, r.followed-f) >= deadband || f <= r.curve.Rules.Full() || now.Sub(r.lastAsked) >= plan.RestDwell {
		r.followed = f
	}
	return r.curve.At(r.followed)
}

func (r *response) onStair(now unit.Instant, f unit.Millihertz) unit.Watts {
	r.shed = r.shed && !r.cleared(now)
	step := r.curve.Threshold()
	if f <= step+hysteresis {
		r.lastAtStep = now
	}
	if f <= step+swing {
		r.lastNearStep = now
	}
	if f <= step && !r.shed {
		r.shed = true
		r.sheds++
	}
	if r.shed {
		return r.curve.Watts
	}
	return 0
}

// cleared reports whether frequency has been clear of a shed load's step for long enough.
func (r *response) cleared(now unit.Instant) bool {
	dwell := firstDwell
	if r.sheds > 1 {
		dwell *= dwellGrowth
	}
	return r.sheds < plan.MaxSheds && (now.Sub(r.lastAtStep) >= dwell || now.Sub(r.lastNearStep) >= firstDwell)
}

// release holds the response at its power until its restore slot.
func (r *response) release(now unit.Instant) {
	if r.dipOver {
		return
	}
	r.released, r.dipOver = true, true
	r.ending.release(now)
	r.earlier.release(now)
	if now <= r.sustained {
		r.ends = max(r.ends.Add(r.deferral(now)), r.earlier.ends)
	}
}

// deferral keeps a response that took another's place from coming back while the first are still doing so. The early slots
// go round again, after the late ones. Moving every slot would give a server two ramps to add up (promise 9).
func (r *response) deferral(released unit.Instant) time.Duration {
	switch into := released.Sub(r.firstRamp); {
	case into <= 0, into >= r.window:
		return 0
	case r.slot+plan.RestoreWindow < r.window:
		return r.slot + plan.RestoreWindow - r.restoreDelay
	default:
		return r.slot - r.restoreDelay
	}
}

// cutShort makes a release at this moment hand the equipment back at once.
func (r *response) cutShort(now unit.Instant) {
	r.sustained, r.restoreDelay, r.window, r.earlier = now, 0, 0, remainder{}
}
