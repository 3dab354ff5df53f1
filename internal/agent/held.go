package agent

import (
	"fmt"

	"prearm/device"
	"prearm/internal/agent/driver"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A battery is commanded to a draw, and not by a change. So a response that is smaller than its baseline holds the rest of
// that in place: a discharge in a rise, or charging in a dip. The battery might have ended it by itself, and now cannot.
// So the limits against a response's direction bind its command too (promise 7). To cut the command down would give more than
// the plan (promise 5), so the battery is handed back.

// boundHeld keeps a battery within those limits, and sets the most that it may be commanded to draw.
func (a *agent) boundHeld(e *device.Equipment, o limitInputs) {
	held, noise := o.baseline-a.device.Setpoint(), o.rating.Percent(2)
	bound := a.back != nil && a.back.battery > 0
	if bound && a.oneWay {
		a.back.note(-e.Draw, -held, -o.baseline)
	}
	if a.device.Setpoint() == 0 {
		held = max(held, e.Draw) // which is about to be the baseline
	}
	a.mostHeld = device.OffLimits
	if bound {
		if a.mostHeld = a.back.mayHold(noise); held > a.mostHeld+noise {
			e.Least, e.Reason = device.OffLimits, checkin.ExportLimit
			a.limited = fmt.Sprintf("the site may %s only %d W, and a response could hold the battery over that", way(a.back.side), a.back.limit)
		}
	}
	spare, binds := a.limits.aboveReserve(a.seen.State, o.rating)
	if !binds {
		return
	}
	if o.outlasts(spare) {
		e.Lasting, e.Reason, a.limited = device.OffLimits, checkin.Empty, "the battery is discharging, and a response could hold it so past its reserve"
		e.RunningOut = e.RunningOut || held > noise && spare < energy(held, device.RunningOutHorizon)
	}
	if spare <= 0 {
		if a.mostHeld = 0; held > noise {
			e.Least = device.OffLimits
		}
	}
}

// aboveReserve returns how much a rise's command may take out of a battery. A reserve that the inverter keeps by itself does not bind it.
func (l Limits) aboveReserve(s driver.State, rating unit.Watts) (spare unit.Joules, binds bool) {
	return s.Stored - l.reserve(s) - energy(rating, maxOverrunDelay), s.Side == plan.High && l.reserve(s) > s.Floor
}

// mayHold returns the most that a battery may be kept exporting. With no meter, no load is counted on to absorb it. With
// one it is what the battery chose, until the site is seen to stay over its limit by more than noise.
func (t *tap) mayHold(noise unit.Watts) unit.Watts {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case !t.metered():
		return max(t.left(), 0)
	case -max(t.latest[0], t.latest[1]) > t.limit+noise:
		return 0
	}
	return device.OffLimits
}

// outlasts reports whether a response could hold a discharging battery so until it has given more than spare.
func (o limitInputs) outlasts(spare unit.Joules) bool {
	return o.baseline > o.rating.Percent(2) && spare < energy(o.baseline, o.lease+o.sustain)
}
