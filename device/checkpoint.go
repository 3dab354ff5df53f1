package device

import (
	"slices"
	"time"

	"prearm/protocol/unit"
)

// A loss of power loses the energy delivered since the last checkpoint. So a
// running activation is written down each time that it has grown by a fiftieth,
// within these bounds. On average that loses 1%, or 0.1 s of a short one (promise 10).
const (
	checkpointFraction    = 50
	minCheckpointInterval = 200 * time.Millisecond
	maxCheckpointInterval = 8 * time.Second
)

// Checkpoints tell a shell when to write one. The zero value is ready for use.
type Checkpoints struct {
	last unit.Instant
}

// Due reports whether a checkpoint is to be written now. Ask at every reading.
func (c *Checkpoints) Due(d *Device, now unit.Instant) bool {
	if !d.activated {
		return false
	}
	interval := min(max(d.activation.age(now)/checkpointFraction, minCheckpointInterval), maxCheckpointInterval)
	return now.Sub(max(c.last, d.activation.crossed)) >= interval
}

// Written notes that the shell has handed a checkpoint to its disk.
func (c *Checkpoints) Written(now unit.Instant) { c.last = now }

// Checkpoint returns the state as it would be if the running activation ended
// now. A shell that writes this in place of what Unsynced gave, and again from
// time to time, still has a report if it dies in mid-response. The finished
// report takes the same number, and is synced over this one before it is sent.
func (d *Device) Checkpoint(now unit.Instant) State {
	state := d.disk.State
	if !d.activated {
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
	report.PowerLost = d.meter.live(now)
	state.Reports = append(slices.Clip(state.Reports), report)
	return state
}
