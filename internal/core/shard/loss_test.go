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

// Promise 5. The lost entries halved the share, and another region may have the rest. Offers keep changing meanwhile.
func TestARelearningShardReplacesHomesOnlyUpToWhatItHad(t *testing.T) {
	for _, terms := range []contract.Terms{static, droop()} {
		w := armed(t, 1, terms, 400)
		r := w.regions[0]
		earlier, share := r.Snapshot(), r.assignment.Share
		w.reorder(r, func(o *directive.Assignment) { o.Share = share / 2 })
		w.run(2 * terms.Lease)
		r.assignment.Share, r.assignment.Hold, r.assignment.LongestLease, w.drift = share, true, 0, 0.0005
		w.restore(r, earlier)
		w.run(5*time.Minute, func() {
			for level := range plan.Deepest + 1 {
				most := plan.Curve{Shape: terms.Product.Shape, Watts: (share / 2).Percent(contract.CeilingPercent)}.At(level.Frequency())
				if has := w.inForce(r, level.Frequency()); has > most+400 { // each home rounds its own line
					t.Fatalf("under %v, %d W are in force at level %d, over %d W", terms.Product, has, level, most)
				}
			}
		})
		if has := w.deliverable(r); has < 40 {
			t.Errorf("under %v, %.1f%% of the share is left, of 51%%", terms.Product, has)
		}
	}
}

// A fifth of the homes withdraw, while another shard keeps the fleet relearning.
func TestHomesAreReplacedOnceEveryForgottenPlanHasEnded(t *testing.T) {
	w := armed(t, 1, static, 200).steady()
	r := w.regions[0]
	r.assignment.LongestLease, r.assignment.Hold = static.Lease, true
	w.restore(r, r.Snapshot())
	w.run(static.Lease / 2)
	for _, h := range r.homes[:40] {
		h.offer = 0
	}
	if w.run(2 * static.Lease); w.deliverable(r) > 90 {
		t.Errorf("the region has %.0f%%, while another shard's forgotten plans may be valid", w.deliverable(r))
	}
	r.assignment.LongestLease = 0
	if w.run(static.Lease / 2); w.deliverable(r) < 97 || r.relearnt() {
		t.Errorf("learning: %v. The region can deliver only %.0f%%", !r.relearnt(), w.deliverable(r))
	}
}
