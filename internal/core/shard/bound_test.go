package shard_test

import (
	"slices"
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// putFirst makes a home the one that [world.ask] speaks for.
func (w *world) putFirst(is func(*home) bool) *home {
	homes := w.regions[0].homes
	i := slices.IndexFunc(homes, is)
	homes[0], homes[i] = homes[i], homes[0]
	return homes[0]
}

func (w *world) rerate(h *home, rating unit.Watts) {
	w.commit(w.regions[0], shard.Entry{Order: &directive.Order{Edit: &directive.Edit{Devices: []checkin.DeviceID{h.ID}, Rating: rating}}})
}

func TestALimitBoundsAHomesNextPlanWhateverItIsDoing(t *testing.T) {
	rerate := func(w *world, h *home) { w.rerate(h, 500) }
	suspend := func(w *world, h *home) {
		w.commit(w.regions[0], shard.Entry{Order: &directive.Order{Suspension: directive.Suspension{Action: directive.Suspend, Device: h.ID}}})
	}
	noLoads := func(w *world, _ *home) {
		w.reorder(w.regions[0], func(o *directive.Assignment) { o.Terms.Product.BatteriesOnly = true })
	}
	for name, c := range map[string]struct {
		switched    bool
		limit       func(*world, *home)
		offer, want unit.Watts
	}{
		"a rerated battery":                  {false, rerate, 2000, 500},
		"a rerated load":                     {true, rerate, 2000, 0},
		"a load that outgrew its new rating": {true, func(w *world, h *home) { w.rerate(h, 2000) }, 3000, 0},
		"a suspended battery":                {false, suspend, 2000, 0},
		"a load that the product leaves out": {true, noLoads, 2000, 0},
	} {
		for _, responding := range []bool{false, true} {
			w := newWorld(t, 1, static, 10)
			h := w.putFirst(func(h *home) bool { return h.Kind.Switched() == c.switched })
			_, a, _ := w.ask(checkin.Request{Number: 1, Offer: 2000})
			c.limit(w, h)
			q := checkin.Request{Number: 2, Offer: c.offer, Version: a.Plan.Version, Curve: a.Plan.Curve, Left: time.Minute}
			if responding {
				q.Frozen, q.Holding = true, a.Plan.Curve
			}
			if _, b, _ := w.ask(q); a.Plan.Curve.Watts != 2000 || b.Plan.Curve.Watts != c.want || b.Plan.Version <= a.Plan.Version {
				t.Errorf("%s, responding %v: it held %+v, and got %+v; want %d W", name, responding, a.Plan, b.Plan, c.want)
			}
		}
	}
}

func TestANewRatingBoundsAHomesFallback(t *testing.T) {
	for _, switched := range []bool{false, true} {
		w := newWorld(t, 1, static, 100)
		h := w.putFirst(func(h *home) bool {
			return h.Kind.Switched() == switched && h.Fallback.Watts <= 100 && checkin.FallbackLimit(h.ID, h.Kind, h.Rating) > 0
		})
		w.reorder(w.regions[0], func(o *directive.Assignment) { o.Share *= 10 })
		state := checkin.FallbackState{Limit: checkin.FallbackLimit(h.ID, h.Kind, h.Rating), Held: h.Fallback.Watts}
		_, a, _ := w.ask(checkin.Request{Number: 1, Fallback: state})
		w.rerate(h, 100)
		_, b, _ := w.ask(checkin.Request{Number: 2, Version: a.Plan.Version, Left: time.Minute})
		if before, after := a.Fallback.Or(h.Fallback), b.Fallback.Or(h.Fallback); before.Watts <= 100 || after.Watts > 100 {
			t.Errorf("a %v had a fallback of %v, and of %v once it was rated 100 W", h.Kind, before, after)
		}
	}
}
