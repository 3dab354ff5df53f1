package refmeter

import (
	"testing"
	"time"

	"prearm/internal/sys/known"
	"prearm/protocol/unit"
)

// FCR-N's log needs the frequency of every second.
func TestADayOfReadingsIsKeptUnderFCRD(t *testing.T) {
	if known.Bug(t, "H5105", "began to drop readings") {
		return
	}
	b := backlog{levels: levels{band: widestPreset, told: true}}
	for since := time.Duration(0); since < 24*time.Hour; since += 50 * time.Millisecond {
		f := unit.Millihertz(50_000)
		if since%(5*time.Minute) < time.Minute {
			f = 49_960
		}
		if b.add(sample{runID{boot: 1}, unit.UTC(1).Add(since), f}); b.dropped > 0 {
			t.Fatalf("with no dip, it began to drop readings after %v", since)
		}
	}
}
