package shard_test

import (
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/sys/known"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

func TestAChangeOfProductAfterARestoreKeepsTheReserve(t *testing.T) {
	if known.Bug(t, "C758", "0 W are planned") {
		return
	}
	w := armed(t, 1, static, 100)
	r := w.regions[0]
	w.restore(r, r.Snapshot())
	w.reorder(r, func(o *directive.Assignment) { o.Terms.Product = contract.Droop })
	if w.run(time.Minute); r.Summary().Planned < r.assignment.Share.Percent(97) {
		t.Errorf("%d W are planned, of %d", r.Summary().Planned, r.assignment.Share)
	}
}

// Line 15. The region waits for room in its new product, so its homes renew their earlier plans.
func TestEveryLeaseInASwapOutlastsAnOutageOfTenSeconds(t *testing.T) {
	if known.Bug(t, "K70", "is renewed for only") {
		return
	}
	terms := static
	terms.Lease, terms.CheckIn = time.Minute, 3*time.Second
	w := armed(t, 1, terms, 200)
	r := w.regions[0]
	_, first, _ := w.ask(checkin.Request{Number: 1 << 40, Offer: 2000})
	w.reorder(r, func(o *directive.Assignment) {
		o.Terms.Product, o.Share, o.Kept, o.TurnedAt = contract.Droop, 0, o.Share, first.Time
	})
	shortest := terms.Lease
	w.run(terms.Lease, func() {
		for _, h := range r.homes {
			if h.plan.Curve.Watts > 0 {
				shortest = min(shortest, h.plan.Lease)
			}
		}
	})
	if shortest < 10*time.Second {
		t.Errorf("under a lease of %v, a plan is renewed for only %v", terms.Lease, shortest)
	}
}

// The first shard has only loads, and the second has batteries enough for the whole region.
func TestASplitRegionTurnsToAProductForBatteriesWithNoGap(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		percent, dark int
		lease         time.Duration
	}{"the same share": {100, 0, static.Lease}, "a smaller one": {70, 0, static.Lease}, "a larger one": {120, 0, static.Lease}, "loads off line": {100, 8, static.Lease}, "a short lease": {100, 0, 30 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, static, 400, 400)
			for i, r := range w.regions {
				offering(r, 5000*unit.Watts(i), 100*(1-i))
				for _, h := range r.homes {
					h.speaks = func(q *checkin.Request) { q.Telemetry.Given, q.OwnRelease = true, true }
				}
			}
			config, divide := dividingConfig(t, w, tick)
			config.Schedule.Standing.Lease, config.Schedule.Standing.CheckIn = c.lease, c.lease/6
			config.Rollout.Due.Terms, config.Rollout.Ordered.Terms = config.Schedule.Standing.Terms, config.Schedule.Standing.Terms
			config.Rollout.Revision++
			w.run(5*time.Minute, divide)
			for _, h := range w.regions[0].homes[:c.dark] {
				h.dark = true
			}
			r, next := &config.Rollout, config.Schedule.Standing
			before, share := next.Total(), next.Total().Percent(c.percent)
			next.Product, next.Shares = contract.Droop, map[string]unit.Watts{"north": share}
			next.Product.BatteriesOnly = true
			r.Earlier, r.Before, r.Limit = r.Due.Shares, before, map[string]unit.Watts{"north": max(before, share)}
			config.Schedule.Standing, r.Due, r.Ordered, r.Shrinking = next, next, next, true
			r.Revision++
			least := w.floor()
			w.run(c.lease, divide, func() {
				least = min(least, w.inForce(w.regions[0], plan.Full)+w.inForce(w.regions[1], plan.Full))
			})
			if w.floor() < share.Percent(97) {
				t.Errorf("a lease after the turn, %d W of %d W are armed", w.floor(), share)
			}
			if least < min(before, share).Percent(97)-11*unit.Kilowatt { // less one car
				t.Errorf("the region fell to %d W of %d W", least, min(before, share))
			}
		})
	}
}
