package battery_test

import (
	"slices"
	"testing"
	"time"

	"prearm/battery"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// The battery takes half a second to obey. Meanwhile its draw is 2 kW from its new baseline, which the line did not give.
func TestALagBehindTheWishIsNoPartOfTheLine(t *testing.T) {
	h := newHome(t, 6000, rating, rating)
	h.sides[plan.Low].line, h.onTheirWay = 500, make([]unit.Watts, 4)
	h.run(time.Minute, plan.Nominal-50)
	h.in.Wish = 2000
	for range 20 {
		h.run(tick, plan.Nominal-50)
		r := h.manager.Continuous(&h.in)
		h.want("what the line is read to give", r.Baseline-r.Draw, 250, 250)
	}
	h.wantDraw("once it has obeyed", 1750)
}

// The line moves in a dip, by a new share and by a small part of its own, and the battery takes half a second to follow.
// At each reading, either product must be credited with just what the battery was told of it that long ago (promise 10).
func TestALagBehindTheLineIsNoPartOfAResponse(t *testing.T) {
	for _, side := range []plan.Side{plan.Low, plan.High} {
		h := regulating(t, 6000, 300, 400, 400)
		h.onTheirWay = make([]unit.Watts, 4)
		orders := slices.Repeat([]battery.Order{h.order}, 5)
		for _, stretch := range []struct {
			share unit.Watts
			hz    unit.Millihertz
		}{{300, 49_950}, {300, 49_700}, {1500, 49_700}, {1480, 49_600}, {200, 49_600}, {900, 49_800}, {900, 49_960}} {
			h.sides[plan.Low].line = stretch.share
			for range 150 {
				h.run(tick, side.Frequency(stretch.hz))
				obeyed := orders[0]
				orders = append(orders[1:], h.order)
				e, r := h.manager.Equipment(side, rating, &h.in), h.manager.Continuous(&h.in)
				h.want("the response", e.Baseline-e.Draw, obeyed.Gives[side], obeyed.Gives[side])
				h.want("the line's draw", r.Draw-r.Baseline, obeyed.Line, obeyed.Line)
			}
		}
	}
}

// The line is six times the response, so all of its error would be a quarter of that (promise 10).
func TestEachProductHasItsOwnPartOfAnErrorOfGain(t *testing.T) {
	for _, gain := range []int{96, 104} {
		for _, before := range []unit.Millihertz{plan.Nominal, 49_910, 50_060} {
			h := regulating(t, 6000, 1800, 600, 0)
			h.gain = gain
			h.run(time.Minute, before)
			h.run(10*time.Second, 49_700)
			e, r := h.manager.Equipment(plan.Low, rating, &h.in), h.manager.Continuous(&h.in)
			response, line := unit.Watts(300).Percent(gain), unit.Watts(1800).Percent(gain)
			h.want("the response", e.Baseline-e.Draw, response-3, response+3)
			h.want("what the line gives", r.Baseline-r.Draw, line-3, line+3)
		}
	}
}
