package shard_test

import (
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
)

// B1301. No battery offers anything. Half of the contract is cut off, and its homes may have power or none.
func TestSmallLoadsMakeWayForLapsedHomesFallbacks(t *testing.T) { loadsMakeWay(t, 2000) }

// Each car is half a percent of the contract, which is too large for the marks.
func TestLargerLoadsMakeWayForLapsedHomesFallbacks(t *testing.T) { loadsMakeWay(t, 1000) }

func loadsMakeWay(t *testing.T, homes int) {
	terms := static
	terms.Lease, terms.CheckIn = 30*time.Second, 5*time.Second
	w := newWorld(t, 1, terms, homes, homes)
	north, south := w.regions[0], w.regions[1]
	for _, r := range w.regions {
		for _, h := range r.homes {
			if h.offer = 0; h.Kind.Switched() {
				h.offer = h.Rating
			}
		}
	}
	w.reorder(south, func(a *directive.Assignment) { a.Cover = 100 })
	w.run(30 * time.Second)
	north.cut = true
	w.run(2 * terms.Lease)
	sold := north.assignment.Share + south.assignment.Share
	w.run(30*time.Second, func() {
		plans, fallbacks := w.inForce(south, plan.Full), north.Summary().Spill.Fallbacks
		if fallbacks < sold.Percent(4) || plans < sold.Percent(100-contract.TolerancePercent) || plans+fallbacks > sold.Percent(100+contract.TolerancePercent) {
			t.Fatalf("%v: of %d W, plans give %d W and fallbacks %d W", w.now, sold, plans, fallbacks)
		}
	})
}
