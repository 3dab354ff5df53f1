package shard_test

import (
	"testing"
	"time"

	"prearm/internal/core/shard"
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
		w.reorder(w.regions[0], func(o *shard.Assignment) {
			o.Terms.Product, o.Share, o.Kept, o.TurnedAt, o.TurnedFrom = contract.Droop, 0, o.Share, a.Time, from
		})
		_, b, _ := w.ask(checkin.Request{Number: 2, Offer: 2000, Version: a.Plan.Version, Curve: a.Plan.Curve, Left: time.Minute})
		if b.Plan.Curve.Watts != want {
			t.Errorf("after a turn from %v it got %+v, want %d W", from, b.Plan, want)
		}
	}
}

func TestASwapRenewsNoResponseThatALoadHasOutgrown(t *testing.T) {
	for draw, want := range map[unit.Watts]unit.Watts{2100: 2000, 2200: 0} {
		w := newWorld(t, 1, static, 10)
		homes := w.regions[0].homes
		homes[0], homes[2] = homes[2], homes[0]
		_, a, _ := w.ask(checkin.Request{Number: 1, Offer: 2000})
		w.reorder(w.regions[0], func(o *shard.Assignment) {
			o.Terms.Product, o.Share, o.Kept, o.TurnedAt = contract.Droop, 0, o.Share, a.Time
		})
		_, b, _ := w.ask(checkin.Request{Number: 2, Frozen: true, Offer: draw, Version: a.Plan.Version, Curve: a.Plan.Curve, Left: time.Minute, Holding: a.Plan.Curve})
		if b.Plan.Curve != (plan.Curve{Watts: want}) || b.Plan.Version <= a.Plan.Version {
			t.Errorf("with a draw of %d W it held %+v, and got %+v; want %d W", draw, a.Plan, b.Plan, want)
		}
	}
}
