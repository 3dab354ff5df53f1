package refmeter

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/agent/driver"
	"prearm/internal/core/settlement"
	"prearm/protocol/unit"
)

// A register holds the latest of a sensor's measurements, which it makes once in each period.
type register struct {
	zero          time.Time
	period, phase time.Duration
	noise         uint64
	grid          func(time.Duration) unit.Millihertz
}

func (r register) Poll() (unit.Millihertz, error) {
	time.Sleep(time.Millisecond)
	n := (time.Since(r.zero) - r.phase) / r.period
	return r.grid(n*r.period+r.phase) + unit.Millihertz(rand.NewPCG(uint64(n), 1).Uint64()%r.noise), nil
}

func (register) Close() error { return nil }

// play runs a meter on the sensor for a minute, and returns the events and the log.
func (r register) play(t *testing.T) (zero time.Time, events []settlement.Event, log string) {
	synctest.Test(t, func(t *testing.T) {
		var books settlement.Meter
		var lines strings.Builder
		time.Sleep(48 * time.Hour)
		r.zero = time.Now()
		m := meterOf(t, &books, t.TempDir(), r.zero, stepAt(0, 0, 0))
		m.Read, m.Log = driver.NewMeasurements(r).Frequency, slog.New(slog.NewTextHandler(&lines, nil))
		runUntil(t, m, r.zero.Add(time.Minute))
		events, log = books.Events, lines.String()
	})
	return r.zero, events, log
}

// gentleDip falls by 0.4 Hz in 4 s, crosses plan.Trigger at 32 s, and steps back at 45 s.
func gentleDip(at time.Duration) unit.Millihertz {
	if at < 30*time.Second || at > 45*time.Second {
		return 50_000
	}
	return max(50_000-unit.Millihertz((at-30*time.Second)/(10*time.Millisecond)), 49_600)
}

func TestASensorThatIsPolledFasterThanItMeasuresDatesADipRightly(t *testing.T) {
	const ms = time.Millisecond
	for _, period := range []time.Duration{ms, 50 * ms, 200 * ms, 500 * ms, 1000 * ms} {
		for _, phase := range []time.Duration{0, period / 3} {
			zero, events, _ := register{period: period, phase: phase, noise: 2, grid: gentleDip}.play(t)
			if len(events) != 1 || !events[0].Over || (events[0].Crossing.Time().Sub(zero)-32*time.Second).Abs() > 30*ms {
				t.Errorf("with a measurement every %v from %v, a crossing at %v makes the events %+v", period, phase, unit.FromTime(zero.Add(32*time.Second)), events)
			}
		}
	}
}

func TestOneWildMeasurementOfAPolledSensorMakesNoEvent(t *testing.T) {
	const ms = time.Millisecond
	for _, period := range []time.Duration{50 * ms, 150 * ms, 200 * ms, 1000 * ms} {
		for _, wild := range []time.Duration{3 * period, 30 * time.Second} {
			_, events, _ := register{period: period, noise: 5, grid: func(at time.Duration) unit.Millihertz {
				if at == wild {
					return 49_000
				}
				return 50_000
			}}.play(t)
			if len(events) > 0 {
				t.Errorf("with a measurement every %v, a wild one at %v makes the events %+v", period, wild, events)
			}
		}
	}
}

func TestAPolledSensorThatMeasuresTooSeldomIsSaidToBeTooSlow(t *testing.T) {
	_, events, log := register{period: 2 * time.Second, noise: 40, grid: gentleDip}.play(t)
	if len(events) > 0 || !strings.Contains(log, "use a faster sensor") {
		t.Errorf("the events are %+v, and the log %q", events, log)
	}
}

// The sensor measures twenty times a second, to 10 mHz, so its value changes only every 3 s until the dip at 50 s.
func TestAFastPolledSensorIsNotTakenForASlowOneOnASteadyGrid(t *testing.T) {
	zero, events, log := register{period: 50 * time.Millisecond, noise: 1, grid: func(at time.Duration) unit.Millihertz {
		if at < 50*time.Second {
			return 50_000 + 10*unit.Millihertz(at/(3*time.Second)%2)
		}
		return max(50_000-10*unit.Millihertz((at-50*time.Second)/(2500*time.Microsecond)), 49_600)
	}}.play(t)
	if len(events) != 1 || (events[0].Crossing.Time().Sub(zero)-50050*time.Millisecond).Abs() > 30*time.Millisecond || strings.Contains(log, "use a faster sensor") {
		t.Errorf("the events are %+v, and the log %q", events, log)
	}
}
