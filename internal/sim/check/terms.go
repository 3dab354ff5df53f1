package check

import (
	"math"
	"time"

	"prearm/internal/sim/history"
)

// The terms of the promises, restated from the documents on purpose. If they were imported, a wrong
// constant would pass its own check.
const (
	hysteresisHz = 49.85 - 49.8 // from the trigger of an activation to its release
	deepest      = 30           // the last level of a curve

	actWithin = time.Second
	// slowFullWithin is when a slow battery, which has begun within actWithin, must be at full power.
	slowFullWithin = 2500 * time.Millisecond
	releaseDwell   = time.Second
	restoreWithin  = 45 * time.Second       // of a release
	returnWithin   = 75 * time.Second       // of the sustain time's end
	carResumeDelay = 3 * time.Second        // once handed back, a car takes up to this long to agree to charge
	syncWithin     = 250 * time.Millisecond // for a device to get a report onto its own disk
	eventGap       = 5 * time.Second
	afterCut       = 30 * time.Second

	readingInterval       = 50 * time.Millisecond
	minCheckpointInterval = 200 * time.Millisecond
	maxCheckpointInterval = 8 * time.Second

	energyWithin = 0.02
	ceiling      = 1.05
	enough       = 0.97
	diskCount    = 3
)

// Readings are noisy, so no device can be judged by the true frequency exactly. Once the frequency is
// sureSigmas past a level, 99.997% of readings are past it too. At neverSigmas, all but one in a billion are.
const (
	sureSigmas  = 4
	neverSigmas = 6
)

// The checker's tolerances, which internal/sim/check/README.md justifies.
const (
	// A device's clock may gain or lose one part in clockError.
	clockError = 1000
	// processClockUncertainty is how far apart two processes of one machine may date one moment.
	processClockUncertainty = 250 * time.Microsecond
	// Two dips cannot be told apart if their lengths differ by less than this.
	lengthUncertainty = 1500 * time.Millisecond
	// seriesWithin is how early or late a report may show its home's power, on a perfect network.
	seriesWithin = 250 * time.Millisecond
	// sensorErrorHz is the largest error of a sound sensor.
	sensorErrorHz = 0.01
	// usable is the part of what homes could give now that they could still promise a lease later.
	usable = 0.8
)

// quota returns the most bytes that a device may have in an archive, once enrolled for the given time:
// 128 KiB, and 8 KiB a day.
func quota(enrolled time.Duration) int { return 128<<10 + int(math.Ceil(enrolled.Hours()/24*(8<<10))) }

// forever is a time later than any run ends, small enough that adding to it does not overflow.
const forever = time.Duration(math.MaxInt64 / 4)

// depth returns the part of the droop line that is owed at a level. The first
// level is one millihertz under the trigger.
func depth(level int) float64 { return max(float64(level), 0.1) / deepest }

// owed returns what a curve asks for at a level.
func owed(c history.Curve, level int) int32 {
	switch {
	case c.Line:
		return int32(float64(c.Watts) * depth(level))
	case level >= int(c.Level):
		return c.Watts
	default:
		return 0
	}
}

// targetWait returns the target for a run's p99 wait: 1 s on a perfect network, otherwise 2.5 s, or 3 s
// from 7 nodes, and 4 s from 15. A run that kills a node gets a second more.
func targetWait(run *history.Run) time.Duration {
	wait := 2500 * time.Millisecond
	switch {
	case run.RTT == 0:
		wait = time.Second
	case len(run.Nodes) >= 15:
		wait = 4 * time.Second
	case len(run.Nodes) >= 7:
		wait = 3 * time.Second
	}
	for _, f := range run.Faults {
		if f.Do == "kill" {
			return wait + time.Second
		}
	}
	return wait
}
