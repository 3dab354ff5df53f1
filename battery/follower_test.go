package battery_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"prearm/device"
	"prearm/internal/sys/depth"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// An inverter obeys some ticks late, and then at a pace. It errs by a gain each way, and goes only so far towards each side.
type inverter struct {
	waiting    []unit.Watts
	pace, draw unit.Watts
	gains      [2]int
	most       [2]unit.Watts
}

func (v *inverter) obey(command unit.Watts) unit.Watts {
	v.waiting = append(v.waiting, command)
	command, v.waiting = v.waiting[0], v.waiting[1:]
	goal := max(min(command, 0).Percent(v.gains[plan.Low]), -v.most[plan.Low]) + min(max(command, 0).Percent(v.gains[plan.High]), v.most[plan.High])
	v.draw += min(max(goal-v.draw, -v.pace), v.pace)
	return v.draw
}

// A drawnHome has such an inverter, and an optimiser that changes its mind every second or two.
// Two twins are told the same without the response, and without the line too. So the differences are what each truly gave.
type drawnHome struct {
	*home
	dice               *rand.Rand
	real, calm, idle   inverter
	wish               func() unit.Watts
	every, ticks       int
	resting            unit.Watts
	gave, line, logged float64
}

func drawHome(t *testing.T, seed uint64, side plan.Side, line unit.Watts) *drawnHome {
	dice := rand.New(rand.NewPCG(seed, 0))
	h := &drawnHome{home: newHome(t, 6000, rating, rating), dice: dice, every: 10 * (1 + dice.IntN(2)), wish: func() unit.Watts { return 0 }}
	h.sides[side].wants, h.sides[plan.Low].line = 1500, line
	late, pace := dice.IntN(6), []unit.Watts{2 * rating, 2 * rating, 1000, 300}[dice.IntN(4)]
	gains := [2]int{96 + dice.IntN(9), 96 + dice.IntN(9)}
	h.all(func(v *inverter) {
		*v = inverter{make([]unit.Watts, late), pace, 0, gains, [2]unit.Watts{2 * rating, 2 * rating}}
	})
	offset, noise := h.within(40), dice.IntN(2)*10
	h.obeys = func(command unit.Watts) unit.Watts {
		o := &h.order
		if o.Gives == [2]unit.Watts{} {
			h.resting = command - o.Line
		}
		with, calm, idle := h.real.obey(command), h.calm.obey(h.resting+o.Line), h.idle.obey(h.resting)
		h.gave, h.line = h.gave+float64(side.Draw(calm-with))*tick.Seconds(), h.line+float64(idle-calm)*tick.Seconds()
		return with + offset + h.within(noise)
	}
	return h
}

func (h *drawnHome) within(w int) unit.Watts { return unit.Watts(h.dice.IntN(2*w+1) - w) }

func (h *drawnHome) all(change func(*inverter)) {
	for _, v := range []*inverter{&h.real, &h.calm, &h.idle} {
		change(v)
	}
}

// optimise has the wish hover about a level, go to and fro between that and nothing, or be anything up to it.
func (h *drawnHome) optimise(level unit.Watts) {
	h.wish = []func() unit.Watts{
		func() unit.Watts { return level + h.within(200) },
		func() unit.Watts { return level * unit.Watts(h.ticks/h.every%2) },
		func() unit.Watts { return level * unit.Watts(h.dice.IntN(101)) / 100 },
	}[h.dice.IntN(3)]
}

func (h *drawnHome) live(d time.Duration, hz unit.Millihertz) {
	for range d / tick {
		if h.ticks++; h.ticks%h.every == 0 {
			h.in.Wish = h.wish()
		}
		h.run(tick, hz)
		r := h.manager.Continuous(&h.in)
		h.logged += float64(r.Baseline-r.Draw) * tick.Seconds()
	}
}

// dip plays one of 30 s, at some moment. It returns the mean watts that were given, and those that were reported.
func (h *drawnHome) dip(side plan.Side) (gave, reported unit.Watts) {
	h.live(time.Duration(h.dice.IntN(20))*tick, plan.Nominal)
	h.gave, h.sides[side].reports = 0, nil
	h.live(30*time.Second, side.Frequency(49_500))
	h.wish = func() unit.Watts { return h.in.Wish }
	h.live(time.Minute, plan.Nominal)
	var joules float64
	for _, r := range h.sides[side].reports {
		joules += r.Energy.Joules()
	}
	return unit.Watts(h.gave / 30), unit.Watts(joules / 30)
}

func eachSeed(t *testing.T, play func(t *testing.T, seed uint64, side plan.Side)) {
	for seed := range depth.Choose[uint64](12, 120, 1000) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { play(t, seed, plan.Side(seed%2)) })
	}
}

// It lags, ramps and errs by a few percent, as the probe allows.
func TestASoundBatteryLosesNothingToARestlessSchedule(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64, side plan.Side) {
		h := drawHome(t, seed, side, unit.Watts(seed/2%2*600))
		h.live(30*time.Second, plan.Nominal)
		h.optimise(h.within(2200))
		for range 60 {
			if h.live(time.Second, plan.Nominal+unit.Millihertz(h.within(30))); h.order.Reach != [2]unit.Watts{device.OffLimits, device.OffLimits} {
				t.Fatalf("it is taken to have stopped: %+v", h.order)
			}
			h.want("its share", h.share(side), 1500, 1500)
		}
		gave, reported := h.dip(side)
		h.want("what it gave", gave, 1400, 1600)
		h.want("what it reported", reported, gave-75, gave+75)
		h.want("its share afterwards", h.share(side), 1500, 1500)
	})
}

// Promises 1 and 10. It takes little or nothing of the wish, which goes against its response. It may then recover (H3100).
func TestABaselineThatWasNeverDrawnIsNotDelivered(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64, side plan.Side) {
		h, most := drawHome(t, seed, side, 0), unit.Watts(seed/2%3*500)
		h.all(func(v *inverter) { v.most[plan.High-side] = most })
		h.live(30*time.Second, plan.Nominal)
		h.optimise(side.Draw(4000))
		if h.live(40*time.Second, plan.Nominal); seed/6%2 == 0 {
			h.all(func(v *inverter) { v.most[plan.High-side] = 2 * rating })
			h.live(20*time.Second, plan.Nominal)
		}
		gave, reported := h.dip(side)
		h.want("what it gave", gave, 1350, 1650)
		h.want("what it reported", reported, gave-160, gave+100) // one that never rests may hide its error of gain
	})
}

// Promise 2. It stops short of a wish, or pauses for a few seconds, and is then asked for nothing (H3102).
func TestABatteryThatFellShortOffersNoMoreForAQuarterOfAnHour(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64, side plan.Side) {
		h, most := drawHome(t, seed, side, 600), unit.Watts(seed/2%2*900)
		h.live(30*time.Second, plan.Nominal)
		h.wish = func() unit.Watts { return side.Draw(-2000 + h.within(200)) }
		h.live(10*time.Second, plan.Nominal)
		h.all(func(v *inverter) { v.most[side] = most })
		if h.live(5*time.Second, plan.Nominal); most == 0 {
			h.all(func(v *inverter) { v.most[side] = 2 * rating })
		}
		h.wish = func() unit.Watts { return 0 }
		h.live(30*time.Second, plan.Nominal)
		h.want("its shares", h.share(side)+h.sides[plan.Low].countsLine, 0, most+60)
		h.want("its reach", h.manager.Equipment(side, rating, &h.in).Reach[0], 0, most+60)
		h.in.Wishes = false
		h.run(5*time.Second, plan.Nominal)
		h.want("how far it may go when it is left to its inverter", h.order.Reach[side], 0, most+60)
		h.in.Wishes = true
		h.live(15*time.Minute, plan.Nominal)
		h.want("its share in the end", h.share(side), 1500, 1500)
	})
}

// Promise 10. Frequency never rests at nominal, where the battery's own error would show (H3104).
func TestAnErrorOfTheBaselineIsNoPartOfTheLine(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64, side plan.Side) {
		h := drawHome(t, seed, side, 1000)
		h.live(30*time.Second, plan.Nominal)
		h.live(3*time.Second, side.Frequency(49_980))
		if level := h.within(2000); seed/2%2 == 0 {
			h.wish = func() unit.Watts { return level }
		} else {
			h.wish = func() unit.Watts { return level + h.within(200) }
		}
		h.live(10*time.Second, side.Frequency(49_980))
		h.line, h.logged = 0, 0
		if h.live(100*time.Second, side.Frequency(49_980)); math.Abs(h.logged-h.line) > 100*25 {
			t.Errorf("it gave %.0f W, and logged %.0f W", h.line/100, h.logged/100)
		}
	})
}

// Promise 10. It is nearly full, and takes less and less. The response is smaller than its charging.
func TestABatteryThatStopsChargingInADipStillGivesItsShare(t *testing.T) {
	h := newHome(t, 6000, rating, 0)
	h.in.Wish, h.sides[plan.Low].wants = 4000, 1000
	h.run(20*time.Second, plan.Nominal)
	for _, h.takes = range []unit.Watts{rating, 2500, 500} {
		h.run(20*time.Second, 49_500)
		h.wantDraw("in the dip", min(h.takes, 4000)-1000)
	}
	h.run(time.Minute, plan.Nominal)
	if r := h.sides[plan.Low].reports; len(r) != 1 || math.Abs(r[0].Energy.Joules()/60_000-1) > 0.1 {
		t.Errorf("it reported %+v, want 60 kJ", r)
	}
}

// Promise 5. Each reading is a little short of its command, which must not lower the next.
func TestAGreatErrorOfGainDoesNotRunAwayInADip(t *testing.T) {
	for _, gain := range []int{85, 92, 110} {
		h := newHome(t, 6000, rating, 0)
		h.in.Wish, h.gain, h.sides[plan.Low].wants = 4400, gain, 200
		h.run(20*time.Second, plan.Nominal)
		before := h.draw
		h.run(time.Minute, 49_500)
		h.want("what it gives", before-h.draw, -500, 800)
	}
}

func TestOneWildReadingCostsNoOffer(t *testing.T) {
	h := regulating(t, 6000, 1000, 1500, 0)
	h.in.Wish = -1500
	h.run(10*time.Second, 49_950)
	h.gain = 0
	h.run(tick, 49_950)
	h.gain = 100
	h.run(20*time.Second, 49_950)
	h.wantShares("afterwards", 1000, 1500, 0)
}
