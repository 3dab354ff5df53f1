package battery_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"prearm/battery"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

func TestAWishGivesWayToAPlanAndNoFurther(t *testing.T) {
	h := newHome(t, 9000, rating, 0)
	h.in.Wish = -rating
	h.run(20*time.Second, 50_000)
	h.wantDraw("with no share", -rating)
	h.want("the offer", h.sides[plan.Low].Offer(h.now), rating, rating)

	h.sides[plan.Low].wants = 3000
	h.run(20*time.Second, 50_000)
	h.wantDraw("beside a share", -2000)
	h.run(5*time.Second, 49_500)
	h.wantDraw("in a dip", -rating)
}

func TestAReportCountsAgainstTheCommandedBaseline(t *testing.T) {
	for _, wish := range []unit.Watts{-1500, 0, 2500} {
		h := newHome(t, 6000, rating, 0)
		h.in.Wish, h.sides[plan.Low].wants = wish, 2000
		h.run(20*time.Second, 50_000)
		h.run(5*time.Second, 49_500)
		h.in.Wish = rating // an optimiser that would cancel the response
		h.run(5*time.Second, 49_500)
		h.wantDraw("in the dip", wish-2000)
		h.run(20*time.Second, 50_000)
		h.wantDraw("after it", rating-400)
		r := h.sides[plan.Low].reports
		if len(r) != 1 || r[0].Baseline != wish || math.Abs(r[0].Energy.Joules()-20_000) > 200 || r[0].Notes.Rebased {
			t.Errorf("from %d W it reported %+v, want 20 kJ", wish, r)
		}
	}
}

func TestAWishThatWaitedThroughADipCostsNoShare(t *testing.T) {
	h := newHome(t, 6000, rating, 0)
	h.sides[plan.Low].wants = 2000
	h.run(20*time.Second, 50_000)
	h.run(5*time.Second, 49_880)
	h.in.Wish = 4000
	for range 100 {
		h.run(tick, 50_000)
		h.want("the offer", h.sides[plan.Low].Offer(h.now), rating, rating)
	}
	h.wantDraw("after the dip", 4000)
}

func TestEachSideReportsOnlyItsOwnResponse(t *testing.T) {
	h := newHome(t, 6000, rating, rating)
	h.in.Wish, h.sides[plan.Low].wants, h.sides[plan.High].wants = 300, rating, rating
	h.run(20*time.Second, 50_000)
	for side, hz := range []unit.Millihertz{49_500, 50_500} {
		h.want("the share", h.share(plan.Side(side)), 4166, 4166) // and a fifth of it is kept the other way
		h.run(10*time.Second, hz)
	}
	h.run(20*time.Second, 50_000)
	for side, f := range h.sides {
		if len(f.reports) != 1 || math.Abs(f.reports[0].Energy.Joules()-41_660) > 420 {
			t.Errorf("side %d reported %+v, want 41.7 kJ", side, f.reports)
		}
	}
}

func TestADischargingWishNeverTakesASlicesEnergy(t *testing.T) {
	h := newHome(t, 5000, rating, 0)
	h.in.Wish, h.sides[plan.Low].wants = -rating, 3000
	h.run(20*time.Second, 50_000)
	for range 180 {
		h.run(time.Minute, 50_000)
		h.want("the share", h.share(plan.Low), 3000, 3000)
	}
	h.want("the draw in the end", h.draw, -25, 0)
	h.run(20*time.Minute-time.Second, 49_500)
	h.want("the response after its whole sustain time", h.order.Baseline-h.draw, 3000, 3000)
}

func TestAnEmptyBatteryIsReadyWhenASaleStarts(t *testing.T) {
	for _, side := range []plan.Side{plan.Low, plan.High} {
		h := newHome(t, []float64{2000, 10_000}[side], rating, rating)
		h.in.Wish = side.Draw(-rating)
		h.sides[side].coming = battery.Sale{Slices: fcrD(3000), Starts: unit.Instant(time.Hour)}
		h.run(30*time.Minute, 50_000)
		h.want("the draw that gets it ready", side.Draw(h.draw), 1300, 1550)
		h.run(28*time.Minute, 50_000)
		h.want("the offer a lease before the sale", h.sides[side].Offer(h.now), 3000, 3300)
	}
}

func TestASaleCannotUseWhatIsNotLent(t *testing.T) {
	h := newHome(t, 2000, 1000, 0)
	h.sides[plan.Low].wants, h.sides[plan.Low].coming = rating, battery.Sale{Slices: fcrD(rating)}
	h.run(65*time.Second, 50_000)                                 // in which it has come up to that
	h.want("the draw that gets it ready", h.draw, 1000, 1000+200) // with restoring
	h.run(2*time.Hour, 50_000)
	h.want("the share", h.share(plan.Low), 1000, 1000)
	h.sides[plan.Low].lent = 400
	h.run(2*time.Second, 49_500)
	h.wantDraw("once less is lent", -400)
}

func TestNothingIsCommandedUntilFrequencyIsNormal(t *testing.T) {
	h := newHome(t, 6000, rating, 0)
	h.in.Wish = rating
	h.run(time.Minute, 49_700)
	if h.order.Commanded || !h.order.Still {
		t.Errorf("after a boot in a dip: %+v", h.order)
	}
	h.run(2*time.Second, 50_000)
	h.wantDraw("after the dip", rating)
	h.in.Wishes = false
	h.run(time.Minute, 49_700)
	h.wantDraw("when the schedule ends in a dip", rating)
	h.run(30*time.Minute, 49_700)
	if h.order.Commanded {
		t.Errorf("after half an hour with no response: %+v", h.order)
	}
}

func TestChargeThatWasNeverTakenIsInNoBaseline(t *testing.T) {
	h := newHome(t, 6000, rating, 0)
	h.in.Wish, h.takes, h.sides[plan.Low].wants = 4000, 1000, 2000
	h.run(20*time.Second, 50_000)
	h.run(10*time.Second, 49_500)
	h.wantDraw("in the dip", -1000)
	h.run(20*time.Second, 50_000)
	if r := h.sides[plan.Low].reports; len(r) != 1 || r[0].Baseline != 1000 || math.Abs(r[0].Energy.Joules()-20_000) > 200 {
		t.Errorf("it reported %+v, want 20 kJ from 1000 W", r)
	}
}

func TestWhatABatteryMissesItsCommandByIsNotDelivered(t *testing.T) {
	for _, wish := range []unit.Watts{-rating, 4000} {
		h := newHome(t, 6000, rating, 0)
		h.in.Wish, h.gain, h.sides[plan.Low].wants = wish, 96, 1000
		h.run(20*time.Second, 50_000)
		h.run(10*time.Second, 49_860)
		h.run(20*time.Second, 50_000)
		if r := h.sides[plan.Low].reports; len(r) != 1 || math.Abs(r[0].Energy.Joules()-960) > 15 {
			t.Errorf("from %d W it reported %+v, want 96 W for 10 s", wish, r)
		}
	}
}

// held steps a Manager by the second, with one slice of 3 kW and a fixed store.
type held struct {
	battery.Manager
	battery.Input
	now unit.Instant
}

func (h *held) run(d time.Duration, hz unit.Millihertz, minutesLeft float64, asked unit.Watts) (o battery.Order) {
	h.Wishes, h.Rating, h.Frequency = true, rating, hz
	h.Room = battery.Room{{Watts: rating, Energy: unit.Joules(3000 * 60 * minutesLeft)}, {Watts: rating, Energy: capacity}}
	h.Holdings[plan.Low] = battery.Holding{Lent: rating, Event: fcrD(3000)[battery.Event], Asked: asked, Busy: asked > 0}
	for end := h.now.Add(d); ; h.now = h.now.Add(time.Second) {
		if o = h.Step(h.now, &h.Input); h.now == end {
			return o
		}
	}
}

func TestAWaveringBoundNeedsNoNewSetpoints(t *testing.T) {
	var h held
	h.Wish = -rating
	h.run(time.Minute, 50_000, 100, 0)
	for i := range unit.Watts(20) {
		h.Room[plan.Low].Watts = rating - 10 + i%3*10
		if h.now = h.now.Add(time.Second); h.Step(h.now, &h.Input).Draw != -1975 {
			t.Fatalf("in second %d: %+v", i, h.Step(h.now, &h.Input))
		}
	}
}

func TestRestoringAndFadingFollowTheNordicMeans(t *testing.T) {
	var h held
	h.run(time.Minute, 50_000, 30, 0)
	for i, step := range []struct {
		lasts            time.Duration
		hz               unit.Millihertz
		minutesLeft      float64
		asked            unit.Watts
		restoring, gives unit.Watts
	}{
		{150 * time.Second, 50_000, 15, 0, 300, 0},
		{200 * time.Second, 50_000, 15, 0, 600, 0},
		{75 * time.Second, 49_500, 15, 3000, 450, 3000},
		{100 * time.Second, 49_500, 4, 3000, 250, 2000},
		{125 * time.Second, 49_500, 9, 3000, 0, 750},
		{75 * time.Second, 49_500, 9, 3000, 0, 0},
		{150 * time.Second, 49_500, 11, 3000, 0, 1500},
		{10 * time.Minute, 50_000, 30, 0, 0, 0},
	} {
		o := h.run(step.lasts, step.hz, step.minutesLeft, step.asked)
		if o.Restoring != step.restoring || o.Gives[plan.Low] != step.gives || o.Draw != step.restoring-step.gives {
			t.Errorf("step %d: %+v, want %+v", i, o, step)
		}
	}
}

// Whatever is wished, sold or asked, in any order.
func TestNoSumPassesALimitOrUndoesAResponse(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		watts := func(least unit.Watts) unit.Watts {
			return unit.Watts(rapid.Int64Range(int64(least), int64(rating)).Draw(t, "watts"))
		}
		var m battery.Manager
		var now unit.Instant
		var last battery.Order
		for range 30 {
			now = now.Add(time.Duration(rapid.IntRange(0, 100).Draw(t, "seconds")) * time.Second)
			in := battery.Input{Wish: 2 * watts(-rating), Wishes: true, Rating: rating, Frequency: rapid.SampledFrom([]unit.Millihertz{49_600, 50_000, 50_000, 50_300}).Draw(t, "hz")}
			for side := range in.Room {
				in.Room[side] = battery.Way{Watts: watts(0), Energy: unit.Joules(watts(-1000)) * wattHour}
				h := battery.Holding{Lent: watts(1), Event: fcrD(watts(0))[battery.Event], Coming: battery.Sale{Slices: fcrD(watts(0)), Starts: now.Add(time.Duration(watts(-100)) * time.Second)}}
				if h.Busy = rapid.IntRange(0, 3).Draw(t, "responds") == 0; h.Busy {
					h.Asked = watts(0)
				}
				in.Holdings[side] = h
			}
			o := m.Step(now, &in)
			demandSound(t, in, last, o)
			last = o
		}
	})
}

// This case was once drawn, and its wish went from 0 W to -1 W in a response.
func TestABatteryWithOneWattOfRoomStandsStillInADip(t *testing.T) {
	for _, normalFor := range []int{0, 3} {
		in := battery.Input{Wishes: true, Rating: rating, Room: battery.Room{plan.Low: {Watts: 1, Energy: wattHour}}}
		for side := range in.Holdings {
			in.Holdings[side] = battery.Holding{Lent: 1, Event: fcrD(0)[battery.Event], Coming: battery.Sale{Slices: fcrD(0)}}
		}
		var m battery.Manager
		var last battery.Order
		for second := range normalFor + 1 {
			if in.Frequency = plan.Nominal; second == normalFor {
				in.Frequency = 49_600
			}
			o := m.Step(unit.Instant(0).Add(time.Duration(second)*time.Second), &in)
			demandSound(t, in, last, o)
			last = o
		}
		if !last.Still || last.Draw != 0 || last.Commanded != (normalFor > 0) {
			t.Errorf("after %d s of calm, its order in the dip is %+v", normalFor, last)
		}
	}
}

// demandSound checks an order against its input, and against the order before it.
func demandSound(t rapid.TB, in battery.Input, last, o battery.Order) {
	t.Helper()
	for i, way := range in.Room {
		side, h := plan.Side(i), in.Holdings[i]
		goes := -side.Draw(o.Draw)
		if goes > way.Watts || goes > 0 && way.Energy <= 0 || o.Gives[side] > h.Lent {
			t.Fatalf("%+v passes a limit of %+v", o, in)
		}
		if free := way.Watts + side.Draw(o.Baseline); o.Commanded && !o.Still && free < min(h.Event.Watts, h.Lent, way.Watts) {
			t.Fatalf("%+v takes the watts of %+v", o, in)
		}
	}
	was, is := last.Baseline-last.Restoring, o.Baseline-o.Restoring
	if o.Still && (is < min(was, 0) || is > max(was, 0)) {
		t.Fatalf("the wish went from %d W to %d W in a response", was, is)
	}
}

func TestASchedule(t *testing.T) {
	const hour = unit.UTC(3_600_000)
	good := battery.Schedule{Steps: []battery.Step{{From: hour, Draw: 2000}, {From: 2 * hour, Draw: -500}}, Expires: 3 * hour}
	for at, want := range map[unit.UTC]unit.Watts{hour - 1: 0, hour: 2000, 2*hour - 1: 2000, 2 * hour: -500, 3 * hour: 0} {
		if got, wishes := good.At(at); got != want || wishes != (want != 0) {
			t.Errorf("at %v it wishes %d W (%v), want %d", at, got, wishes, want)
		}
	}
	if err := good.Check(0); err != nil {
		t.Error(err)
	}
	for want, bad := range map[string]battery.Schedule{
		"no steps":         {Expires: hour},
		"expired at":       {Steps: good.Steps, Expires: 1},
		"within 7 days":    {Steps: good.Steps, Expires: 200 * hour},
		"a later expiry":   {Steps: good.Steps, Expires: 2 * hour},
		"not after step 1": {Steps: []battery.Step{{From: hour}, {From: hour}}, Expires: 2 * hour},
		"at most 2880":     {Steps: make([]battery.Step, 2881), Expires: hour},
	} {
		if err := bad.Check(1); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func BenchmarkStep(b *testing.B) {
	var h held
	h.run(time.Minute, 50_000, 15, 0)
	for b.Loop() {
		h.now = h.now.Add(50 * time.Millisecond)
		h.Step(h.now, &h.Input)
	}
}
