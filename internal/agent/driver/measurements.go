package driver

import (
	"context"
	"io"
	"slices"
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
	// A sensor's refresh is judged by its last periodsKept periods. It takes leastPeriods to show that it is slow.
	periodsKept, leastPeriods = 32, 8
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
	// periods are times in which the value changed twice. So each is longer than the sensor's refresh, however late a poll was.
	periods []time.Duration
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
			m.noteChange()
		}
		m.asked, next = asked, asked.Add(watchEvery)
		if changed || asked.Sub(m.passed) >= m.stands() {
			m.last, m.passed = f, asked
			return f, nil
		}
	}
	return 0, ctx.Err()
}

func (m *Measurements) noteChange() {
	if !m.since.IsZero() {
		m.periods = append(m.periods[max(len(m.periods)+1-periodsKept, 0):], time.Since(m.since))
	}
	m.since = m.asked
}

// stands returns how long one measurement can stand. It allows a quarter for a sensor that is not regular.
func (m *Measurements) stands() time.Duration {
	if len(m.periods) == 0 {
		return slowestRefresh
	}
	refresh := slices.Min(m.periods)
	if refresh > slowestRefresh && len(m.periods) >= leastPeriods {
		return refresh + refresh/4
	}
	return min(refresh+refresh/4, slowestRefresh)
}
