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
	// boot numbers the process's monotonic clock. The first run showed the time wall at the moment began.
	boot        uint64
	began, wall time.Time
	// stepped is how far this run is ahead of the first.
	stepped time.Duration
}

func firstRun(wall time.Time) run {
	// The number is not zero, and JSON can hold it.
	return run{boot: 1 + rand.Uint64N(1<<52), began: time.Now(), wall: wall.Round(0)}
}

// A runID is the same for two runs only if they are the same clock.
type runID struct {
	boot          uint64
	steppedMillis int64
}

func (r run) id() runID { return runID{r.boot, r.stepped.Milliseconds()} }

func (r run) now() time.Time { return r.wall.Add(r.stepped + time.Since(r.began)) }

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
	for ahead := step; ahead <= min(most, time.Since(r.began)-sinceStart-postingTime); ahead += step {
		clocks = append(clocks, runID{r.boot, dip.run.steppedMillis + ahead.Milliseconds()})
	}
	return clocks
}
