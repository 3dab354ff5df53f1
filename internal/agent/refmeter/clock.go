package refmeter

import (
	"math/rand/v2"
	"time"

	"prearm/protocol/unit"
)

// stepGrain is the unit in which a run's clock follows a step of the wall clock.
const stepGrain = 100 * time.Millisecond

// A run is a clock that never jumps: the machine's uptime, plus a constant that makes it look like UTC.
// It dates the samples, and the readings of the nodes' clocks.
type run struct {
	// boot numbers the process. Its first run showed the time wall when uptime read began.
	boot   uint64
	uptime func() unit.Instant
	began  unit.Instant
	wall   time.Time
	// stepped is how far this run is ahead of the first.
	stepped time.Duration
}

func firstRun(wall time.Time, uptime func() unit.Instant) run {
	// The number is not zero, and JSON can hold it.
	return run{boot: 1 + rand.Uint64N(1<<52), uptime: uptime, began: uptime(), wall: wall.Round(0)}
}

// A runID is the same for two runs only if they are the same clock.
type runID struct {
	boot          uint64
	steppedMillis int64
}

func (r run) id() runID { return runID{r.boot, r.stepped.Milliseconds()} }

// age is the time since the process began to measure.
func (r run) age() time.Duration { return r.uptime().Sub(r.began) }

func (r run) now() time.Time { return r.wall.Add(r.stepped + r.age()) }

// following returns the run that agrees with the wall clock: r, unless that has stepped.
func (r run) following(wall time.Time) run {
	if step := wall.Round(0).Sub(r.now()); step.Abs() > unit.StepTolerance {
		r.stepped += step.Round(stepGrain)
	}
	return r
}

// pastAFastRun returns clocks for a dip that came just after the start. The boot before may have been up to
// a minute fast, which the cluster allows, and so have used the dip's times. The least that is taken is best.
// Each is offered only once the dip's time by it has passed: if it is another meter that has the dip, that one has used those times too.
func (r run) pastAFastRun(dip sample) (clocks []runID) {
	const most, step, postingTime = time.Minute, 15 * time.Second, 5 * time.Second
	sinceStart := dip.at.Sub(unit.FromTime(r.wall) + unit.UTC(dip.run.steppedMillis))
	if sinceStart > most {
		return nil
	}
	for ahead := step; ahead <= min(most, r.age()-sinceStart-postingTime); ahead += step {
		clocks = append(clocks, runID{r.boot, dip.run.steppedMillis + ahead.Milliseconds()})
	}
	return clocks
}
