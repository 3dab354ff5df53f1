package battery_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Two fleets share a battery, and neither hears of the other's plans. Each changes what it wants at any moment, its replies
// cross the other's, and it may be cut off. Whatever they count on must fit the battery all at once (promise 2).
func TestNoWattOrWattHourIsPromisedTwice(t *testing.T) {
	var allSold int
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 64))
			storeWh := 2000 + 6000*rng.Float64()
			h := newHome(t, reserve/wattHour+storeWh*(0.3+0.4*rng.Float64()), rating, rating)
			h.full = reserve + storeWh*wattHour
			low, high := &h.sides[plan.Low], &h.sides[plan.High]
			wanted := func(most unit.Watts) unit.Watts { return 1 + most*unit.Watts(rng.IntN(3))/2 }
			low.confirms, high.confirms = true, true
			for round := range 12 {
				low.cut, high.cut = round%4 != 0 && rng.IntN(4) == 0, round%4 != 0 && rng.IntN(2) == 0 // for less than a lease
				low.line, low.wants, high.wants = wanted(2400), wanted(rating), wanted(rating)
				low.delay, high.delay = time.Duration(rng.IntN(8))*tick, time.Duration(rng.IntN(8))*tick
				h.in.Wish = unit.Watts(rng.IntN(3)-1) * rating
				hz := plan.Nominal + unit.Millihertz(rng.IntN(181)-90)
				for range 100 + rng.IntN(200) {
					if h.run(tick, hz); h.promisedTwice() != "" {
						t.Fatalf("at %v, %d W of FCR-N, %d W upwards and %d W downwards are counted on: %s", h.now.Sub(0), low.countsLine, low.counts, high.counts, h.promisedTwice())
					}
				}
				if min(low.countsLine, low.counts, high.counts) > 500 {
					allSold++
				}
			}
		})
	}
	if allSold < 20 {
		t.Errorf("all three products were sold at once only %d times", allSold)
	}
}

// promisedTwice returns what the battery lacks for all that is counted on. A device keeps silent about the last 2% of a share.
// The figures are the operators': FCR-N keeps 34% for restoring and an hour each way, and FCR-D 20% the other way and 25 minutes.
func (h *home) promisedTwice() string {
	counted := func(w unit.Watts) float64 { return 0.97 * float64(w) }
	line, events := counted(h.sides[plan.Low].countsLine), [...]float64{counted(h.sides[plan.Low].counts), counted(h.sides[plan.High].counts)}
	for side, left := range [...]float64{h.stored - reserve, h.full - h.stored} {
		if watts := 1.34*line + events[side] + 0.2*events[1-side]; watts > float64(rating) {
			return fmt.Sprintf("the %v side needs %.0f W", plan.Side(side), watts)
		}
		if joules := 25*60*events[side] + 5*60*line; joules > left { // the line's charge wanders, until it fades
			return fmt.Sprintf("the %v side needs %.0f Wh, and has %.0f", plan.Side(side), joules/wattHour, left/wattHour)
		}
	}
	if joules := 2*60*60*line + 25*60*(events[0]+events[1]); joules > h.full-reserve {
		return fmt.Sprintf("the store needs %.0f Wh, and has %.0f", joules/wattHour, (h.full-reserve)/wattHour)
	}
	return ""
}
