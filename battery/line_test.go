package battery_test

import (
	"math"
	"math/rand/v2"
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

// The share steps every 15 s through a dip, by many times the response. Each battery is as slow as its product allows.
func TestASlowOrNoisyBatteryHasItsPowerSplitRightly(t *testing.T) {
	for name, c := range map[string]struct {
		product plan.ContinuousProduct
		ticks   int
		ramps   bool
		noise   int
	}{
		"late": {plan.FCRN, 24, false, 0}, "later": {plan.ContinentalFCR, 90, false, 0},
		"late and noisy": {plan.FCRN, 24, false, 10}, "ramping and noisy": {plan.FCRN, 24, true, 10},
	} {
		var m battery.Manager
		in := battery.Input{Wishes: true, Rating: rating, Frequency: plan.Nominal}
		in.Room = battery.Room{{Watts: rating, Energy: capacity}, {Watts: rating, Energy: capacity}}
		h, rng := &in.Holdings[plan.Low], rand.New(rand.NewPCG(1, 2))
		*h = battery.Holding{Lent: rating, Event: fcrD(400)[battery.Event], Continuous: battery.Symmetric{Product: c.product, Watts: 100}}
		orders := make([]battery.Order, c.ticks)
		var gave, credited [2]float64 // the response, and the line
		for i := range 1500 {
			if i >= 300 && i%150 == 0 {
				share := unit.Watts(100 + rng.IntN(2000))
				h.Continuous.Watts, h.Continuous.Asked, h.Busy = share, share, true
			}
			if h.Busy && i%10 == 0 {
				h.Asked = unit.Watts(180 + rng.IntN(40))
			}
			obeyed := orders[:1]
			if c.ramps {
				obeyed = orders
			}
			var response, line float64
			for _, o := range obeyed {
				response, line = response+float64(o.Gives[plan.Low])/float64(len(obeyed)), line-float64(o.Line)/float64(len(obeyed))
			}
			in.Read, in.Draw = in.Read.Add(tick), unit.Watts(rng.IntN(2*c.noise+1)-c.noise)-unit.Watts(response+line)
			orders = append(orders[1:], m.Step(in.Read, &in))
			e, r := m.Equipment(plan.Low, rating, &in), m.Continuous(&in)
			gave = [2]float64{gave[0] + response, gave[1] + line}
			credited = [2]float64{credited[0] + float64(max(e.Baseline-e.Draw, 0)), credited[1] + float64(r.Baseline-r.Draw)}
		}
		if math.Abs(credited[0]/gave[0]-1) > 0.02 || math.Abs(credited[1]/gave[1]-1) > 0.02 {
			t.Errorf("%s: the response and the line are credited with %.0f, and gave %.0f", name, credited, gave)
		}
	}
}

// A response is on its way to the battery when its first share comes. Or the line gives way to the response by just so much
// that a command has the draw of an earlier one, which the battery skipped. Both once cost the response its credit (promise 10).
func TestAResponseIsCreditedWhenAShareBeginsOrEndsBesideIt(t *testing.T) {
	type sale struct{ share, asked unit.Watts }
	for name, c := range map[string]struct {
		told  []sale     // for 200 ms each
		skips unit.Watts // it never obeys a command with this response
	}{
		"a first share":   {told: []sale{{0, 0}, {0, 1200}, {1000, 1200}}, skips: -1},
		"the same, twice": {told: []sale{{100, 0}, {100, 50}, {100, 50}, {100, 50}, {100, 50}, {900, 300}, {200, 300}, {200, 1000}}, skips: 300},
	} {
		var m battery.Manager
		in := battery.Input{Wishes: true, Rating: rating, Frequency: plan.Nominal}
		in.Room = battery.Room{{Watts: rating, Energy: capacity}, {Watts: rating, Energy: capacity}}
		h := &in.Holdings[plan.Low]
		*h = battery.Holding{Lent: rating, Event: fcrD(1200)[battery.Event], Continuous: battery.Symmetric{Product: plan.FCRN}}
		orders, obeyed := make([]battery.Order, 5), battery.Order{}
		for i := range 150 {
			now := c.told[min(max(i-50, 0)/2, len(c.told)-1)]
			h.Continuous.Watts, h.Continuous.Asked, h.Asked, h.Busy = now.share, now.share, now.asked, now.asked > 0
			if o := orders[0]; o.Gives[plan.Low] != c.skips {
				obeyed = o
			}
			in.Read, in.Draw = in.Read.Add(tick), obeyed.Draw
			orders = append(orders[1:], m.Step(in.Read, &in))
			if e := m.Equipment(plan.Low, rating, &in); e.Baseline-e.Draw != obeyed.Gives[plan.Low] && i > 50 {
				t.Errorf("%s: at tick %d the response is credited with %d W, and gives %d W", name, i, e.Baseline-e.Draw, obeyed.Gives[plan.Low])
			}
		}
	}
}
