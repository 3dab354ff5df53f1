package agent

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/agent/driver"
	"prearm/internal/sys/known"
	"prearm/protocol/unit"
)

// A slowing battery's reads take as long as the home's linkDelay.
type slowing struct{ *home }

func (b slowing) Read(ctx context.Context) (driver.State, error) {
	b.pass(b.now().linkDelay)
	return b.home.Read(ctx)
}

// Promise 1.
func TestEquipmentThatAnswersTooSlowlyIsNotOffered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHome(t)
		h.startOn(slowing{h}, 200*ms)
		for _, delay := range []time.Duration{0, 200 * ms, 600 * ms, 0} {
			h.set(func(f *facts) { f.linkDelay = delay })
			h.pass(5 * time.Second)
			if offer := h.status().Offer; (offer == 0) != (delay == 600*ms) {
				t.Errorf("with %v for a read it offers %d W", delay, offer)
			}
			h.pass(lease)
		}
	})
}

// Promises 1 and 2. Only a response can show this.
func TestEquipmentWhosePowerHasComeToRiseSlowlyIsNotOffered(t *testing.T) {
	if known.Bug(t, "H57", "a second into the dip") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		h := armedHome(t)
		h.set(func(f *facts) { f.lag = 1200 * ms })
		h.pass(2 * lease)
		offered := h.status().Offer > 0
		if h.grid(dip, time.Second); offered {
			h.wantDelivering(share, "a second into the dip")
		}
	})
}

func TestEquipmentThatHasSlowedReportsItsLateResponseAndIsWithdrawn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := armedHome(t)
		h.set(func(f *facts) { f.lag = 1200 * ms })
		h.grid(dip, 10*time.Second)
		h.grid(calm, lease)
		if reports, offer := h.now().reports, h.status().Offer; len(reports) != 1 || reports[0].ToFull <= 1200*ms || offer > 0 {
			t.Errorf("it reports %+v, and then offers %d W", reports, offer)
		}
	})
}

// A car draws the rating, and its charger says that it has taken 900 kWh.
type overstatedCar struct{ idleHome }

func (overstatedCar) Read(context.Context) (driver.State, error) {
	return driver.State{Draw: rating, Charged: 900_000 * driver.WattHour}, nil
}

// Promise 7.
func TestAnEnergyFigureThatThePowerDoesNotBearOutIsNotBelieved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHome(t)
		h.startOn(overstatedCar{}, 200*ms)
		h.pass(time.Minute)
		var taken unit.Joules
		_, _ = h.agent.ask(t.Context(), func(unit.Instant) { taken = h.agent.seen.Charged })
		if taken > energy(rating, time.Minute) || taken < energy(rating, 55*time.Second) {
			t.Errorf("after a minute it is thought to have taken %d J", taken)
		}
	})
}

// A wobbling battery's meter shows each new measurement by a watt's difference, while it is held.
type wobbling struct {
	Equipment
	reads unit.Watts
}

func (b *wobbling) Read(ctx context.Context) (driver.State, error) {
	s, err := b.Equipment.Read(ctx)
	if b.reads++; s.Held {
		s.Draw += b.reads % 2
	}
	return s, err
}

// A sampled battery's meter measures once in each period, and repeats that until the next.
type sampled struct {
	Equipment
	period   time.Duration
	measured time.Time
	draw     unit.Watts
}

func (b *sampled) Read(ctx context.Context) (driver.State, error) {
	s, err := b.Equipment.Read(ctx)
	if at := time.Now().Truncate(b.period); at.After(b.measured) {
		b.measured, b.draw = at, s.Draw
	}
	s.Draw = b.draw
	return s, err
}

// Promise 2. A slow meter may happen to measure just after the probe's first command.
func TestAPowerMeterThatPassesTheProbeDoesNotTakeSoundEquipmentOffOffer(t *testing.T) {
	for _, period := range []time.Duration{200 * ms, time.Second, 2 * time.Second} {
		for phase := time.Duration(0); phase < period; phase += 100 * ms {
			synctest.Test(t, func(t *testing.T) {
				h := newHome(t)
				battery := &sampled{Equipment: &wobbling{Equipment: h}, period: period}
				h.pass(phase)
				found, err := probe(t.Context(), h, battery, enrolled.Applicant, Limits{})
				if refused := len(found.Refusals) > 0; err != nil || refused != (period >= time.Second) {
					t.Fatalf("with a probe %v into the meter's %v: %+v, %v", phase, period, found, err)
				} else if refused {
					return
				}
				h.startOn(battery, 200*ms)
				h.pass(10*time.Second + phase)
				h.grid(dip, 5*time.Second)
				if h.grid(calm, time.Minute); h.status().Offer != rating {
					t.Errorf("with a dip %v into the meter's %v: %+v", phase, period, h.status())
				}
			})
		}
	}
}

// Promise 2.
func TestABatteryOffersOnlyWhatItGaveWithinTheSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := armedHome(t)
		h.set(func(f *facts) { f.most = 2000 })
		h.grid(dip, 5*time.Second)
		h.grid(calm, time.Minute)
		for _, when := range []string{"after the dip", "after a restart"} {
			if s := h.status(); s.Offer != 2000 {
				t.Errorf("%s: %+v", when, s)
			}
			h.wantPage("GET", "/", "gave only 2000 W")
			h.stop()
			h.start()
			h.pass(5 * time.Second)
		}
	})
}

// Promise 2. Under droop no command stands for a second.
func TestAResponseWhoseCommandKeepsChangingIsJudged(t *testing.T) {
	for lag, late := range map[time.Duration]bool{600 * ms: false, 1200 * ms: true} {
		var w riseWatch
		start := time.Now()
		asked := func(at time.Duration) unit.Watts { return 2000 + unit.Watts(at/ms) }
		for at := time.Duration(0); !w.judged && at < time.Second; at += 50 * ms {
			o := observation{sent: command{hold: true, draw: -asked(at)}, arrived: start.Add(at), began: start.Add(at)}
			if o.Held = true; at >= lag {
				o.Draw = -asked(at - lag)
			}
			w.judge(o, 0, rating/4, 850*ms, 850*ms)
		}
		if !w.judged || (w.short != nil) != late {
			t.Errorf("with a lag of %v: %+v", lag, w)
		}
	}
}

// Promises 1 and 2. With a lag of 1.2 s, its readings are just those of sound equipment whose meter has stalled.
func TestLateEquipmentWhoseMeterShowsNoChangeIsNoLongerOffered(t *testing.T) {
	onlyLateEquipmentIsWithdrawn(t, steadyMeter)
}

// Promises 1 and 2.
func TestNoPowerMeterExcusesAResponseThatIsSecondsLate(t *testing.T) {
	onlyLateEquipmentIsWithdrawn(t, steadyMeter, "it is late")
}

// Promises 1 and 2.
func TestEquipmentThatHasRespondedLateIsNoLongerOffered(t *testing.T) {
	onlyLateEquipmentIsWithdrawn(t, func(h *home) Equipment { return &wobbling{Equipment: slowing{h}} })
}

func steadyMeter(h *home) Equipment { return slowing{h} }

func onlyLateEquipmentIsWithdrawn(t *testing.T, equipment func(*home) Equipment, except ...string) {
	for name, c := range map[string]struct {
		change func(*facts)
		late   bool
	}{
		"it is late":         {func(f *facts) { f.lag = 1200 * ms }, true},
		"it is very late":    {func(f *facts) { f.lag = 4 * time.Second }, true},
		"it is just in time": {func(f *facts) { f.lag = 800 * ms }, false},
		"its link is slow":   {func(f *facts) { f.linkDelay = 250 * ms; f.lag = 600 * ms }, false},
		"it is a bit weak":   {func(f *facts) { f.most = share.Percent(85) }, false},
	} {
		if slices.Contains(except, name) {
			continue
		}
		inBubble(t, name, func(t *testing.T) {
			h := newHome(t)
			h.startOn(equipment(h), 200*ms)
			h.pass(10 * time.Second)
			h.set(c.change)
			h.grid(dip, 10*time.Second)
			h.wantDelivering(min(share, h.now().most), "in the dip")
			h.grid(calm, time.Minute)
			for _, when := range []string{"after the dip", "after a restart"} {
				if s := h.status(); (s.Offer == 0) != c.late {
					t.Errorf("%s: %+v", when, s)
				}
				h.stop()
				h.start()
				h.pass(5 * time.Second)
			}
			h.set(func(f *facts) { f.vacant = true })
			if h.pass(2 * time.Second); h.status().Offer == 0 || h.now().wasLate {
				t.Errorf("for the next car: %+v", h.status())
			}
		})
	}
}
