package battery_test

import (
	"testing"
	"time"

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
