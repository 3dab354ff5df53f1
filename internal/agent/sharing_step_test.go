package agent

import (
	"fmt"
	"math"
	"testing"
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A battery that takes 1.5 s over its rating is still on its way to a new wish when a dip comes.
// It must report only its response (H2000), and must not be taken for one that has slowed down (H2002).
func TestASlowBatteryWhoseWishStepsJustBeforeADip(t *testing.T) {
	probed := Findings{Refresh: 0.05, ToStart: 0.4, ToFull: 1.5}
	for _, step := range [][2]unit.Watts{{4400, -1900}, {-1900, 4400}, {0, -1900}, {0, 2000}} {
		for _, before := range []time.Duration{50 * ms, 500 * ms, 1500 * ms} {
			inBubble(t, fmt.Sprint(step, before), func(t *testing.T) {
				h := &sharedHome{home: newHome(t)}
				h.slow, h.meterLag = probed.slowness(), probed.ToFull.Duration()
				battery := &sluggard{home: h.home, dead: 200 * ms, ramp: 1500 * ms}
				// The twin is given the wishes alone, so the difference between the two is the response.
				twin := &sluggard{home: h.home, dead: battery.dead, ramp: battery.ramp}
				h.startOn(battery, probed.actuation())
				for i, lasts := range []time.Duration{30 * time.Second, before} {
					h.wish(step[i], time.Hour)
					twin.order(time.Now(), -step[i])
					h.pass(lasts)
				}
				var joules float64
				for i := 0; h.status().Unsaved == 0; i++ {
					hz := plan.Nominal
					if i < 1000 {
						hz = dip
					}
					h.grid(hz, 10*ms)
					with, _ := battery.Read(t.Context())
					without, _ := twin.Read(t.Context())
					joules += float64(without.Draw-with.Draw) / 100
				}
				h.pass(time.Minute)
				r := h.now().reports
				if len(r) != 1 || math.Abs(r[0].Energy.Joules()/joules-1) > 0.02 {
					t.Errorf("it gave %.0f J, and reported %+v", joules, r)
				}
				if s := h.status(); s.Mode != Armed || len(s.Notes) > 0 {
					t.Errorf("afterwards its status is %+v", s)
				}
			})
		}
	}
}
