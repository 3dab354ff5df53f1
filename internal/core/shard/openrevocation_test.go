package shard_test

import (
	"testing"

	"prearm/internal/core/directive"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/internal/sys/known"
)

// Line 15. The revoked homes go on checking in, and an agent that is dismissed gives nothing more.
func TestRevokedHomesAreReplacedWithinHalfALease(t *testing.T) {
	if known.Bug(t, "C3404", "the others can deliver only") {
		return
	}
	w := armed(t, 1, static, 200)
	r, order := w.regions[0], &directive.Order{}
	for _, h := range r.homes[:40] {
		order.Revoke = append(order.Revoke, roster.Revoked{Device: h.ID})
	}
	if err := w.commit(r, shard.Entry{Order: order}).Err; err != nil {
		t.Fatal(err)
	}
	w.run(static.Lease / 2)
	others := *r
	if others.homes = r.homes[40:]; w.deliverable(&others) < 97 {
		t.Errorf("the others can deliver only %.0f%%, with %d W on offer", w.deliverable(&others), r.Summary().Offered)
	}
}
