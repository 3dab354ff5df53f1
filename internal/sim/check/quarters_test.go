package check

import (
	"testing"
	"time"

	"prearm/internal/sim/history"
)

func TestOnlyAFewRecordsMayAllBeRoundedTheWorstWay(t *testing.T) {
	for homes, want := range map[int]float64{1: 450, 4: 1800, 12: 3600, 22: 22 * 225, 1000: 1000 * 225} {
		if got := rounding(homes); got != want {
			t.Errorf("%d homes may be off by %v J, want %v", homes, got, want)
		}
	}
}

func TestTalliesAreDueLaterInALargeRegion(t *testing.T) {
	for homes, turn := range map[int]time.Duration{833: time.Minute, 10_000: 12 * time.Minute, 1_000_000: time.Hour} {
		if got, want := talliesTake([]history.Region{{Devices: 10}, {Devices: homes}}), turn+time.Minute+afterCut; got != want {
			t.Errorf("with %d homes a tally may take %v, want %v", homes, got, want)
		}
	}
}
