package shard_test

import (
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

func TestAShardThatMissedATurnRenewsNoEarlierPlan(t *testing.T) {
	for from, want := range map[contract.Product]unit.Watts{contract.Static: 2000, contract.NordicFFR: 0} {
		w := newWorld(t, 1, static, 10)
		homes := w.regions[0].homes
		homes[0], homes[2] = homes[2], homes[0]
		_, a, _ := w.ask(checkin.Request{Number: 1, Offer: 2000})
		w.reorder(w.regions[0], func(o *directive.Assignment) {
			o.Terms.Product, o.Share, o.Kept, o.TurnedAt, o.TurnedFrom = contract.Droop, 0, o.Share, a.Time, from
		})
		_, b, _ := w.ask(checkin.Request{Number: 2, Offer: 2000, Version: a.Plan.Version, Curve: a.Plan.Curve, Left: time.Minute})
		if b.Plan.Curve.Watts != want {
			t.Errorf("after a turn from %v it got %+v, want %d W", from, b.Plan, want)
		}
	}
}

// V1070. Another region waits for the room of that plan.
func TestTheLastHomeOfAnEarlierProductIsHeardSeveralTimesASecond(t *testing.T) {
	w := newWorld(t, 1, static, 10)
	_, a, _ := w.ask(checkin.Request{Number: 1, Offer: 2000})
	w.reorder(w.regions[0], func(o *directive.Assignment) {
		o.Terms.Product, o.Share, o.Kept, o.TurnedAt = contract.Droop, 0, o.Share, a.Time
	})
	_, b, _ := w.ask(checkin.Request{Number: 2, Offer: 2000, Version: a.Plan.Version, Curve: a.Plan.Curve, Left: time.Minute})
	if b.Plan.Curve != a.Plan.Curve || b.Plan.Curve.Watts == 0 || b.Next > time.Second/3 {
		t.Errorf("it held %+v, got %+v, and is to ask again in %v", a.Plan, b.Plan, b.Next)
	}
}

func TestASwapRenewsNoResponseThatALoadHasOutgrown(t *testing.T) {
	for draw, want := range map[unit.Watts]unit.Watts{2100: 2000, 2200: 0} {
		w := newWorld(t, 1, static, 10)
		homes := w.regions[0].homes
		homes[0], homes[2] = homes[2], homes[0]
		_, a, _ := w.ask(checkin.Request{Number: 1, Offer: 2000})
		w.reorder(w.regions[0], func(o *directive.Assignment) {
			o.Terms.Product, o.Share, o.Kept, o.TurnedAt = contract.Droop, 0, o.Share, a.Time
		})
		_, b, _ := w.ask(checkin.Request{Number: 2, Frozen: true, Offer: draw, Version: a.Plan.Version, Curve: a.Plan.Curve, Left: time.Minute, Holding: a.Plan.Curve})
		if b.Plan.Curve != (plan.Curve{Watts: want}) || b.Plan.Version <= a.Plan.Version {
			t.Errorf("with a draw of %d W it held %+v, and got %+v; want %d W", draw, a.Plan, b.Plan, want)
		}
	}
}

// leastDeliverable runs the world, and returns the least that its first region could deliver, as a percentage.
func (w *world) leastDeliverable(d time.Duration) float64 {
	least := w.deliverable(w.regions[0])
	w.run(d, func() { least = min(least, w.deliverable(w.regions[0])) })
	return least
}

// Most homes cannot serve the new product: they are loads, or their agents cannot take the widening that it needs.
func TestHomesThatCannotServeANewProductLeaveAsOthersTakeOver(t *testing.T) {
	for name, c := range map[string]struct {
		battery unit.Watts
		loads   int
	}{"loads": {800, 100}, "old agents": {4000, 0}} {
		terms := static
		terms.Lease, terms.CheckIn = 24*time.Second, 2*time.Second
		w := newWorld(t, 1, terms, 400)
		r := w.regions[0]
		r.assignment.Share, w.delay = 100_000, 500*time.Millisecond
		offering(r, c.battery, c.loads)
		for i, h := range r.homes {
			if i%15 < 2 || c.loads > 0 {
				h.speaks = func(q *checkin.Request) { q.Telemetry.Given, q.OwnRelease, q.Telemetry.Widened = true, true, 1 }
			}
		}
		w.run(time.Minute)
		w.reorder(r, func(o *directive.Assignment) {
			o.Terms.Product, o.Widening = contract.Droop, directive.Widening{Issued: 1, Needed: true}
			o.Terms.Product.BatteriesOnly = true
		})
		if least := w.leastDeliverable(terms.Lease); least < 97-7 || r.floor() < 100 {
			t.Errorf("%s: the region fell to %.1f%%, and has %.1f%% of its new product after a lease", name, least, r.floor())
		}
	}
}

// Promise 5. The region is cut off soon after the turn, so no plan can be taken back.
func TestATurnSoonAfterAShrinkingKeepsPlansOnlyForTheirOwnLeases(t *testing.T) {
	w := newWorld(t, 1, static, 400)
	r := w.regions[0]
	offering(r, 4000, 100)
	w.run(time.Minute)
	shrunk := w.now
	w.reorder(r, func(o *directive.Assignment) { o.Share /= 2 })
	w.run(2 * time.Second)
	w.reorder(r, func(o *directive.Assignment) {
		o.Terms.Product, o.Share, o.Kept, o.TurnedAt = contract.Droop, 0, o.Share, r.Summary().Time
	})
	w.run(static.Lease / 3)
	r.cut = true
	if got := w.inForce(r, plan.Full); got < r.assignment.Kept.Percent(97)-7000 {
		t.Errorf("it keeps %d W of %d W", got, r.assignment.Kept)
	}
	renewedBefore := r.assignment.Kept.Percent(10) // in the 2 s between the changes
	if w.run(shrunk + static.Lease - w.now); w.inForce(r, plan.Full) > renewedBefore {
		t.Errorf("%d W outlast the first change's lease", w.inForce(r, plan.Full))
	}
}

// A dip may come at any moment of the change, and be of any depth.
func TestATurnToASmallerShareStaysBetweenTheTwoContracts(t *testing.T) {
	for _, c := range []struct {
		name     string
		from, to contract.Product
		battery  unit.Watts
		loads    int
		percent  int
		stuck    bool
	}{
		{"batteries", contract.Droop, contract.Static, 4000, 0, 50, false},
		{"batteries, to a quarter", contract.Droop, contract.Static, 4000, 0, 25, false},
		{"batteries, to a little less", contract.Droop, contract.Static, 4000, 0, 80, false},
		{"beside a stuck sensor", contract.Droop, contract.Static, 4000, 0, 50, true},
		{"with loads", contract.Droop, contract.Static, 1000, 100, 50, false},
		{"to droop", contract.Static, contract.Droop, 4000, 0, 50, false},
		{"to droop, with loads", contract.Static, contract.Droop, 1000, 100, 50, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			terms := static
			terms.Product = c.from
			w := newWorld(t, 1, terms, 2000)
			r := w.regions[0]
			offering(r, c.battery, c.loads)
			if c.stuck {
				r.homes[0].lying, r.homes[0].stuck = true, plan.Curve{Watts: 1000}
			}
			w.run(10 * time.Second) // the shares are still uneven
			old := plan.Curve{Watts: r.assignment.Share, Shape: c.from.Shape}
			next := plan.Curve{Watts: old.Watts.Percent(c.percent), Shape: c.to.Shape}
			w.reorder(r, func(o *directive.Assignment) {
				o.Terms.Product, o.Share, o.Resale.From, o.Resale.To = c.to, next.Watts, old.Watts, next.Watts
				o.FleetResale = o.Resale
			})
			var under, over unit.Watts
			w.run(2*static.CheckIn, func() {
				for f := plan.Trigger - 25; f > plan.Full-50; f -= 25 {
					got := w.inForce(r, f)
					under = max(under, min(old.At(f)-old.Watts.Percent(3), next.At(f)-next.Watts.Percent(3))-got)
					over = max(over, got-max(old.At(f)+old.Watts.Percent(3), next.At(f)+next.Watts.Percent(3)))
				}
			})
			if under > 0 || over > 0 {
				t.Errorf("a dip could get %d W under the tolerance of both contracts, or %d W over it", under, over)
			}
			if s := r.Summary(); !s.Shrunk || r.floor() < 100 || r.floor() > 103 {
				t.Errorf("after two check-in periods, %.1f%% is armed. The change has ended: %v", r.floor(), s.Shrunk)
			}
		})
	}
}
