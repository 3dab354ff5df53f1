package shard_test

import (
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/planner"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// besideAnotherMarket has a north and a south that are scored together, and a far larger east. The east has no homes, and so nothing overdue.
func besideAnotherMarket(t *testing.T, apart func(*directive.Assignment)) (w *world, north, south *region) {
	w = newWorld(t, 1, static, 400, 800, 0)
	w.reorder(w.regions[0], func(a *directive.Assignment) { a.Share = 200 * unit.Kilowatt })
	w.reorder(w.regions[1], func(a *directive.Assignment) { a.Share, a.Cover = 300*unit.Kilowatt, 100 })
	w.reorder(w.regions[2], func(a *directive.Assignment) { a.Share, a.Cover = 20*unit.Megawatt, 0; apart(a) })
	for _, r := range w.regions {
		w.reorder(r, func(a *directive.Assignment) { a.Mixed = w.regions[2].assignment.Terms.Product != static.Product })
	}
	w.run(time.Minute)
	return w, w.regions[0], w.regions[1]
}

var otherMarkets = map[string]func(*directive.Assignment){
	"another group":   func(a *directive.Assignment) { a.Group = "SE4" },
	"another product": func(a *directive.Assignment) { a.Terms.Product = contract.Droop },
}

// C3411. The north is two fifths of its market, and under 1% of the fleet.
func TestAShardGetsReadyForAHandOverThatIsLargeOnlyInItsMarket(t *testing.T) {
	for name, apart := range otherMarkets {
		w, north, south := besideAnotherMarket(t, apart)
		north.cut = true
		w.run(4 * static.CheckIn)
		if m := south.Summary(); !north.Summary().HandingOver || m.Planned < south.assignment.Share.Percent(planner.Aim) {
			t.Errorf("beside %s, the north is handing over: %v, and the south has planned %d W", name, north.Summary().HandingOver, m.Planned)
		}
	}
}

// C3410. Only the south can make way for the north's fallbacks.
func TestOnlyItsOwnMarketMakesWayForARegionsFallbacks(t *testing.T) {
	for name, apart := range otherMarkets {
		w, north, south := besideAnotherMarket(t, apart)
		north.cut = true
		w.run(static.Lease + 3*static.CheckIn)
		m, sold := south.Summary(), north.assignment.Share+south.assignment.Share
		if got := m.Planned + north.Summary().Spill.Fallbacks; m.Borrowed == 0 || got > sold.Percent(100+contract.TolerancePercent) {
			t.Errorf("beside %s, a dip would get %d W of %d W, with %d W on loan", name, got, sold, m.Borrowed)
		}
	}
}
