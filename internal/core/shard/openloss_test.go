package shard_test

import (
	"testing"
	"time"

	"prearm/internal/sys/known"
)

// Some homes' offers fall while the shard is relearning, and it may raise no other share.
func TestARegionStaysWholeWhileItRelearnsAfterAnAcceptedLoss(t *testing.T) {
	if known.Bug(t, "K65", "the region fell to") {
		return
	}
	for seed := range uint64(8) {
		w := armed(t, seed, static, 100).steady()
		r := w.regions[0]
		w.run(time.Minute)
		earlier := r.Snapshot()
		w.run(5 * time.Minute)
		before := w.leastDeliverable(time.Second)
		w.acceptLoss(r, earlier)
		if least := w.leastDeliverable(static.Lease / 2); least < min(before, 97) {
			t.Errorf("seed %d: the region fell to %.1f%%, from %.1f%%", seed, least, before)
		}
	}
}
