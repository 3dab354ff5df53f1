package agent

import (
	"fmt"
	"math"
	"testing"
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// regulatingHome is armed with its share for dips, follows a schedule, and has been offered 1 kW of FCR-N.
func regulatingHome(t *testing.T, allowed bool) *sharedHome {
	h := newSharedHome(t, 60)
	h.line, h.limits.Continuous = 1000, allowed
	h.start().wish(200, 24*time.Hour)
	h.pass(2 * time.Minute)
	return h
}

// wantNear allows for the sensor's last digit, which wavers.
func (h *sharedHome) wantNear(want unit.Watts, when string) {
	h.t.Helper()
	if got := h.plant.draw(); max(got-want, want-got) > 20 {
		s := h.status()
		h.t.Errorf("%s it draws %d W, want %d; status %+v, continuous %+v", when, got, want, s, s.Continuous)
	}
}

func TestAContinuousProduct(t *testing.T) {
	inBubble(t, "is followed both ways, beside a response, and tallied", func(t *testing.T) {
		h := regulatingHome(t, true)
		h.grid(49_950, time.Second)
		h.wantNear(200-500, "under 50 Hz")
		h.wantPage("GET", "/status.json", `"continuous":{"product":"nordic-fcr-n","share_w":1000`)
		h.wantPage("GET", "/", "It gives or takes up to</dt><dd>1.00 kW")
		h.grid(50_080, time.Second)
		h.wantNear(200+800, "over 50 Hz")
		h.grid(dip, 12*time.Second)
		h.wantNear(200-1000-share, "in a dip")
		h.grid(50_000, 20*time.Minute)
		if r := h.now().reports; len(r) != 1 || math.Abs(r[0].Energy.Joules()/float64(share)/12-1) > 0.1 {
			t.Errorf("it reported %+v, want 12 s of its share", r)
		}
		var up, owed unit.Watts
		for _, tally := range h.now().tallies {
			up, owed = up+tally.Up, owed+tally.OwedUp
		}
		if owed < 13 || owed > 15 || up < owed-1 || up > owed {
			t.Errorf("its tallies are %+v, want 12.5 kJ upwards", h.now().tallies)
		}
	})
	for side, hz := range map[plan.Side]unit.Millihertz{plan.Low: dip, plan.High: 50_600} {
		inBubble(t, fmt.Sprintf("takes nothing from a report of the %v side when its share moves", side), func(t *testing.T) {
			h := newSharedHome(t, 55)
			h.down, h.line, h.limits.Continuous = newHome(t), 100, true
			h.start().wish(0, time.Hour)
			h.pass(2 * time.Minute)
			h.grid(hz, 2*time.Second)
			for _, line := range []unit.Watts{900, 100, 900} {
				h.set(func(f *facts) { f.line = line })
				h.pass(time.Minute)
				h.wantNear(side.Draw(-line-share), "with its new share")
			}
			h.grid(50_000, time.Minute)
			r := [...]*home{h.home, h.down}[side].now().reports
			if len(r) != 1 {
				t.Fatalf("it reported %+v", r)
			}
			for _, p := range r[0].Power {
				if p.After > 2*time.Second && p.After < 3*time.Minute && max(p.Watts-share, share-p.Watts) > share/50 {
					t.Errorf("it reported %d W after %v, and gave %d W", p.Watts, p.After, share)
				}
			}
		})
	}
	inBubble(t, "needs the owner's word, and ends with it", func(t *testing.T) {
		h := regulatingHome(t, false)
		h.grid(49_950, time.Second)
		h.wantDraw(200, "unasked,")
		h.wantPage("GET", "/", "you have not allowed it")
		if answer := h.request("POST", "/limits", "continuous=perhaps"); answer.Code < 400 {
			t.Errorf("got %d: %s", answer.Code, answer.Body)
		}
		h.request("POST", "/limits", "continuous=true")
		h.pass(2 * time.Minute)
		h.wantNear(200-500, "once it is allowed")
		h.request("POST", "/limits", "continuous=false")
		h.pass(time.Second)
		h.wantDraw(200, "a second after it is forbidden")
		h.pass(2 * time.Second)
		if c := h.now().last.Continuous; c.Product == 0 || c.Offer != 0 || c.Reach != 0 {
			t.Errorf("the cluster was last told %+v", c)
		}
	})
	inBubble(t, "ends with its lease, or with the schedule", func(t *testing.T) {
		h := regulatingHome(t, true)
		h.set(func(f *facts) { f.noUDP, f.noHTTPS = true, true })
		h.grid(49_950, lease-30*time.Second)
		h.wantNear(200-500, "cut off,")
		h.pass(31 * time.Second)
		h.wantDraw(200, "after the lease")
		h.set(func(f *facts) { f.noUDP = false })
		h.pass(5 * time.Minute)
		h.wantNear(200-500, "back in touch,")
		h.request("DELETE", "/schedule", "")
		h.pass(3 * time.Second)
		h.wantDraw(0, "with no schedule")
		h.wantPage("GET", "/", "the agent must be commanding the battery")
		if c := h.now().last.Continuous; c.Offer != 0 {
			t.Errorf("the cluster was last told %+v", c)
		}
	})
	inBubble(t, "leaves the other fleet's device its own response", func(t *testing.T) {
		h := newSharedHome(t, 55)
		h.down, h.line, h.limits.Continuous = newHome(t), 500, true
		h.start().wish(0, time.Hour)
		h.pass(2 * time.Minute)
		h.grid(50_600, 12*time.Second)
		h.wantNear(500+share, "in a rise")
		h.grid(50_000, time.Minute)
		if r := h.down.now().reports; len(r) != 1 || math.Abs(r[0].Energy.Joules()/float64(share)/12-1) > 0.1 {
			t.Errorf("it reported %+v, want 12 s of its share", r)
		}
	})
}
