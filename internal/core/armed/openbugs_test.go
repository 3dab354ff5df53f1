package armed

import (
	"testing"

	"prearm/internal/core/timeline"
	"prearm/internal/sys/known"
	"prearm/protocol/unit"
)

// Sixty corrections, of 0.9 s each, move 54 s of armed time into the half hour before.
func TestManySmallCorrectionsOfAClockCountNoTimeTwice(t *testing.T) {
	if known.Bug(t, "K26", "the half hour still has") {
		return
	}
	var r Record
	for moved := timeline.Millis(0); moved <= 54_000; moved += 900 {
		left := 60_000 - moved
		r.Add(Figures{From: noon, Mean: unit.Watts(left / 100), Basis: Basis{Datings: []Dating{{Era: 1, Ahead: moved, Length: left}}}}, 1, nil)
	}
	if mean := r[len(r)-1].Mean; mean > 70 {
		t.Errorf("the half hour still has %d W, where 60 W are left, and a second is worth 10", mean)
	}
}
