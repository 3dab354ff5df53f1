package fleet

import (
	"maps"
	"slices"
	"testing"

	"prearm/internal/core/format"
	"prearm/internal/core/trend"
)

func TestNoForecastRestsOnOffersThatCountedWhatIsNowTurnedAway(t *testing.T) {
	g := founded(t)
	g.History = &History{Reserve: map[string]trend.Trend{"": {}, "north": {}}}
	for _, product := range []string{"static", "droop", "gb-static-ffr", "nordic-fcr-d-up", "long-forgotten"} {
		g.History.Reserve[OffersOf("north", product)] = trend.Trend{}
	}
	snapshot := g.Snapshot()
	snapshot[0] = byte(format.Previous)
	if err := g.Inherit(snapshot); err != nil {
		t.Fatal(err)
	}
	if kept := slices.Sorted(maps.Keys(g.History.Reserve)); !slices.Equal(kept, []string{"", "north", "north nordic-fcr-d-up", "north static"}) {
		t.Errorf("the history has %q", kept)
	}
}
