package agent

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"prearm/internal/agent/driver"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A quirky plant draws natural by itself. Under a command it charges at no more than takes, and rests at zero for so long before it
// discharges after charging, or charges after discharging. With a ramp, it moves by no more than that in a second.
type quirky struct {
	*plant
	natural, takes                unit.Watts
	beforeDischarge, beforeCharge time.Duration
	charged, discharged           time.Time
	most                          unit.Watts
	ramp, drew                    unit.Watts
	read                          time.Time
}

func (q *quirky) Read(ctx context.Context) (driver.State, error) {
	s, err := q.plant.Read(ctx)
	if s.Draw = min(s.Draw, cmp.Or(q.takes, rating)); !s.Held {
		s.Draw = q.natural
	}
	switch {
	case s.Draw < 0 && time.Since(q.charged) < q.beforeDischarge, s.Draw > 0 && time.Since(q.discharged) < q.beforeCharge:
		s.Draw = 0
	case s.Draw < 0:
		q.discharged = time.Now()
	case s.Draw > 0:
		q.charged = time.Now()
	}
	if q.ramp > 0 && !q.read.IsZero() {
		step := unit.Watts(float64(q.ramp) * time.Since(q.read).Seconds())
		s.Draw = min(max(s.Draw, q.drew-step), q.drew+step)
	}
	q.most, q.drew, q.read = max(q.most, s.Draw), s.Draw, time.Now()
	return s, err
}

// P3602 and P3617.
func TestAProbeProvesEachMovementOfABattery(t *testing.T) {
	for name, c := range map[string]struct {
		percent float64
		quirky
		want string
	}{
		"a sound one":                    {60, quirky{}, ""},
		"one that charges by itself":     {60, quirky{natural: 1000}, ""},
		"one that charges hard":          {60, quirky{natural: rating}, ""},
		"one that covers the house":      {60, quirky{natural: -1500}, ""},
		"one that takes little":          {60, quirky{takes: 500}, "at most 500 W of FCR-N"},
		"one that takes over half":       {60, quirky{takes: 3000}, "at most 3000 W of FCR-N"},
		"one that takes nothing":         {60, quirky{takes: 1}, "no response through zero, and no FCR-N, since it would not go"},
		"one that takes only sunshine":   {60, quirky{takes: 1, natural: 1000}, "at most 1 W of FCR-N"},
		"one that rests after charging":  {60, quirky{beforeDischarge: 5 * time.Second}, "no response through zero, and no FCR-N, since it took 5"},
		"one that rests a second":        {60, quirky{beforeDischarge: time.Second}, "no response through zero, and no FCR-N, since it took 1"},
		"one that rests a minute":        {60, quirky{beforeDischarge: time.Minute}, "no response through zero, and no FCR-N, since it took 10s"},
		"one that rests before charging": {60, quirky{beforeCharge: 5 * time.Second}, "no FCR-N, since it took 5"},
		"a full one":                     {95, quirky{}, "no response through zero, and no FCR-N, since its probe did not try"},
	} {
		inBubble(t, name, func(t *testing.T) {
			h := newSharedHome(t, c.percent)
			c.plant = h.plant
			f, err := probe(t.Context(), h, &c.quirky, enrolled.Applicant, Limits{})
			if got := strings.Join(f.Limitations(), "; "); err != nil || len(f.Refusals) > 0 || !strings.HasPrefix(got, c.want) || (got == "") != (c.want == "") {
				t.Errorf("it is limited to %q by %+v and %+v: %v", got, f, f.Back, err)
			}
			if h.pass(time.Second); h.plant.draw() != 0 || c.percent > 90 && c.most > 0 {
				t.Errorf("it was left at %d W, and charged at up to %d W", h.plant.draw(), c.most)
			}
		})
	}
}

// H5500. A longer movement than the response's takes longer, with no rest at zero.
func TestARampIsNotTakenForARest(t *testing.T) {
	for _, natural := range []unit.Watts{0, -1000, -2000, -3500, 1000} {
		for rest, limited := range map[time.Duration]bool{0: false, 3 * time.Second: true} {
			inBubble(t, fmt.Sprint(natural, rest), func(t *testing.T) {
				h := newSharedHome(t, 60)
				f, err := probe(t.Context(), h, &quirky{plant: h.plant, natural: natural, ramp: 2800, beforeCharge: rest}, enrolled.Applicant, Limits{})
				if u := f.unproved(); err != nil || len(f.Refusals) > 0 || u.reversal != "" || (u.line != "") != limited {
					t.Errorf("it is limited to %q by %+v and %+v: %v", f.Limitations(), f, f.Back, err)
				}
			})
		}
	}
}

// H5501.
func TestALittleRoomToImportProvesABattery(t *testing.T) {
	for load, want := range map[unit.Watts]string{9800: "", 10_400: "", 10_900: "the site's limits"} {
		inBubble(t, fmt.Sprint(load), func(t *testing.T) {
			h := newSharedHome(t, 60)
			c, battery := Config{Import: &ImportConfig{Limit: new(unit.Watts(11_000)), Load: &load}}, &quirky{plant: h.plant}
			f, err := probe(t.Context(), h, c.withinOtherLimit(t.Context(), battery, battery, plan.Low, nil), enrolled.Applicant, Limits{})
			if got := strings.Join(f.Limitations(), "; "); err != nil || !strings.Contains(got, want) || (got == "") != (want == "") || battery.most > 11_000-load {
				t.Errorf("it charged at %d W, and is limited to %q: %v", battery.most, got, err)
			}
		})
	}
}

// Promise 7.
func TestAProbeChargesOnlyWithinTheImportLimit(t *testing.T) {
	for load, want := range map[unit.Watts]unit.Watts{8000: 3000, 10_500: 0, 12_000: 0} {
		inBubble(t, fmt.Sprint(load), func(t *testing.T) {
			h := newSharedHome(t, 60)
			c, battery := Config{Import: &ImportConfig{Limit: new(unit.Watts(11_000)), Load: &load}}, &quirky{plant: h.plant}
			f, err := probe(t.Context(), h, c.withinOtherLimit(t.Context(), battery, battery, plan.Low, nil), enrolled.Applicant, Limits{})
			if err != nil || len(f.Refusals) > 0 || battery.most != want {
				t.Errorf("it charged at %d W, and found %+v: %v", battery.most, f, err)
			}
		})
	}
}

// H5502. A longer rest than the probe saw is a battery that cannot be counted on.
func TestARestThatTheProbeSawEndsTheOfferOnlyWhileItLasts(t *testing.T) {
	for rest, offered := range map[time.Duration]bool{2 * time.Second: true, 5 * time.Second: true, 70 * time.Second: false} {
		inBubble(t, rest.String(), func(t *testing.T) {
			h := newSharedHome(t, 60)
			h.unproved = (&Findings{ToReverse: 5}).unproved()
			h.startOn(&quirky{plant: h.plant, beforeDischarge: rest}, 200*ms)
			h.pass(10 * time.Second)
			h.wish(800, time.Hour)
			h.pass(time.Minute)
			h.wish(-600, time.Hour)
			if h.pass(3 * time.Minute); (h.status().Offer >= share) != offered {
				t.Errorf("it states %+v", h.status())
			}
			h.wantDraw(-600, "by its schedule")
		})
	}
}

func TestOnlyWhatWasProvedIsOffered(t *testing.T) {
	untried := new(Findings).unproved() // as an earlier release left them
	inBubble(t, "by a shared battery that is charging", func(t *testing.T) {
		h := newSharedHome(t, 60)
		h.unproved, h.line, h.limits.Continuous = untried, 1000, true
		h.start().wish(1000, time.Hour)
		h.pass(2 * time.Minute)
		if s := h.status(); s.Offer != 1000 || s.Continuous.Reach != 0 || s.Continuous.Share != 0 || h.now().last.Reach[0] > 1000 {
			t.Errorf("it states %+v, with %+v", s, s.Continuous)
		}
		h.wantDraw(1000, "by its schedule")
		h.wantPage("GET", "/", "offers only to stop charging")
		h.wish(0, time.Hour)
		if h.pass(2 * time.Minute); h.status().Share != share {
			t.Errorf("at rest it states %+v", h.status())
		}
	})
	inBubble(t, "by one that charges by itself", func(t *testing.T) {
		h := newSharedHome(t, 60)
		h.unproved = untried
		h.startOn(&quirky{plant: h.plant, natural: 1000}, 200*ms)
		if h.pass(time.Minute); h.status().Offer != 1000 {
			t.Errorf("it states %+v", h.status())
		}
	})
	inBubble(t, "by one that has only just stopped", func(t *testing.T) {
		h := newSharedHome(t, 60)
		h.unproved = (&Findings{ToReverse: 5}).unproved()
		h.start().wish(1000, time.Hour)
		h.pass(time.Minute)
		h.wish(0, time.Hour)
		if h.pass(4 * time.Second); h.status().Offer != 0 {
			t.Errorf("in its rest it states %+v", h.status())
		}
		if h.pass(3 * time.Second); h.status().Offer < share {
			t.Errorf("after its rest it states %+v", h.status())
		}
	})
	inBubble(t, "by one that takes little", func(t *testing.T) {
		h := newSharedHome(t, 60)
		h.unproved.takes, h.line, h.limits.Continuous = new(unit.Watts(1000)), 2000, true
		h.start().wish(900, time.Hour)
		h.pass(2 * time.Minute)
		h.grid(50_100, 2*time.Second)
		if c := h.status().Continuous; c.Share == 0 || c.Share > 1000 || h.plant.draw() > 1000 {
			t.Errorf("it draws %d W, and holds %+v", h.plant.draw(), c)
		}
	})
}

// P3615.
func TestAnIslandOffersNothing(t *testing.T) {
	for _, c := range []struct {
		side   plan.Side
		hz     unit.Millihertz
		after  time.Duration
		island bool
	}{
		{plan.Low, 53_000, 3 * time.Second, true},
		{plan.High, 53_000, 3 * time.Second, true},
		{plan.Low, 46_000, 3 * time.Second, true},
		{plan.Low, 51_200, 33 * time.Second, true},
		{plan.Low, 51_200, 20 * time.Second, false},
		{plan.Low, 50_900, time.Minute, false},
		{plan.Low, 47_500, time.Minute, false},
		{plan.High, 51_500, time.Minute, false},
	} {
		inBubble(t, fmt.Sprintf("%+v", c), func(t *testing.T) {
			h := newSharedHome(t, 55)
			h.side = c.side
			h.startOn(newSharedBattery(h.plant, &steward{}).seenBy(c.side), 200*ms)
			h.pass(10 * time.Second)
			h.grid(c.hz, c.after)
			if s := h.status(); (h.now().last.Offer == 0) != c.island || strings.Contains(fmt.Sprint(s.Notes), "island") != c.island || c.island && h.plant.draw() != 0 {
				t.Errorf("it offers %d W, with %+v", h.now().last.Offer, s)
			}
			if h.grid(calm, 3*time.Minute); h.status().Share != share {
				t.Errorf("back on the grid it states %+v", h.status())
			}
		})
	}
}
