package battery_test

import (
	"math"
	"testing"
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// The battery takes half a second to obey, and its wish steps against the response just before the dip.
// It gives the same response as one that had the new wish all along, so it must report the same (H2000).
func TestALagBehindTheWishIsNotReportedAsDelivered(t *testing.T) {
	for _, side := range []plan.Side{plan.Low, plan.High} {
		reported := func(from, to unit.Watts, before time.Duration) float64 {
			h := newHome(t, 6000, rating, rating)
			h.sides[side].wants, h.onTheirWay, h.in.Wish = 1000, make([]unit.Watts, 4), side.Draw(from)
			h.run(time.Minute, plan.Nominal)
			h.in.Wish = side.Draw(to)
			h.run(before, plan.Nominal)
			h.run(5*time.Second, side.Frequency(49_500))
			h.run(time.Minute, plan.Nominal)
			if r := h.sides[side].reports; len(r) != 1 || r[0].Baseline != to {
				t.Fatalf("it reported %+v, want one response from %d W", r, to)
			}
			return h.sides[side].reports[0].Energy.Joules()
		}
		want := reported(0, 0, tick)
		for _, step := range [][2]unit.Watts{{-2000, 4000}, {0, 500}, {3000, -2000}} {
			for before := tick; before <= 7*tick; before += tick {
				if got := reported(step[0], step[1], before); math.Abs(got/want-1) > 0.001 {
					t.Errorf("%v side: after a step of %v W, %v before the dip, it reported %.0f J, want %.0f J", side, step, before, got, want)
				}
			}
		}
	}
}
