package shard_test

import (
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// Promise 5, and C491. The south's batteries could carry its share, and all that it covers. Its loads may draw 5% over their ratings at any moment.
func TestAHandOverWithBatteriesToSpareTrustsNoRating(t *testing.T) {
	for seed := range uint64(3) {
		w := newWorld(t, seed+1, static, 400, 1200)
		north, south := w.regions[0], w.regions[1]
		for _, r := range w.regions {
			w.reorder(r, func(a *directive.Assignment) { a.Share = 500 * unit.Watts(len(r.homes)) })
		}
		w.steady()
		w.run(3 * time.Minute)
		over, least := unit.Watts(0), 100.0
		north.cut = true
		w.run(4*time.Minute, func() {
			limit := (south.assignment.Share + south.Summary().Borrowed).Percent(contract.CeilingPercent)
			over, least = max(over, w.risen(south)-limit), min(least, w.deliverable(south))
		})
		if over > 0 || least < 97 {
			t.Errorf("seed %d: a dip could get %d W too much, and the south fell to %.1f%%", seed+1, over, least)
		}
	}
}
