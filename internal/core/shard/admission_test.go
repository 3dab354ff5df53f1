package shard_test

import (
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/roster"
	"prearm/protocol/admission"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

func heldByKind(r *region) (held [checkin.EVCharger + 1]unit.Watts) {
	for _, h := range r.homes {
		held[h.Kind] += h.plan.Curve.Watts
	}
	return held
}

// The batteries offer 800 W a home, the heaters 300 W, and the cars 350 W. Heaters take turns at a hundredth of the line.
func TestALineGoesToNoCarAndToHeatersOnlyInPart(t *testing.T) {
	t.Parallel()
	for perHome, heaters := range map[unit.Watts][2]int{600: {0, 1}, 900: {10, 20}, 1300: {15, 30}} {
		w := newWorld(t, 1, static, 1000)
		r, share := w.regions[0], 1000*perHome
		w.reorder(r, func(o *directive.Assignment) { o.Share = share })
		w.steady().reorder(r, func(o *directive.Assignment) { o.Terms.Product = contract.Droop })
		least := w.leastDeliverable(10 * time.Minute)
		held, pool := heldByKind(r), r.Summary().Pool
		if part := held[checkin.WaterHeater]; held[checkin.EVCharger] > 0 || part == 0 || part < share.Percent(heaters[0]) || part > share.Percent(heaters[1]) {
			t.Errorf("%d W are held as %v", share, held)
		}
		// The batteries' offers drift, and may end on either side of what 900 W a home needs.
		sold, enough := pool.Fit(contract.Droop, share) == share, pool.Of(checkin.Battery).Offered >= share.Percent(85)
		if sold != enough || perHome != 900 && sold != (perHome < 1000) || perHome < 1000 && least < 97 {
			t.Errorf("%d W can be sold: %v, and the reserve fell to %.1f%%", share, sold, least)
		}
		if cars := pool.Of(checkin.EVCharger).Offered; cars < 250_000 || r.Summary().Offered != pool.Of(checkin.Battery).Offered+pool.Loads(contract.Droop) {
			t.Errorf("cars would offer %d W to another product, and %d W are offered to this one", cars, r.Summary().Offered)
		}
	}
}

// C290. The batteries cannot carry the share, so it is short, and no sale of it would have passed.
func TestALongTimedProductGoesToNoLoad(t *testing.T) {
	w := newWorld(t, 1, static.Under(contract.GBStaticFFR), 600).drain()
	r := w.regions[0]
	w.reorder(r, func(o *directive.Assignment) { o.Band = plan.UsualBand })
	for _, h := range r.homes {
		h.speaks = watching(contract.GBStaticFFR.Rules.Band())
	}
	w.runUnaudited(time.Minute)
	s := r.Summary()
	if held := heldByKind(r); held[checkin.WaterHeater]+held[checkin.EVCharger] > 0 || s.Floor[0] != held[checkin.Battery] || s.Floor[0] != s.Pool.Fit(contract.GBStaticFFR, r.assignment.Share) {
		t.Errorf("%d W are armed, as %v, from %v", s.Floor[0], held, s.Pool)
	}
}

// runUnaudited is for products whose levels are not the usual ones.
func (w *world) runUnaudited(d time.Duration) {
	for end := w.now + d; w.now < end; w.now += tick {
		for _, r := range w.regions {
			for _, h := range r.homes {
				w.live(r, h)
			}
			w.deliver()
			w.serve(r)
		}
	}
}

// K28. The batteries are nearly empty, so they could not carry the share that the world begins with.
func TestADroopRegionCanDeliverWhatItMaySellAtEveryDepth(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		for _, weaker := range []unit.Watts{1, 2, 10} {
			w := newWorld(t, seed, droop(), 500)
			r := w.regions[0]
			for _, h := range r.homes {
				if !h.Kind.Switched() {
					h.offer /= weaker
				}
			}
			w.run(time.Minute)
			share := r.Summary().Pool.Fit(contract.Droop, r.assignment.Share)
			if share < r.Summary().Pool.Of(checkin.Battery).Offered.Percent(90) {
				t.Errorf("fleet %d may sell only %d W of %v", seed, share, r.Summary().Pool)
			}
			w.reorder(r, func(o *directive.Assignment) { o.Share = share })
			w.run(static.Lease)
			for level := range plan.Deepest + 1 {
				got, owed := w.inForce(r, level.Frequency()), plan.Curve{Watts: share, Shape: plan.Line}.At(level.Frequency())
				if got < owed-share.Percent(contract.TolerancePercent) || level >= plan.Deepest/2 && got < owed.Percent(97) {
					t.Errorf("with batteries %d times weaker, at level %d fleet %d gives %d W of %d", weaker, level, seed, got, owed)
				}
			}
		}
	}
}

// K59. Thirteen cars are 96.6% of 94.2 kW, and fourteen 104%.
func TestARegionOfLikeCarsKeepsWhatItMaySellWithinTheTolerance(t *testing.T) {
	sold := 0
	for share := unit.Watts(85_800); share < 130_000; share += 700 {
		w := newWorld(t, 1, static, 100)
		r := w.regions[0]
		for _, h := range r.homes {
			if h.offer = 0; h.Kind == checkin.EVCharger {
				h.offer = h.Rating
			}
		}
		w.reorder(r, func(o *directive.Assignment) { o.Share = share })
		w.run(time.Minute)
		fit, watts := r.Summary().Pool.Fit(contract.Static, share), w.inForce(r, plan.Full)
		switch {
		case share == 94_200 && fit != 91_000:
			t.Errorf("in place of %d W it may sell %d W", share, fit)
		case fit < share:
		case watts < share.Percent(97) || watts > share.Percent(103):
			t.Errorf("%d W of %d W are in force", watts, share)
		default:
			sold++
		}
	}
	if sold < 5 {
		t.Errorf("only %d of those shares may be sold", sold)
	}
}

func TestAnOldAgentGetsAShareOnlyOfWhatItAnswersRightly(t *testing.T) {
	for name, c := range map[string]struct {
		product contract.Product
		band    plan.Band
		serves  bool
	}{
		"static":                 {contract.Static, plan.UsualBand, true},
		"a latch in its band":    {high, wide, true},
		"C408, a lower release":  {contract.Static, wide, false},
		"C1021, a line":          {contract.Droop, plan.UsualBand, false},
		"C1021, FCR-D":           {contract.FCRDUp, wide, false},
		"B760, a timed response": {contract.GBStaticFFR, plan.UsualBand, false},
	} {
		w := newWorld(t, 1, static, 10)
		r, old := w.regions[0], checkin.Telemetry{Given: true}
		ask := func(q checkin.Request) plan.Plan {
			q.Telemetry = old
			_, a, _ := w.ask(q)
			return a.Plan
		}
		before := ask(holding(1, plan.Plan{}))
		w.reorder(r, func(o *directive.Assignment) { o.Terms, o.Band = static.Under(c.product), c.band })
		q := holding(2, before)
		q.OwnRelease = false
		after := ask(q)
		d, _ := r.Device(r.homes[0].ID)
		if before.Curve.Watts == 0 || after.Curve.Watts > 0 != c.serves || d.Cause == roster.CauseOldAgent == c.serves {
			t.Errorf("%s: it had %v, is sent %v, and its cause is %d", name, before.Curve, after.Curve, d.Cause)
		}
		if s := r.Summary(); s.Metered.OldAgents != 1 || len(s.NamedOldAgents) != 1 || s.NamedOldAgents[0] != r.homes[0].Name {
			t.Errorf("%s: the summary names %q", name, s.NamedOldAgents)
		}
		q = holding(3, after)
		q.OwnRelease = true
		if upgraded := ask(q); upgraded.Curve.Watts == 0 || r.Summary().NamedOldAgents != nil {
			t.Errorf("%s: once upgraded it is sent %v", name, upgraded.Curve)
		}
	}
}

// C1021.
func TestDevicesThatMayRunTheFirstReleaseAreCountedOnALine(t *testing.T) {
	for product, want := range map[contract.Product]int{contract.Static: 0, contract.Droop: 8} {
		w := newWorld(t, 1, static.Under(product), 10)
		r := w.regions[0]
		r.homes[0].speaks = watching(plan.UsualBand)
		r.homes[1].speaks = func(q *checkin.Request) { q.Status.Program = "maker/1" }
		if w.run(time.Minute); r.Summary().UnknownAgents != want {
			t.Errorf("under %v, %d devices are counted", product, r.Summary().UnknownAgents)
		}
	}
}

// B413.
func TestAnOldAgentPlaysNoTest(t *testing.T) {
	w := newWorld(t, 1, static, 10)
	start := unit.UTC(1_800_000_000_000).Add(w.now + time.Minute)
	w.reorder(w.regions[0], func(o *directive.Assignment) {
		o.Test = directive.Test{Signed: "signal", Start: start, End: start.Add(time.Minute)}
	})
	for i, c := range []struct {
		held       unit.UTC
		sound      bool
		told, stop bool
	}{{0, false, false, false}, {start, false, false, true}, {0, true, true, false}, {start, true, false, false}} {
		q := checkin.Request{Number: checkin.Number(i + 1), OwnRelease: c.sound, Telemetry: checkin.Telemetry{Given: true, Test: c.held}}
		if _, a, _ := w.ask(q); a.Test != "" != c.told || a.StopTest != c.stop || admission.OldAgent(&q) == c.sound {
			t.Errorf("%+v: it is told of %q, and to stop: %v", c, a.Test, a.StopTest)
		}
	}
}

// O1027.
func TestAnOldAgentsDrawCountsOnlyIfItWasMeasured(t *testing.T) {
	w := newWorld(t, 1, static, 10)
	for i, c := range []struct {
		reason checkin.Reason
		sound  bool
		want   unit.Watts
	}{{0, false, -3000}, {checkin.EquipmentFault, false, 0}, {checkin.NoReadings, false, 0}, {checkin.Empty, false, -3000}, {checkin.EquipmentFault, true, -3000}} {
		q := checkin.Request{Number: checkin.Number(i + 1), OwnRelease: c.sound, Telemetry: checkin.Telemetry{Given: true, Draw: -3000}}
		q.Status.Reason = c.reason
		if w.ask(q); w.regions[0].Summary().Metered.Draw != c.want {
			t.Errorf("%+v: the draw is %d W", c, w.regions[0].Summary().Metered.Draw)
		}
	}
}

// O520.
func TestAnAgentOfTheLastReleaseIsCountedAndPlaysNoTest(t *testing.T) {
	w := newWorld(t, 1, static, 10)
	start := unit.UTC(1_800_000_000_000).Add(w.now + time.Minute)
	w.reorder(w.regions[0], func(o *directive.Assignment) {
		o.Test = directive.Test{Signed: "signal", Start: start, End: start.Add(time.Minute)}
	})
	for i, c := range []struct {
		program string
		earlier bool
	}{{"prearm-agent/v0.2.0+631aee1e", true}, {"", true}, {"prearm-agent/v0.3.0", false}, {"prearm-agent/v0.20.0", false}, {"maker/v0.2.0", false}} {
		q := checkin.Request{Number: checkin.Number(i + 1), OwnRelease: true, Telemetry: checkin.Telemetry{Given: true}}
		q.Status.Program = c.program
		_, a, _ := w.ask(q)
		if counted := w.regions[0].Summary().Metered.EarlierAgents; a.Test == "" != c.earlier || counted == 1 != c.earlier {
			t.Errorf("%+v: it is told of %q, and %d are counted", c, a.Test, counted)
		}
	}
}
