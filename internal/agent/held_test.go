package agent

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/agent/driver"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

// A servingBattery draws what its house wants, unless it is commanded.
type servingBattery struct {
	*home
	wants atomic.Int64
}

func (b *servingBattery) held() bool { return time.Now().Before(b.now().until) }

func (b *servingBattery) draw() unit.Watts {
	if f := b.now(); b.held() && time.Since(f.from) >= f.lag {
		return -f.setpoint
	}
	return unit.Watts(b.wants.Load())
}

func (b *servingBattery) Read(ctx context.Context) (driver.State, error) {
	s, err := b.home.Read(ctx)
	s.Draw = b.draw()
	return s, err
}

// newServingHome is in both fleets. Left alone, its battery keeps the site at 0 W.
func newServingHome(t *testing.T, wants unit.Watts, metered bool, limits ...*connection) (twoWayHome, *servingBattery) {
	h, s := twoWayHome{newHome(t), newHome(t)}, site{connections: limits}
	b := &servingBattery{home: h.up}
	b.wants.Store(int64(wants))
	h.up.stored, h.down.side = 5000*driver.WattHour, plan.High
	shared := newSharedBattery(b, &steward{})
	h.up.tap, h.up.back = s.connect(setup{credential: enrolled})
	h.up.startOn(shared.seenBy(plan.Low), 200*ms)
	s.agents = []*agent{h.up.agent}
	h.down.tap, h.down.back = s.connect(setup{credential: enrolled, second: true})
	h.down.startOn(shared.seenBy(plan.High), 200*ms)
	if metered {
		var readers []meterReader
		for _, limit := range limits {
			readers = append(readers, limit)
		}
		go watchMeter(t.Context(), func() (unit.Watts, error) { return b.draw() - unit.Watts(b.wants.Load()), nil }, checkOf(t), readers...)
	}
	h.up.pass(lease)
	return h, b
}

// Promise 7.
func TestAResponseHoldsNoBaselineOverTheSitesLimit(t *testing.T) {
	for side, event := range map[plan.Side]unit.Millihertz{plan.Low: dip, plan.High: rise} {
		baseline := side.Draw(4500)
		synctest.Test(t, func(t *testing.T) {
			h, b := newServingHome(t, baseline, true, &connection{limit: 1000, side: plan.High - side})
			if h.grid(event, 10*time.Second); b.draw() != side.Draw(4500-share) {
				t.Errorf("%v: while the house takes the rest, it draws %d W", side, b.draw())
			}
			b.wants.Store(0)
			if h.up.pass(3 * time.Second); b.held() {
				t.Errorf("%v: the site is held at %d W", side, b.draw())
			}
		})
		synctest.Test(t, func(t *testing.T) {
			h, b := newServingHome(t, baseline, false, &connection{limit: 1000, side: plan.High - side})
			offer := [...]*home{h.up, h.down}[side].status().Offer
			if h.grid(event, time.Second); offer > 0 || b.held() {
				t.Errorf("%v: with no meter it offers %d W, and draws %d W", side, offer, b.draw())
			}
		})
	}
}

// Promises 5, 7 and 10.
func TestARiseNeitherDrainsTheReserveNorGivesMoreForIt(t *testing.T) {
	for baseline, want := range map[unit.Watts]unit.Watts{-4000: -4000, -2500: share - 2500} {
		synctest.Test(t, func(t *testing.T) {
			h, b := newServingHome(t, baseline, false)
			h.grid(rise, 3*time.Second)
			b.set(func(f *facts) { f.stored = 1900 * driver.WattHour })
			if h.up.pass(time.Second); b.draw() != want {
				t.Errorf("under its reserve, from a baseline of %d W, it draws %d W", baseline, b.draw())
			}
		})
	}
	for _, above := range []unit.Joules{-5000, 15_000, 80_000} {
		synctest.Test(t, func(t *testing.T) {
			h, b := newServingHome(t, -2500, false)
			h.down.set(func(f *facts) { f.noUDP, f.noHTTPS = true, true }) // so it keeps its plan
			b.set(func(f *facts) { f.stored = 2000*driver.WattHour + above })
			h.up.pass(2 * time.Second)
			offer := h.down.status().Offer
			if h.grid(rise, time.Minute); offer > 0 || b.draw()+2500 > share {
				t.Errorf("%d J above its reserve it offers %d W, and gives %d W", above, offer, b.draw()+2500)
			}
		})
	}
	synctest.Test(t, func(t *testing.T) {
		h, b := newServingHome(t, -30, false)
		b.set(func(f *facts) { f.stored = 1000 * driver.WattHour })
		h.up.pass(lease)
		if h.grid(rise, time.Second); b.draw() != share-30 {
			t.Errorf("idle under its reserve, it draws %d W in a rise", b.draw())
		}
	})
}

// Promises 1 and 10.
func TestAnOvershootStartsFromWhatTheHomeWantsAfterTheDip(t *testing.T) {
	for _, wants := range []unit.Watts{0, -1000, -1900} {
		synctest.Test(t, func(t *testing.T) {
			h, b := newServingHome(t, -1000, false)
			h.grid(dip, 5*time.Second)
			b.wants.Store(int64(wants))
			for b.held() {
				h.grid(plan.Nominal, 10*ms)
			}
			if h.up.pass(300 * ms); wants < -1000 {
				h.up.pass(restTimeout) // it might have been on a ramp
			}
			h.grid(rise, 10*time.Second)
			gave := b.draw() - wants
			h.grid(plan.Nominal, time.Minute)
			if paid := h.down.now().reports[0].Energy.Joules() / float64(share); gave != share || math.Abs(paid-11) > 0.5 {
				t.Errorf("from %d W it gave %d W, and is paid for %.1f s", wants, gave, paid)
			}
		})
	}
}

// Promise 1.
func TestARealEventEndsTheOtherSidesTest(t *testing.T) {
	for side, event := range map[plan.Side]unit.Millihertz{plan.Low: rise, plan.High: dip} {
		synctest.Test(t, func(t *testing.T) {
			h, b := newServingHome(t, 0, false)
			test := warrant.Test{
				Start: unit.FromTime(time.Now().Add(30 * time.Second)), Shards: []checkin.ShardID{enrolled.ID.Shard()}, MostWatts: share,
				Signal: warrant.Signal{Points: []warrant.Point{{Frequency: dip}, {At: time.Minute, Frequency: dip}}},
			}
			[...]*home{h.up, h.down}[side].set(func(f *facts) { f.test = string(test.Sign(cluster.Authority.Private())) })
			if h.up.pass(35 * time.Second); b.draw() != side.Draw(-share) {
				t.Fatalf("%v: in the test it draws %d W", side, b.draw())
			}
			if h.grid(event, time.Second); b.draw() != side.Draw(share) {
				t.Errorf("%v: in the real event it draws %d W", side, b.draw())
			}
		})
	}
}

// O1032. The second test begins with the first, while that plays, or after it.
func TestABatteryPlaysOneFleetsTestAtATime(t *testing.T) {
	for later, want := range map[time.Duration]int{0: 1, 20 * time.Second: 1, 3 * time.Minute: 2} {
		synctest.Test(t, func(t *testing.T) {
			h, b := newServingHome(t, 0, false)
			sides, played := []*home{h.up, h.down}, map[*home]bool{}
			for i, side := range sides {
				test := warrant.Test{
					Start: unit.FromTime(time.Now().Add(30*time.Second + time.Duration(i)*later)), Shards: []checkin.ShardID{enrolled.ID.Shard()}, MostWatts: share,
					Signal: warrant.Signal{Points: []warrant.Point{{Frequency: dip}, {At: time.Minute, Frequency: dip}}},
				}
				side.set(func(f *facts) { f.test = string(test.Sign(cluster.Authority.Private())) })
			}
			for range 60 {
				h.up.pass(5*time.Second + 25*ms)
				for i, side := range sides {
					if claimed := side.status().Delivering; claimed > 0 {
						if played[side] = true; b.draw() == 0 && sides[1-i].status().Delivering > 0 {
							t.Fatalf("%v apart, side %d claims %d W of a battery that is at rest", later, i, claimed)
						}
					}
				}
			}
			if len(played) != want {
				t.Errorf("%v apart, %d of the tests were played, want %d", later, len(played), want)
			}
		})
	}
}
