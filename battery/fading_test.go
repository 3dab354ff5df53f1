package battery_test

import (
	"testing"
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Promises 6 and 7. The line is cut, so nobody takes the share away as it fades (H3101).
func TestFadingEndsWithTheShare(t *testing.T) {
	for name, c := range map[string]struct {
		lent  unit.Watts
		waits time.Duration
	}{"the lease ends": {rating, time.Minute}, "an opt-out": {0, time.Second}, "less is lent": {100, time.Second}} {
		for _, side := range []plan.Side{plan.Low, plan.High} {
			h := regulating(t, 6000, 2000, 0, 0)
			h.sides[plan.Low].cut, h.stored = true, []float64{reserve + 150*wattHour, capacity - 150*wattHour}[side]
			h.run(80*time.Second, side.Frequency(49_905))
			h.want("the line as it fades", -side.Draw(h.order.Line), 1300, 1500)
			h.sides[plan.Low].lent = c.lent
			h.run(c.waits, plan.Nominal)
			most := c.lent % rating
			for range 60 {
				h.run(time.Second, plan.Nominal)
				h.want("the line once "+name+",", h.order.Line, -most, most)
			}
		}
	}
}

// Promises 1 and 2. The store runs low, and is then back at once, as when its owner moves the reserve (H3103).
func TestWhatIsOfferedAfterFadingIsGiven(t *testing.T) {
	for _, side := range []plan.Side{plan.Low, plan.High} {
		h := regulating(t, 6000, 0, 3000, 3000)
		h.run(2*time.Second, side.Frequency(49_500))
		h.stored = []float64{reserve + 200*wattHour, capacity - 200*wattHour}[side]
		h.run(70*time.Second, side.Frequency(49_500))
		h.stored = 6000 * wattHour
		h.run(5*time.Second, side.Frequency(49_500))
		h.want("the response", h.order.Gives[side], 2200, 2400)
		h.want("the offer while that is cut", h.sides[side].Offer(h.now), 0, 0)
		h.run(time.Minute, plan.Nominal)
		h.wantShares("afterwards", 0, 3000, 3000)
		h.run(2*time.Second, side.Frequency(49_500))
		h.want("the next response", h.order.Gives[side], 3000, 3000)
	}

	h := regulating(t, 6000, 2000, 0, 0)
	h.sides[plan.Low].cut, h.stored = true, reserve+150*wattHour
	h.run(time.Minute, 49_900)
	h.sides[plan.Low].cut, h.stored = false, 6000*wattHour
	h.run(time.Minute, 49_900)
	h.wantShares("once the store is back", 2000, 0, 0)
	h.want("the line", h.order.Line, -2000, -2000)
}
