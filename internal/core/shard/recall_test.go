package shard_test

import (
	"testing"
	"time"

	"prearm/internal/core/directive"
)

// A lender keeps room for two of its largest homes beside those that are silent, which is more than a small loan's transit.
func TestASmallRegionRecallsItsLoanThoughSomeHomesNeverReturn(t *testing.T) {
	w := armed(t, 1, static, 120, 120)
	north, south := w.regions[0], w.regions[1]
	w.reorder(south, func(a *directive.Assignment) { a.Cover = 75 })
	north.cut = true
	w.run(2 * static.Lease)
	if north.Summary().Lent == 0 {
		t.Fatal("nothing was lent")
	}
	for _, h := range north.homes[:30] {
		h.dark = true
	}
	north.cut = false
	w.run(3 * time.Minute)
	if s := north.Summary(); s.Lent > 0 || north.floor() < 97 {
		t.Errorf("it has %.1f%% of %d W armed and %d W lent, with %d W on offer", north.floor(), s.Assignment.Share, s.Lent, s.Offered)
	}
}
