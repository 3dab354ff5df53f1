package settlement

import (
	"testing"
	"time"

	"prearm/internal/core/timeline"
	"prearm/protocol/unit"
)

// B1493. A dip at 20 s is closed. From 100 s on the meter has another clock for each 100 s, so many seconds ahead of its first.
func TestADipSaysHowFarItsClockWasLaterSetBack(t *testing.T) {
	for name, c := range map[string]struct {
		clocks []timeline.Millis
		want   time.Duration
	}{
		"it is never set":                 {[]timeline.Millis{0}, 0},
		"it is set back":                  {[]timeline.Millis{-20}, 20},
		"it is set on":                    {[]timeline.Millis{20}, 0},
		"a leap is undone":                {[]timeline.Millis{20, 0}, 0},
		"a step back is undone":           {[]timeline.Millis{-20, 0}, 0},
		"it drifts, and is set again":     {[]timeline.Millis{-3, -6, -9}, 3},
		"no meter can have been so fast":  {[]timeline.Millis{-80}, 0},
		"it is set on, and then far back": {[]timeline.Millis{10, -20}, 20},
	} {
		for _, restarts := range []bool{false, true} {
			var m Meter
			post := func(run timeline.RunID, ahead timeline.Millis, truth Trace) {
				for i := range truth {
					zero, now := unit.UTC(1000*ahead), truth[i].At
					trip := timeline.Tie{Clock: 7, Zero: timeline.Range{From: zero, To: zero + 2}, From: timeline.Millis(now), To: timeline.Millis(now)}
					_ = m.AddLive(run, truth[i:i+1].shifted(zero), []timeline.Tie{trip}, now) // calm is refused until a slow clock has caught up
				}
			}
			post(boot(1), 0, corners(1, 50, 20, 50, 21, 49.6, 25, 49.6, 26, 50, 100, 50).sampled(time.Second))
			m.Close(&m.Events[0])
			before := Revision{Event: m.Events[0], Late: m.Late(m.Events[0])}
			for i, ahead := range c.clocks {
				run, from := timeline.RunID{Boot: 1, Stepped: 1000 * ahead}, 100*float64(i+1)
				if restarts {
					run = boot(uint64(i + 2))
				}
				post(run, ahead, corners(from+1, 50, from+100, 50).sampled(time.Second))
			}
			now := Revision{Event: m.Events[0], Late: m.Late(m.Events[0])}
			if now.Late.Round(time.Second) != c.want*time.Second || (before.Outdated(&now) != "") != (c.want > 0) {
				t.Errorf("%s, restarting %v: the dip may be %v late, and of its revision it is said %q", name, restarts, now.Late, before.Outdated(&now))
			}
		}
	}
}
