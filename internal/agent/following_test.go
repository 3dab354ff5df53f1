package agent

import (
	"context"
	"fmt"
	"testing"
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Promise 1. The line steps with each dip, and its schedule may step all the time. Neither hides a battery that has slowed (H3118),
// and neither is held against one that ramps as its probe found.
func TestABatterysSpeedIsJudgedBesideTheLineAndARestlessSchedule(t *testing.T) {
	probed := Findings{Refresh: 0.05, ToStart: 0.4, ToFull: 1.5}
	for _, c := range []struct {
		slows      bool
		line, step unit.Watts
	}{{true, 1000, 0}, {true, 0, 500}, {true, 1000, 500}, {false, 1400, 0}, {false, 1000, 500}} {
		inBubble(t, fmt.Sprint(c), func(t *testing.T) {
			h := &sharedHome{home: newHome(t)}
			h.line, h.limits.Continuous, h.stored = c.line, true, h.stored*3/4
			battery, actuation := &sluggard{home: h.home, dead: 2 * time.Second}, 200*ms
			if !c.slows {
				h.slow, h.meterLag, actuation = probed.slowness(), probed.ToFull.Duration(), probed.actuation()
				battery.dead, battery.ramp = 200*ms, 1500*ms
			}
			h.startOn(battery, actuation)
			for i := range unit.Watts(120) {
				h.wish(i%3*c.step, time.Hour)
				h.grid(plan.Nominal+50, time.Second)
			}
			if s := h.status(); s.Share != share || c.line > 0 && s.Continuous.Share != c.line {
				t.Fatalf("before the dip: %+v, %+v", s, s.Continuous)
			}
			h.grid(dip, 8*time.Second)
			if h.grid(plan.Nominal, time.Minute); h.now().wasLate != c.slows || (h.status().Offer == 0) != c.slows {
				t.Errorf("after it: %+v", h.status())
			}
		})
	}
}

// A coldBattery gives no more than 500 W.
type coldBattery struct{ mortal }

func (b coldBattery) Hold(ctx context.Context, w unit.Watts, revert time.Duration) error {
	return b.mortal.Hold(ctx, max(w, -500), revert)
}

// Promise 2 (H3102).
func TestABatteryThatStoppedShortOfAScheduleOffersNoMoreWithoutIt(t *testing.T) {
	inBubble(t, "for a quarter of an hour", func(t *testing.T) {
		h := newSharedHome(t, 80)
		h.startOn(coldBattery{mortal{h.plant, h.home}}, 200*ms)
		h.wish(-4000, 30*time.Second)
		if h.pass(14 * time.Minute); h.status().Offer != 500 || h.status().Sharing.Source != FromInverter {
			t.Errorf("%+v", h.status())
		}
		if h.pass(2 * time.Minute); h.status().Offer != rating {
			t.Errorf("later: %+v", h.status())
		}
	})
}
