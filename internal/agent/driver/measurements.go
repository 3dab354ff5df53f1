package driver

import (
	"context"
	"io"
	"time"

	"prearm/internal/sys/clock"
	"prearm/protocol/unit"
)

const (
	// leastSpacing is the least time between two measurements that are passed on. It is a little under PollEvery,
	// so that the polls catch up with a sensor that measures so often.
	leastSpacing = 47 * time.Millisecond
	// watchEvery is the time between polls while a measurement is awaited, and so about how late one can be dated.
	watchEvery = 10 * time.Millisecond
	// slowestRefresh is the longest that a sensor is taken to keep a measurement, until it has shown that it is slower.
	slowestRefresh = 1400 * time.Millisecond
	// It takes leastChanges to show that a sensor is slow.
	leastChanges = 8
)

// A Polled sensor gives its latest measurement whenever it is asked, however old that is.
type Polled interface {
	Poll() (unit.Millihertz, error)
	io.Closer
}

// Measurements gives each of a polled sensor's measurements once, as soon as it is made. A repeat that was taken
// for a new measurement would date a dip late, and let one wild value through a median.
type Measurements struct {
	Polled
	last   unit.Millihertz
	passed time.Time // when last was passed on
	// asked is when the last good poll began. The value last was measured after the time since.
	asked, since time.Time
	changes      Changes
}

// NewMeasurements polls nothing yet.
func NewMeasurements(sensor Polled) *Measurements { return &Measurements{Polled: sensor} }

// Frequency waits until the value changes, or has stood for so long that it must have been measured again.
func (m *Measurements) Frequency(ctx context.Context) (unit.Millihertz, error) {
	for next := m.passed.Add(leastSpacing); clock.Sleep(ctx, time.Until(next)); {
		asked := time.Now()
		f, err := m.Poll()
		if err != nil {
			return 0, err
		}
		changed := f != m.last
		if changed {
			m.noteChange(f)
		}
		m.asked, next = asked, asked.Add(watchEvery)
		if changed || asked.Sub(m.passed) >= m.stands() {
			m.last, m.passed = f, asked
			return f, nil
		}
	}
	return 0, ctx.Err()
}

func (m *Measurements) noteChange(f unit.Millihertz) {
	if !m.since.IsZero() {
		m.changes.Add(m.last, f, time.Since(m.since))
	}
	m.since = m.asked
}

// stands returns how long one measurement can stand. It allows a quarter for a sensor that is not regular.
func (m *Measurements) stands() time.Duration {
	if len(m.changes) == 0 {
		return slowestRefresh
	}
	refresh := m.changes.Quickest()
	if refresh > slowestRefresh && len(m.changes) >= leastChanges && m.changes.SkipValues() {
		return refresh + refresh/4
	}
	return min(refresh+refresh/4, slowestRefresh)
}
