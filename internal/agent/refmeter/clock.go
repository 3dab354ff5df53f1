package refmeter

import (
	"math/rand/v2"
	"time"

	"prearm/protocol/unit"
)

// stepGrain is the unit in which a run's clock follows a step of the wall clock.
const stepGrain = 100 * time.Millisecond

// A run is a clock that never jumps: the monotonic one, plus a constant that makes it look like UTC.
// It dates the samples, and the readings of the nodes' clocks.
type run struct {
	// first numbers the process's first run, which showed the time wall at the moment began.
	first       uint64
	began, wall time.Time
	// stepped is how far this run is ahead of the first.
	stepped time.Duration
}

func firstRun(wall time.Time) run {
	// The number is far enough from zero and from 1<<53, which JSON can hold, to allow for any step.
	return run{first: 1<<50 + rand.Uint64N(1<<50), began: time.Now(), wall: wall.Round(0)}
}

// id is the same for two runs only if they are the same clock.
func (r run) id() uint64 { return r.first + uint64(r.stepped/stepGrain) }

func (r run) now() time.Time { return r.wall.Add(r.stepped + time.Since(r.began)) }

// following returns the run that agrees with the wall clock: r, unless that has stepped.
func (r run) following(wall time.Time) run {
	if step := wall.Round(0).Sub(r.now()); step.Abs() > unit.StepTolerance {
		r.stepped += step.Round(stepGrain)
	}
	return r
}
