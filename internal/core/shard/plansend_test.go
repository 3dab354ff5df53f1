package shard_test

import (
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/protocol/plan"
)

func TestTheAuthoritysWordShortensTheWaitForForgottenPlans(t *testing.T) {
	w := armed(t, 1, static, 100)
	r := w.regions[0]
	r.assignment.LongestLease = time.Hour
	w.acceptLoss(r, r.Snapshot())
	w.run(time.Second)
	w.reorder(r, func(o *directive.Assignment) { o.LongestLease = static.Lease })
	if took := w.until("learning", 2*static.Lease, r.relearnt); took < static.Lease {
		t.Errorf("it learnt for only %v", took)
	}
}

func TestALearningShardRaisesNoPlanToAResponseThatHasBeenReleased(t *testing.T) {
	w, l := armedLiar(t, static, 0)
	r := w.regions[0]
	w.restore(r, r.Snapshot())
	w.run(time.Second)
	held := plan.Plan{Version: 1000, Curve: plan.Curve{Watts: 671}}
	q := claiming(held, l.Rating)
	q.Holding = plan.Curve{Watts: 1341}
	if reply, _ := l.ask(q); reply.Plan.Curve != held.Curve {
		t.Errorf("it held %v, and is granted %v", held.Curve, reply.Plan.Curve)
	}
}
