package device

import (
	"slices"
	"time"

	"prearm/internal/unit"
)

// A running activation is written down after firstCheckpoint, and then at gaps
// that double up to LastCheckpoint.
const (
	firstCheckpoint = time.Second
	LastCheckpoint  = 8 * time.Second
)

// Checkpoints tell a shell when to write one. The zero value is ready for use.
type Checkpoints struct {
	crossed unit.Instant // zero outside an activation
	next    unit.Instant
}

// Due reports whether a checkpoint is to be written now. Other writes do not put one off.
func (c *Checkpoints) Due(d *Device, now unit.Instant) bool {
	switch {
	case !d.activated:
		c.crossed = 0
	case c.crossed == 0:
		c.crossed, c.next = now, now.Add(firstCheckpoint)
	case now >= c.next:
		c.next = c.next.Add(min(c.next.Sub(c.crossed), LastCheckpoint))
		return true
	}
	return false
}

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
	state.Passed = d.calendar.earliest(now)
	// A copy is brought up to now, as at a release, so that the running activation gains no point.
	ending := *d
	ending.activation.power.points = slices.Clone(d.activation.power.points)
	ending.activation.measure(now, d.delivered(now), d.setpoint)
	report := ending.dated(now, state.Filed)
	report.EarlyEnd = true
	state.Reports = append(slices.Clip(state.Reports), report)
	return state
}
