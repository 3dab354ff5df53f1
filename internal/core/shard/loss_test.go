package shard_test

import (
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// The loads have taken turns since the state that is kept, so it has plans for other homes than now hold them.
// The region may lose only what its homes withdraw.
func TestAnAcceptedLossCutsNoShareForPlansThatAreOutOfDate(t *testing.T) {
	for seed := range uint64(8) {
		w := armed(t, seed, static, 100).steady()
		r := w.regions[0]
		w.run(time.Minute)
		earlier := r.Snapshot()
		w.run(5 * time.Minute)
		owed := make([]unit.Watts, len(r.homes))
		for i, h := range r.homes {
			owed[i] = min(h.curve(w.now).Watts, h.offer)
		}
		w.acceptLoss(r, earlier)
		w.run(static.Lease/2, func() {
			var sum unit.Watts
			for i, h := range r.homes {
				owed[i] = min(owed[i], h.offer)
				sum += owed[i]
			}
			if has, due := w.deliverable(r), 100*float64(sum)/float64(r.assignment.Share); has < min(due, 97) {
				t.Fatalf("seed %d: the region fell to %.1f%%, though its homes still offer %.1f%% of it", seed, has, due)
			}
		})
	}
}

// Promise 5. The lost entries had a larger share, and every home comes at once, before any has acknowledged a renewal.
func TestARelearningShardRenewsNoMoreThanItsCeiling(t *testing.T) {
	for _, terms := range []contract.Terms{static, droop()} {
		w := newWorld(t, 1, terms, 400).drain().steady()
		r := w.regions[0]
		earlier, share := r.Snapshot(), r.assignment.Share
		w.reorder(r, func(o *directive.Assignment) { o.Share = share.Percent(130) })
		w.run(time.Minute)
		w.drift, w.delay, w.loss, r.assignment.Share = 0, 0, 0, share
		w.acceptLoss(r, earlier)
		for _, h := range r.homes {
			h.next, h.open, h.confirm = w.now, nil, false
		}
		w.run(2 * tick)
		r.cut = true
		if w.run(time.Second); w.deliverable(r) > contract.CeilingPercent {
			t.Errorf("under %v, %.1f%% of the share is in force", terms.Product, w.deliverable(r))
		}
	}
}

// Promise 5, and C1461. Every home with a share is responding, or has been released and is still off.
func TestARelearningShardFitsRespondersPlansToASmallerShare(t *testing.T) {
	for seed := range uint64(8) {
		w := armed(t, seed, static, 200)
		r := w.regions[0]
		w.drift = 0
		w.acceptLoss(r, r.Snapshot())
		w.run(20 * time.Second)
		w.quiet = false
		for _, h := range r.homes {
			response := h.curve(w.now)
			h.speaks = func(q *checkin.Request) { q.Frozen, q.Holding = seed%2 == 0, response }
		}
		w.run(10 * time.Second)
		w.reorder(r, func(o *directive.Assignment) { o.Share /= 2 })
		w.run(static.Lease)
		if !r.Summary().Learning {
			t.Fatal("the shard has relearnt its plans already")
		}
		car := 100 * float64(r.homes[4].Rating) / float64(r.assignment.Share)
		if has := w.deliverable(r); has > contract.CeilingPercent || has < 97-car {
			t.Errorf("seed %d: a lease after the change, the plans are %.1f%% of the share", seed, has)
		}
	}
}
