package battery_test

import (
	"math"
	"testing"
	"time"

	"prearm/battery"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A slow battery takes only the last of its commands. Its step of 25 W and its response of 31 W nearly cancel,
// and yet that reading shows the response. The measured week once lost it for most of a second (H2000).
func TestAResponseAboutAsLargeAsTheStepIsSeen(t *testing.T) {
	var m battery.Manager
	in := battery.Input{Wishes: true, Rating: rating, Frequency: plan.Nominal}
	in.Room[plan.Low], in.Room[plan.High] = battery.Way{Watts: rating, Energy: capacity}, battery.Way{Watts: rating, Energy: capacity}
	in.Holdings[plan.Low] = battery.Holding{Lent: rating, Event: fcrD(1000)[battery.Event]}
	gives := func(after time.Duration) unit.Watts {
		in.Read = in.Read.Add(after)
		m.Step(in.Read, &in)
		e := m.Equipment(plan.Low, rating, &in)
		return e.Baseline - e.Draw
	}
	for range 10 {
		gives(time.Second)
	}
	in.Wish = 25
	gives(tick)
	in.Holdings[plan.Low].Busy, in.Holdings[plan.Low].Asked = true, 31
	if w := gives(tick); w != 0 {
		t.Errorf("before it has moved, it is taken to give %d W", w)
	}
	in.Draw = 25 - 31
	if w := gives(tick); w != 31 {
		t.Errorf("once it has obeyed, it is taken to give %d W", w)
	}
}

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
