package shard_test

import (
	"testing"
	"time"

	"prearm/internal/core/shard"
)

func TestTheAuthoritysWordShortensTheWaitForForgottenPlans(t *testing.T) {
	w := armed(t, 1, static, 100)
	r := w.regions[0]
	r.assignment.LongestLease = time.Hour
	w.acceptLoss(r, r.Snapshot())
	w.run(time.Second)
	w.reorder(r, func(o *shard.Assignment) { o.LongestLease = static.Lease })
	if took := w.until("learning", 2*static.Lease, r.relearnt); took < static.Lease {
		t.Errorf("it learnt for only %v", took)
	}
}
