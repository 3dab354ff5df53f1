package battery_test

import (
	"math"
	"testing"
	"time"

	"prearm/battery"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

// regulating returns a home that holds a share of FCR-N, and one of FCR-D on each side that wants any.
func regulating(t *testing.T, storedWh float64, line, up, down unit.Watts) *home {
	h := newHome(t, storedWh, rating, min(down, 1)*rating)
	h.sides[plan.Low].line, h.sides[plan.Low].wants, h.sides[plan.High].wants = line, up, down
	h.run(time.Minute, plan.Nominal)
	h.wantShares("at first", line, up, down)
	return h
}

func (h *home) wantShares(when string, line, up, down unit.Watts) {
	h.t.Helper()
	h.want("the share of FCR-N "+when, h.sides[plan.Low].Continuous(h.now).Watts, line, line)
	h.want("the share upwards "+when, h.share(plan.Low), up, up)
	h.want("the share downwards "+when, h.share(plan.High), down, down)
}

func TestABatteryFollowsTheLineBothWaysUntilItsLeaseEnds(t *testing.T) {
	h := regulating(t, 6000, 1800, 0, 0)
	h.in.Wish = 500
	h.run(5*time.Second, plan.Nominal)
	for hz, want := range map[unit.Millihertz]unit.Watts{49_950: -400, 50_025: 950, 49_900: -1300, 50_300: 2300} {
		h.run(500*time.Millisecond, hz)
		h.wantDraw("within half a second", want)
		if r := h.manager.Continuous(&h.in); r.Baseline != 500 || r.Draw != want {
			t.Errorf("at %v its plan is told %+v", hz, r)
		}
	}
	h.sides[plan.Low].cut = true
	h.run(110*time.Second, 49_950)
	h.wantDraw("late in its lease", -400)
	h.run(11*time.Second, 49_950)
	h.wantDraw("after it", 500)
}

// Promise 10: neither product is credited with the other's power.
func TestOneBatteryHoldsFCRNAndFCRDEachWay(t *testing.T) {
	h := regulating(t, 6000, 1800, 1800, 1800)
	for _, side := range []plan.Side{plan.Low, plan.High} {
		h.run(20*time.Second, side.Frequency(49_700))
		h.wantDraw("halfway down FCR-D's line", side.Draw(-2700))
		if r := h.manager.Continuous(&h.in); r.Baseline-r.Draw != side.Draw(1800) || r.Offer < 1800 {
			t.Errorf("%v: FCR-N is told %+v", side, r)
		}
		h.run(time.Minute, plan.Nominal)
		if r := h.sides[side].reports; len(r) != 1 || math.Abs(r[0].Energy.Joules()/(900*20)-1) > 0.02 {
			t.Errorf("%v: it reported %+v, want 900 W for 20 s", side, r)
		}
		h.wantShares("afterwards", 1800, 1800, 1800)
	}
}

func TestAWishAndTheOffersForEventsLeaveTheLineItsRoom(t *testing.T) {
	h := newHome(t, 6000, rating, 0)
	h.sides[plan.Low].wants, h.in.Wish = rating, -rating
	h.run(time.Minute, plan.Nominal)
	h.wantShares("alone", 0, rating, 0)
	h.sides[plan.Low].line = 1000
	h.run(time.Minute, plan.Nominal)
	h.wantShares("until the share for dips has gone to others", 0, rating, 0)
	h.sides[plan.Low].wants = 2000
	h.run(time.Minute, plan.Nominal)
	h.sides[plan.Low].wants = rating
	h.run(time.Minute, plan.Nominal)
	h.wantShares("once FCR-N is sold too", 1000, rating-1340, 0)
	h.wantDraw("at rest", 0)
	h.want("its reach for dips", h.manager.Equipment(plan.Low, rating, &h.in).Reach[0], rating-1340, rating-1340)
	h.want("its reach for FCR-N", h.sides[plan.Low].stated.Reach, 3700, 3740)
}

// The 200 W that are left hold 149 W of FCR-N, with the power that restores its charge.
func TestRoomForTheLineTakesNothingFromAShareThatIsHeld(t *testing.T) {
	h := regulating(t, 6000, 0, 4800, 0)
	h.sides[plan.Low].line = 3000
	for range 60 {
		h.run(time.Second, plan.Nominal)
		h.want("the share for dips", h.share(plan.Low), 4800, 4800)
	}
	h.want("the share of FCR-N", h.sides[plan.Low].Continuous(h.now).Watts, 140, 150)
}

// The 1,400 W that 3,000 W and a fifth more leave hold 1,044 W of FCR-N.
func TestTheLineTakesNothingFromAShareUpwardsOfABatteryThatLendsBothWays(t *testing.T) {
	h := newHome(t, 6000, rating, rating)
	h.sides[plan.Low].wants = 3000
	h.run(time.Minute, plan.Nominal)
	h.sides[plan.Low].line = 3000
	h.run(3*time.Minute, plan.Nominal)
	h.wantShares("of a fleet that wants more", 1044, 3000, 0)
}

// The fleet that answers rises hears nothing of FCR-N. Its share is safe, and its checks of a booking go by the offer and the reach.
func TestTheLineTakesNothingFromAShareDownwardsAndIsKeptOutOfThatOffer(t *testing.T) {
	for name, storeWh := range map[string]float64{"short of power": 8000, "short of store": 3000} {
		t.Run(name, func(t *testing.T) {
			h := newHome(t, reserve/wattHour+storeWh/3, rating, rating)
			h.full = reserve + storeWh*wattHour
			low, high := &h.sides[plan.Low], &h.sides[plan.High]
			high.wants = 3000
			h.run(time.Minute, plan.Nominal)
			low.line = 3000
			for i := range 1200 {
				h.run(time.Second, plan.Nominal+unit.Millihertz(i/60%3-1)*60)
				if high.counts != 3000 {
					t.Fatalf("after %d s, %d W are counted on downwards, beside %d W of FCR-N", i, high.counts, low.countsLine)
				}
			}
			h.want("the share of FCR-N", low.countsLine, 700, 1500)

			low.line, high.wants = 0, 0
			h.run(3*time.Minute, plan.Nominal)
			alone := h.manager.Equipment(plan.High, rating, &h.in)
			low.line = 700
			h.run(time.Minute, plan.Nominal)
			beside := h.manager.Equipment(plan.High, rating, &h.in)
			h.want("what 700 W of FCR-N take from the offer downwards", beside.Lasting-alone.Lasting, 700, rating)
			h.want("what they take from its reach", alone.Reach[0]-beside.Reach[0], 700, rating)
		})
	}
}

// Promise 7.
func TestBothPlansTogetherKeepToWhatIsLent(t *testing.T) {
	h := regulating(t, 6000, 1000, 1000, 0)
	h.sides[plan.Low].lent = 1500
	for range 60 {
		h.run(time.Second, 49_400)
		h.want("the draw in a dip", h.draw, -1500, 0)
	}
	h.sides[plan.Low].lent = 0
	h.run(time.Second, 50_080)
	h.wantDraw("after an opt-out", 0)
	h.want("its offer", h.sides[plan.Low].stated.Offer, 0, 0)
}

// The store has 60 minutes of FCR-N above 25 of FCR-D. Restoring begins when 30 are left, and fading at 5.
func TestALongDeviationIsRestoredThenFadedAndLeavesFCRDItsEnergy(t *testing.T) {
	h := regulating(t, 2000+1800*85.0/60+100, 1800, 1800, 0)
	h.run(28*time.Minute, 49_905)
	h.wantDraw("before restoring", -1710)
	h.run(12*time.Minute, 49_905)
	h.want("restoring", h.order.Restoring, 612+360, 612+360+25)
	h.wantShares("while it restores", 1800, 1800, 0)
	var least unit.Watts = 1800
	for range 90 {
		h.run(time.Minute, 49_900)
		least = min(least, h.sides[plan.Low].stated.Offer)
		h.want("the share for dips", h.share(plan.Low), 1800, 1800)
		h.want("FCR-D's energy, as power for 25 min,", unit.Watts((h.stored-reserve)/1500), 1800, math.MaxInt32)
	}
	h.want("the least offer of FCR-N", least, 0, 1500)
}

// The line has under 30 minutes, so there is no more to sell. The share for events once grew by the cushion at each check-in.
func TestAShareForEventsCannotGrowIntoTheLinesCharge(t *testing.T) {
	h := regulating(t, 6000, 1200, 600, 0)
	h.stored, h.sides[plan.Low].wants = reserve+(250+400)*wattHour, rating
	h.run(2*time.Minute, plan.Nominal)
	h.wantShares("of a fleet that wants more", 1200, 600, 0)
}

// Promise 10.
func TestADischargeThatMakesRoomForTheLineStandsStillInADip(t *testing.T) {
	h := regulating(t, 10_000-1900, 1800, 1800, 0)
	h.run(42*time.Minute, 50_095)
	before := h.order.Resting()
	h.want("the baseline before the dip", before, -625, -500)
	for range 120 {
		h.run(time.Second, 49_800)
		h.want("the baseline in the dip", h.order.Resting(), before, before)
	}
}

func TestAnEmptyOrFullBatteryGetsReadyForTheLine(t *testing.T) {
	for _, storedWh := range []float64{2000, 10_000} {
		h := newHome(t, storedWh, rating, 0)
		h.sides[plan.Low].line = 1800
		h.run(100*time.Minute, plan.Nominal)
		h.wantShares("in the end", 1800, 0, 0)
		h.want("the lesser of its hours each way, in watts,", unit.Watts(min(h.stored-reserve, capacity-h.stored)/3600), 900, 2050)
	}
}

// A shortfall that is small enough to pass for the battery's offset must still show (promise 10).
func TestABatteryThatGivesTooLittleIsSeenTo(t *testing.T) {
	h := regulating(t, 6000, 1800, 0, 0)
	h.gain = 95
	h.run(time.Minute, 49_950)
	r := h.manager.Continuous(&h.in)
	h.want("what it is seen to give", r.Baseline-r.Draw, 855, 855)

	h.gain, h.takes = 100, 600
	h.run(20*time.Second, 50_090)
	h.run(10*time.Minute, plan.Nominal)
	h.wantShares("of one that took only 600 W", 448, 0, 0)
	h.takes = rating
	h.run(6*time.Minute, plan.Nominal)
	h.wantShares("a quarter of an hour later", 1800, 0, 0)
}

func TestAWaveringGridNeedsAtMostOneSetpointASecond(t *testing.T) {
	h := regulating(t, 6000, 1800, 0, 0)
	var changes unit.Watts
	for i := range 600 {
		was := h.order.Draw
		if h.run(tick, plan.Nominal+unit.Millihertz(i/2%7)); h.order.Draw != was {
			changes++
		}
	}
	h.want("the number of setpoints in a minute", changes, 30, 60)
}

func TestAnUncommandedBatteryOffersNoLine(t *testing.T) {
	in := battery.Input{Rating: rating, Frequency: plan.Nominal, Draw: 300, Room: battery.Room{{Watts: rating, Energy: capacity}, {Watts: rating, Energy: capacity}}}
	in.Holdings[plan.Low] = battery.Holding{Lent: rating, Continuous: battery.Symmetric{Product: plan.FCRN, Watts: 1000, Reserved: 1000, Asked: 1000}}
	var m battery.Manager
	if o, r := m.Step(0, &in), m.Continuous(&in); o.Commanded || r.Offer != 0 || r.Reach != 0 || r.Baseline != r.Draw {
		t.Errorf("its order is %+v, and its plan is told %+v", o, r)
	}
}

// Its true store is being restored when the drill begins. That must not go on against the drill's own restoring.
func TestADrillForgetsThatTheTrueStoreWasBeingRestored(t *testing.T) {
	for _, side := range []plan.Side{plan.Low, plan.High} {
		h := regulating(t, 6000, 1000, 0, 0)
		h.stored = reserve + 400*wattHour
		h.run(time.Minute, plan.Nominal)
		h.want("its restoring beforehand", h.order.Restoring, 50, 100)
		h.stored = reserve + 800*wattHour // which is not yet enough to stop
		test := warrant.Test{Start: unit.UTC(1e12).Add(130 * time.Second), Shards: []checkin.ShardID{0}, MostWatts: rating, LeastStore: true, Continuous: true}
		for i, minutes := range []time.Duration{0, 2, 2, 20} {
			test.Signal.Points = append(test.Signal.Points, warrant.Point{At: minutes * time.Minute, Frequency: side.Frequency([...]unit.Millihertz{50_000, 49_910}[i/2])})
		}
		h.sides[plan.Low].test = test.Sign(authority)
		h.run(10*time.Minute, plan.Nominal)
		r := h.manager.Continuous(&h.in)
		h.want("what it gives", side.Draw(r.Baseline-r.Draw), 555, 565)
	}
}

func TestInADrillTheLineIsRestoredAndFadedAsFromTheThreshold(t *testing.T) {
	for _, side := range []plan.Side{plan.Low, plan.High} {
		h := regulating(t, 6000, 1000, 500, 0)
		test := warrant.Test{Start: unit.UTC(1e12).Add(70 * time.Second), Shards: []checkin.ShardID{0}, MostWatts: rating, LeastStore: true, Continuous: true}
		for i, minutes := range []time.Duration{0, 10, 10, 40} {
			test.Signal.Points = append(test.Signal.Points, warrant.Point{At: minutes * time.Minute, Frequency: side.Frequency([...]unit.Millihertz{49_910, 49_890}[i/2])})
		}
		h.sides[plan.Low].test, h.sides[plan.Low].line = test.Sign(authority), 1 // its share comes only in the test
		h.run(10*time.Second+8*time.Minute, plan.Nominal)
		h.sides[plan.Low].line = 1000
		// It has given 6.45 minutes by the step, and 0.85 are restored after it. So 5 are left 19.4 minutes later.
		for _, c := range []struct {
			more        time.Duration
			least, most unit.Watts
		}{{time.Minute, 555, 565}, {20 * time.Minute, 1000, 1000}, {174 * time.Second, 450, 550}, {4 * time.Minute, 0, 0}} {
			h.run(c.more, plan.Nominal)
			r := h.manager.Continuous(&h.in)
			h.want("what it gives", side.Draw(r.Baseline-r.Draw), c.least, c.most)
			h.wantShares("in the drill", 1000, 500, 0)
		}
		if h.run(time.Second, 49_700); h.sides[plan.Low].TestsLine() || len(h.sides[plan.Low].reports) != 0 {
			t.Errorf("it plays on in a real dip, or has reported %+v", h.sides[plan.Low].reports)
		}
		h.want("the draw in a real dip", h.draw, -1250-25, -1250+25)
	}
}
