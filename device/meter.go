package device

import (
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const (
	// SamplePeriod is the longest that a shell should leave between readings.
	SamplePeriod = 50 * time.Millisecond

	// filterDelay is how long the median takes to follow a change.
	filterDelay = 2 * SamplePeriod

	// StaleAfter is how long a device goes without a reading before it withdraws its offer. After that
	// it could no longer promise to act within a second.
	StaleAfter = time.Second
)

// A meter filters the frequency by the median of the last five readings, so that two outliers in a row
// trigger nothing.
type meter struct {
	recent    [4]unit.Millihertz
	frequency unit.Millihertz
	// sawCalm says that there has been no gap in the readings since frequency was last above
	// plan.Release for a second. Without it, a dip may have begun unseen.
	sawCalm   bool
	gapMillis uint16       // between the last two readings, if they were under StaleAfter apart
	staleAt   unit.Instant // StaleAfter from the last reading; never, once that has passed
	// lastLowOrUnknown is the last time that frequency was at or below plan.Release, or was not being read.
	lastLowOrUnknown unit.Instant
}

func newMeter(now unit.Instant, band plan.Band) meter {
	f := band.Nominal()
	return meter{recent: [4]unit.Millihertz{f, f, f, f}, frequency: f, staleAt: never, lastLowOrUnknown: now}
}

func (m *meter) add(now unit.Instant, reading unit.Millihertz, band plan.Band) {
	a, b, c, d := m.recent[0], m.recent[1], m.recent[2], m.recent[3]
	m.recent = [4]unit.Millihertz{b, c, d, reading}
	// These are the middle two of the four older readings, in either order.
	p, q := max(min(a, b), min(c, d)), min(max(a, b), max(c, d))
	m.frequency = max(min(p, q), min(max(p, q), reading))

	m.gapMillis = 0
	if m.live(now) {
		m.gapMillis = uint16(now.Sub(m.lastReading()).Milliseconds())
	}
	switch {
	case !m.live(now):
		m.lastLowOrUnknown = now
		m.sawCalm = false
	case m.frequency <= band.Release():
		m.lastLowOrUnknown = now
	case now.Sub(m.lastLowOrUnknown) >= plan.ReleaseDwell:
		m.sawCalm = true
	}
	m.staleAt = now.Add(StaleAfter)
}

// extraDelay is how much longer the median takes to follow a change than at SamplePeriod.
func (m *meter) extraDelay() time.Duration {
	return max(2*time.Duration(m.gapMillis)*time.Millisecond-filterDelay, 0)
}

func (m *meter) live(now unit.Instant) bool { return now < m.staleAt && m.staleAt != never }

// expire notes that the readings have stopped, if they have.
func (m *meter) expire(now unit.Instant) {
	if now >= m.staleAt {
		m.lastLowOrUnknown = m.staleAt.Add(-StaleAfter)
		m.staleAt = never
	}
}

// highFor returns how long frequency has been seen above plan.Release.
func (m *meter) highFor(now unit.Instant) time.Duration {
	if !m.live(now) {
		return 0
	}
	return m.lastReading().Sub(m.lastLowOrUnknown)
}

// lastReading returns when a live meter was last read.
func (m *meter) lastReading() unit.Instant { return m.staleAt.Add(-StaleAfter) }

// blindAt returns when an activation ends for lack of readings: 10 s after the last one. It returns
// never while the readings go on.
func (m *meter) blindAt() unit.Instant {
	if m.staleAt != never {
		return never
	}
	return m.lastLowOrUnknown.Add(plan.BlindTimeout)
}
