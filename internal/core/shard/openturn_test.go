package shard_test

import (
	"testing"
	"time"

	"prearm/internal/core/shard"
	"prearm/internal/sys/known"
	"prearm/protocol/contract"
)

func TestAChangeOfProductAfterARestoreKeepsTheReserve(t *testing.T) {
	if known.Bug(t, "C758", "0 W are planned") {
		return
	}
	w := armed(t, 1, static, 100)
	r := w.regions[0]
	w.restore(r, r.Snapshot())
	w.reorder(r, func(o *shard.Assignment) { o.Terms.Product = contract.Droop })
	if w.run(time.Minute); r.Summary().Planned < r.assignment.Share.Percent(97) {
		t.Errorf("%d W are planned, of %d", r.Summary().Planned, r.assignment.Share)
	}
}
