package device

import (
	"slices"

	"prearm/internal/unit"
)

// Checkpoint returns the state as it would be if the running activation ended
// now. A shell that writes this in place of what Unsynced gave, and again from
// time to time, still has a report if it dies in mid-response. The finished
// report takes the same number, and is synced over this one before it is sent.
func (d *Device) Checkpoint(now unit.Instant) State {
	state := d.disk.State
	if !d.activated || len(state.Reports) == MaxBacklog {
		return state
	}
	state.Filed++
	report := d.activation.report(now)
	report.Number, report.Crossing = state.Filed, d.calendar.date(d.activation.crossed)
	state.Reports = append(slices.Clip(state.Reports), report)
	return state
}
