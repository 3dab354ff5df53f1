package agent

import (
	"cmp"
	"fmt"
	"time"

	"prearm/protocol/admission"
	"prearm/protocol/checkin"
)

// This file works out from a probe's findings how soon after a crossing power starts, and how soon it is full.
// Every home must start within a second. One that is full by then is prompt, and serves any product.
// A battery that takes longer is slow, and serves those that allow it. See journal/speeds.md.

// sensorAllowance is how much later a sensor that reads a few millihertz high may see a slow crossing.
const sensorAllowance = 200 * time.Millisecond

// longestRead is SlowestRead, and any wait behind another device's.
func (f *Findings) longestRead() time.Duration {
	if f.shared {
		return 2 * f.SlowestRead.Duration()
	}
	return f.SlowestRead.Duration()
}

// sensing returns the time that the readings take to show a crossing.
func (f *Findings) sensing() time.Duration {
	refresh := f.Refresh.Duration()
	return max(filterReadings*refresh, refresh+f.Stands.Duration())
}

// sensorLag returns how old a reading can be: the sensor takes one refresh over a measurement, and keeps it for another.
func (f *Findings) sensorLag() time.Duration { return 2 * f.Refresh.Duration() }

// overhead returns the time that is taken neither by the readings, nor by the equipment once it has been commanded.
func (f *Findings) overhead() time.Duration {
	if f.shared {
		return f.longestRead() + f.SlowestRead.Duration() + sensorAllowance // the command too waits its turn
	}
	return f.longestRead() + sensorAllowance
}

// actuation returns the longest time from a decision to full power. A battery's rise counts twice:
// it follows a line by a stream of commands, and may finish obeying one before it looks at the next.
func (f *Findings) actuation() time.Duration {
	if f.Switched {
		return f.overhead() + f.ToFull.Duration()
	}
	return f.overhead() + 2*f.ToFull.Duration()
}

// Slow reports whether the equipment may take over a second from a crossing to full power.
func (f *Findings) Slow() bool { return f.sensing()+f.actuation() > maxResponseDelay }

// starts returns the longest time from a crossing until power flows.
func (f *Findings) starts() time.Duration {
	starts := f.sensing() + f.overhead() + cmp.Or(f.ToStart, f.ToFull).Duration()
	if f.Slow() { // a prompt battery's rise is counted twice instead
		starts = max(starts, f.sensing()+f.overhead()+f.ToTurn.Duration())
	}
	return starts
}

// full returns the longest time from a crossing to full power. A slow battery's rise counts once, since
// its products allow some seconds more than it may take. It is never stated as prompt.
func (f *Findings) full() time.Duration {
	if !f.Slow() {
		return f.sensing() + f.actuation()
	}
	return max(f.sensing()+f.overhead()+f.ToFull.Duration(), maxResponseDelay+checkin.FullWithinUnit)
}

func (f *Findings) judgeSpeed() {
	tooSlow := func(took time.Duration, until string, limit time.Duration) {
		f.refuse("too slow: %v from a crossing %s, of which %v is %d new readings and %v the equipment, its power meter and the margin; the limit is %v",
			took, until, f.sensing(), filterReadings, took-f.sensing(), limit)
	}
	switch {
	case len(f.Refusals) > 0, !f.Slow():
	case f.Switched:
		tooSlow(f.sensing()+f.actuation(), "to full power", maxResponseDelay)
	case f.starts() > maxResponseDelay:
		tooSlow(f.starts(), "until power starts", maxResponseDelay)
	case f.full() > admission.Slowest:
		tooSlow(f.full(), "to full power", admission.Slowest)
	}
}

// A slowness is what the probe found of a slow battery. The zero slowness is that of prompt equipment.
type slowness struct {
	// full is what the cluster is told.
	full time.Duration
	// forReadings is the time that the equipment leaves for the readings, if it is to start and be full in time.
	forReadings time.Duration
}

// slowness returns that of equipment which has passed. If it has since come to share its link, it may be too slow
// even for that. Taken as prompt, it then offers nothing.
func (f *Findings) slowness() slowness {
	spare := min(maxResponseDelay-f.starts(), admission.Slowest-f.full())
	if !f.Slow() || f.Switched || spare < 0 {
		return slowness{}
	}
	return slowness{full: f.full(), forReadings: f.sensing() + spare}
}

func (s slowness) note() string {
	return fmt.Sprintf("the battery takes up to %v to reach full power, so it has a share only while the aggregator sells a product that allows that, such as FCR-D", s.full)
}

// readingsMayTake returns the longest that the readings may take to show a crossing.
func (s *setup) readingsMayTake() time.Duration {
	return cmp.Or(s.slow.forReadings, maxResponseDelay-s.actuation)
}

// deadlines returns how long after a command power must have started, and be full, if the readings took so long.
func (s *setup) deadlines(readings time.Duration) (starts, full time.Duration) {
	readings = min(readings, s.readingsMayTake())
	if s.slow.full == 0 {
		return maxResponseDelay - readings, maxResponseDelay - readings
	}
	return maxResponseDelay - readings, admission.Slowest - readings
}
