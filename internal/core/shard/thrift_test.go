package shard_test

import (
	"testing"
	"time"

	"prearm/protocol/checkin"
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
