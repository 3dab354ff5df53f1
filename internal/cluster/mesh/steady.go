package mesh

import (
	"time"

	"prearm/protocol/unit"
)

// holdoverTimeout is how long a step of a wall clock is doubted with no post
// from the meter. After that it is taken to have been a correction.
const holdoverTimeout = time.Hour

// A meterClock is the reference meter's clock, as last seen.
type meterClock struct {
	offset time.Duration // zero if it has not been seen
	seen   unit.Instant
	// direct says that the meter posted to this node. What it heard from a peer is not passed on.
	direct bool
}

func (c meterClock) live(now unit.Instant) bool {
	return c.offset != 0 && now.Sub(c.seen) < stampTimeout
}

func (c meterClock) agrees(now unit.Instant, offset time.Duration) bool {
	return c.live(now) && (c.offset-offset).Abs() <= unit.MeterTolerance
}

// longestPace is the most time between a live meter's posts. Recordings that are sent on a schedule keep pace too.
const longestPace = 15 * time.Second

// keepsPaceWith reports whether the meter's time has moved on since a recent
// post by as much as the monotonic clock, to within a half or a second.
func (c meterClock) keepsPaceWith(earlier meterClock) bool {
	between := c.seen.Sub(earlier.seen)
	return earlier.offset != 0 && between < longestPace && (c.offset-earlier.offset).Abs() < min(between/2, time.Second)
}

// shifted restates c for a monotonic clock that reads d more.
func (c meterClock) shifted(d time.Duration) meterClock {
	if c.offset == 0 {
		return meterClock{}
	}
	return meterClock{offset: c.offset - d, seen: c.seen.Add(d)}
}

// A steadyClock is a wall clock without the steps that are likely to be errors.
// Once the meter has confirmed the clock, a step is held back until the clock
// steps back, the meter sides with it, or holdoverTimeout passes. So all clocks
// may jump at once, and cluster time stays true.
type steadyClock struct {
	offset    time.Duration // of the wall clock, at the last reading
	held      time.Duration // the steps that are being left out
	confirmed bool
	// heldAt is when the clock last stepped, or the meter last sided against it.
	heldAt unit.Instant
}

// vouchesFor reports whether the meter has confirmed this clock, and it agrees with the given offset.
func (c *steadyClock) vouchesFor(offset time.Duration) bool {
	return c.confirmed && (c.offset-c.held-offset).Abs() <= unit.MeterTolerance
}

// read takes the wall clock's offset, and returns the steadied one.
func (c *steadyClock) read(now unit.Instant, offset time.Duration, meter meterClock) time.Duration {
	if step := offset - c.offset; c.confirmed && step.Abs() > unit.StepTolerance {
		c.held += step
		c.heldAt = now
	}
	c.offset = offset

	meterPrefersWall := meter.agrees(now, offset) && (meter.offset-offset).Abs() < (meter.offset-offset+c.held).Abs()
	if meterPrefersWall || c.held.Abs() <= unit.StepTolerance {
		c.held = 0
	}
	switch {
	case meter.agrees(now, offset-c.held):
		c.confirmed = true
		c.heldAt = now
	case c.held != 0 && now.Sub(c.heldAt) > holdoverTimeout:
		c.confirmed = false
		c.held = 0
	}
	return offset - c.held
}
