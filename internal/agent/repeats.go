package agent

import (
	"time"

	"prearm/internal/agent/driver"
	"prearm/protocol/unit"
)

// A sensor can be polled faster than it measures, and one wild measurement must not fill most of the median. So a
// value's third reading waits until it must have been measured again. The probe says how long that takes, but
// a sensor may slow down afterwards, so its changes are timed in service too.

// A repetition is the latest readings that have had one value.
type repetition struct {
	f        unit.Millihertz
	since    unit.Instant
	readings int
	// last is when the newest came, and before when the last of another value did, or zero.
	last, before unit.Instant
	changes      driver.Changes
}

// note takes every reading.
func (r *repetition) note(now unit.Instant, f unit.Millihertz) {
	if f != r.f {
		if r.before != 0 {
			r.changes.Add(r.f, f, now.Sub(r.before))
		}
		r.f, r.since, r.readings, r.before = f, now, 0, r.last
	}
	r.readings, r.last = min(r.readings+1, filterReadings), now
}

// admits reports whether the device may have the newest reading.
func (r *repetition) admits(stands time.Duration) bool {
	return r.readings < filterReadings || r.last.Sub(r.since) >= stands
}

// stands returns how long one measurement is taken to stand, given the probe's figure and the time that the equipment
// leaves for the readings. A dip takes one measurement, and then that wait.
//
// It also reports whether the sensor has not lately been seen to be fast enough. It may still be, on a very steady grid,
// but its wild measurement could then not be told from a dip (promise 1).
func (r *repetition) stands(probed, allowed time.Duration) (_ time.Duration, tooSlow bool) {
	if len(r.changes) == 0 {
		return probed, false
	}
	switch seen := r.changes.Quickest(); {
	case 2*seen <= allowed, seen <= probed+probed/4:
		return max(probed, seen), false
	case len(r.changes) == driver.ChangesKept:
		return min(seen, longestRepeatWait), true
	}
	return probed, false
}
