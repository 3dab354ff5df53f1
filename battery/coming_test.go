package battery_test

import (
	"testing"
	"time"

	"prearm/battery"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Promise 9.
func TestNoSaleMakesABatteryChargeInOneStep(t *testing.T) {
	h := newHome(t, 2000, rating, 0)
	h.run(time.Minute, 50_000)
	h.sides[plan.Low].coming = battery.Sale{Slices: fcrD(rating)}
	h.run(30*time.Second, 50_000)
	h.want("the draw after half a minute", h.draw, 450, 500)
	h.run(5*time.Minute, 49_890)
	h.run(31*time.Second, 50_000)
	h.want("the draw half a minute after a dip", h.draw, 950, 1025)
	h.run(3*time.Minute, 50_000)
	h.want("the draw three minutes later", h.draw, 3950, 4025)
}

func TestWhatABatterySaysItCouldOfferItDoesWithItsNotice(t *testing.T) {
	for name, c := range map[string]struct {
		lentBack unit.Watts
		long     int
		want     unit.Watts
	}{"by its power": {0, 0, rating}, "both ways": {rating, 0, 4166}, "by its half of the store": {rating, 2, 3600}} {
		for _, side := range []plan.Side{plan.Low, plan.High} {
			var lent [2]unit.Watts
			lent[side], lent[plan.High-side] = rating, c.lentBack
			h, sustain := newHome(t, []float64{2000, 10_000}[side], lent[plan.Low], lent[plan.High]), checkin.LongSustains[c.long]
			h.in.Wish = side.Draw(-rating)
			h.run(2*time.Second, 50_000)
			reach := h.manager.Equipment(side, rating, &h.in).Reach[c.long]
			h.want(name+": its reach", reach, c.want, c.want)
			slices := battery.Slices{battery.Event: {Watts: reach, Terms: battery.TermsOf(plan.Curve{}, sustain)}}
			h.sides[side].coming = battery.Sale{Slices: slices, Starts: h.now.Add(plan.Notice(sustain))}
			h.run(plan.Notice(sustain), 50_000)
			e := h.manager.Equipment(side, rating, &h.in)
			h.want(name+": its offer", e.Baseline+e.Yields-e.Longer[c.long], reach, rating)
		}
	}
}

func TestASmallStepThatIsNotYetObeyedIsNoOffset(t *testing.T) {
	h := newHome(t, 2000, rating, 0)
	h.run(time.Minute, 50_000)
	h.in.Wish = 25
	h.step()
	h.in.Read++
	if h.step(); h.order.Draw != 25 || h.order.Offset != 0 {
		t.Errorf("the order is %+v", h.order)
	}
}

// Frequency is normal for a moment in many a shallow response.
func TestRestoringDoesNotRiseInAResponse(t *testing.T) {
	h := newHome(t, 4000, rating, 0)
	h.sides[plan.Low].wants = 3000
	h.run(time.Minute, 50_000)
	h.stored = reserve + 1000*wattHour
	h.sides[plan.Low].wants = 2000
	h.run(time.Second, 49_880)
	h.stored -= 300 * wattHour
	for range 200 {
		h.run(300*time.Millisecond, 49_880)
		h.run(300*time.Millisecond, 49_910)
	}
	h.want("restoring", h.order.Restoring, 0, 0)
	h.run(10*time.Second, 50_000)
	h.want("restoring after the response", h.order.Restoring, 50, 600)
}
