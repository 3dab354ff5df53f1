package device

import (
	"slices"
	"time"

	"prearm/protocol/unit"
)

// A power cut loses the record of the energy delivered since the last checkpoint. So a running
// activation is written to disk each time that it has lasted 2% longer, but at most every 200 ms and
// at least every 8 s. On average a cut then loses 1% of the activation, or 0.1 s of a short one
// (promise 10).
const (
	checkpointFraction    = 50
	minCheckpointInterval = 200 * time.Millisecond
	maxCheckpointInterval = 8 * time.Second
)

// Checkpoints tells a shell when to write a [Device.Checkpoint]. The zero value is ready for use.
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

// Checkpoint returns the state as it would be if the running activation ended now. A shell should
// write this in place of what Unsynced gave, and again whenever [Checkpoints.Due] says so. A device
// that dies in mid-response then still has a report. The finished report has the same number, and
// replaces this one on disk before it is sent.
func (d *Device) Checkpoint(now unit.Instant) State {
	state := d.disk.State
	if !d.activated {
		return state
	}
	state.Filed++
	state.Passed = d.calendar.earliest(now)
	// End a copy of the activation, as a release would, so that the running one gains no extra point.
	ending := *d
	ending.activation.power.points = slices.Clone(d.activation.power.points)
	ending.activation.measure(now, d.delivered(now), d.setpoint)
	report := ending.dated(now, state.Filed)
	report.EarlyEnd = true
	report.PowerLost = d.meter.live(now)
	state.Reports = append(slices.Clip(state.Reports), report)
	return state
}
