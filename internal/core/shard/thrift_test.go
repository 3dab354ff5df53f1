package shard_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// wastefulLoads returns a region of 100 kW whose ceiling is full of loads that draw a part of their ratings.
// Its batteries have only just come to offer power, so none has a share.
func wastefulLoads(t *testing.T, seed uint64, percent func(home int) int) (*world, *region) {
	w := newWorld(t, seed, static, 200)
	r := w.regions[0]
	r.assignment.Share = 100_000
	offering(r, 0, 100)
	w.run(time.Minute)
	for i, h := range r.homes {
		if h.offer = 4000; h.Kind.Switched() {
			h.offer = h.Rating.Percent(percent(i))
		}
		h.next = w.now + w.upTo(time.Second)
	}
	return w, r
}

func TestWastefulLoadsMakeWayWithoutLeavingTheRegionShorterThanOneOfThem(t *testing.T) {
	for seed := range uint64(8) {
		w, r := wastefulLoads(t, seed, func(home int) int { return []int{98, 98, 98, 85}[home%4] })
		if least := w.leastDeliverable(time.Minute); least < 97-7 || r.floor() < 100 {
			t.Errorf("seed %d: the region fell to %.1f%%, and ends at %.1f%%", seed, least, r.floor())
		}
	}
}

// Each load in turn comes to draw more than its plan. No battery is heard, so no gap is filled.
func TestALoadThatComesToDrawMoreKeepsAShareWhileAGapIsOpen(t *testing.T) {
	w, r := wastefulLoads(t, 1, func(int) int { return 85 })
	w.run(1500 * time.Millisecond)
	r.cut = true
	w.run(time.Second)
	before := r.Summary().Planned
	for _, h := range r.homes {
		if h.Kind.Switched() && h.plan.Curve.Watts > 0 {
			r.homes[0] = h
			w.ask(checkin.Request{Number: h.number() + 1, Offer: h.Rating.Percent(90), Version: h.plan.Version, Curve: h.plan.Curve, Left: h.left(w.now)})
		}
	}
	if got := r.Summary().Planned; got < before-7000 {
		t.Errorf("the plans fell from %d W to %d W", before, got)
	}
}

// unsteadyRegion has few batteries, and cars and heaters whose draws change every two minutes or so.
func unsteadyRegion(t *testing.T, seed uint64, share unit.Watts) (w *world, change func()) {
	w = newWorld(t, seed, static, 300)
	r, dice := w.regions[0], rand.New(rand.NewPCG(seed, 1))
	r.assignment.Share = share
	draw := func(h *home) {
		least := []unit.Watts{checkin.WaterHeater: 2640, checkin.EVCharger: 1400}[h.Kind]
		h.offer = least + unit.Watts(dice.Int64N(int64(h.Rating-least)))
	}
	for _, h := range r.homes {
		if h.offer = 0; dice.Float64() < []float64{0.33, 0.15, 0.7}[h.Kind] {
			draw(h)
		}
	}
	return w, func() {
		for _, h := range r.homes {
			if !h.Kind.Switched() || h.offer == 0 || dice.IntN(1200) > 0 {
				continue
			}
			if draw(h); h.offer < h.curve(w.now).Watts || h.curve(w.now).OutgrownBy(h.offer) {
				h.open, h.confirm, h.next = nil, false, w.now
			}
		}
	}
}

// The best choice of homes at each moment would arm about 100%.
func TestARegionOfUnsteadyLoadsIsArmedNearlyAsWellAsItCouldBe(t *testing.T) {
	var sum, samples float64
	for seed := range uint64(12) {
		w, change := unsteadyRegion(t, seed, 200_000)
		w.run(4 * time.Second)
		w.run(time.Minute, change, func() { sum, samples = sum+w.deliverable(w.regions[0]), samples+1 })
	}
	if t.Logf("%.1f%% is deliverable on average", sum/samples); sum/samples < 97 {
		t.Fail()
	}
}

// C235. Every battery is full, and only cars have power to spare. Each is a quarter of the share.
func TestBatteriesMakeRoomForACarThatIsAQuarterOfTheShare(t *testing.T) {
	w := newWorld(t, 1, static, 40)
	r := w.regions[0]
	offering(r, 900, 0)
	w.run(10 * time.Second)
	for _, h := range r.homes {
		if h.Kind == checkin.EVCharger {
			h.offer = h.Rating
		}
	}
	w.run(5 * time.Second)
	if least := w.leastDeliverable(time.Minute); r.floor() < 100 || least < 97-100*7/30.0 {
		t.Errorf("the region fell to %.1f%%, and %.1f%% is armed", least, r.floor())
	}
}

// V1661. The north has only three heaters, each at 90% of its rating, and lends the rest of its share.
func TestALenderKeepsRoomForTheRatingsOfItsLastLoads(t *testing.T) {
	w := newWorld(t, 1, static, 40, 400)
	north := w.regions[0]
	offering(north, 0, 0)
	w.run(static.Lease)
	for _, i := range []int{2, 3, 7} {
		north.homes[i].offer = 2700
	}
	if w.run(time.Minute); north.Summary().Floor[0] != 3*2700 || north.Summary().Lent < 21_000 {
		t.Errorf("%d W are armed, and %d W lent", north.Summary().Floor[0], north.Summary().Lent)
	}
}

// The batteries could carry the whole share, but heaters are among the first to be heard.
func TestTheFirstHeatersLeaveALineToTheBatteriesThatComeLater(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(t, seed, droop(), 500)
		r := w.regions[0]
		r.assignment.Share = 300_000
		for _, h := range r.homes {
			if h.next = w.now + w.upTo(3*time.Second); !h.Kind.Switched() {
				h.next += time.Second
			}
		}
		if w.run(8 * time.Second); w.deliverable(r) < 98 {
			t.Errorf("seed %d: %.1f%% is deliverable", seed, w.deliverable(r))
		}
	}
}

// V1192. The first loads to be heard take shares and steps, and can give way only at their own check-ins.
func TestARegionThatHeadroomLeavesShortHearsItsHomesOften(t *testing.T) {
	for share, want := range map[unit.Watts]bool{300_000: true, 50_000: false} {
		w, _ := unsteadyRegion(t, 1, share)
		w.run(time.Minute)
		waits := func(h *home) bool { return h.plan.Curve.Watts > 0 && h.next-w.now > 4*time.Second }
		if often := !slices.ContainsFunc(w.regions[0].homes, waits); often != want {
			t.Errorf("with a share of %d W, every armed home is due within 4 s: %v", share, often)
		}
	}
}
