package metering

import (
	"testing"
	"time"

	"prearm/internal/core/ledger"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

func TestEachHomeCountsOnceAndForNoMoreThanItsRating(t *testing.T) {
	var rs Readings
	note := func(position int, draw, delivered unit.Watts, at time.Duration) {
		q := checkin.Request{Telemetry: checkin.Telemetry{Given: true, Delivered: delivered}}
		rs.Note(position, &q, &Source{Account: new(ledger.Account), Rating: 3000, Draw: draw}, unit.Instant(at))
	}
	note(0, 900, 0, 0)
	note(0, 500, 200, 2*time.Second)
	note(4, -unit.Megawatt, unit.Megawatt, 6*time.Second)
	now := unit.Instant(10 * time.Second)
	if got, want := rs.Sum(now), (Metered{Homes: 2, Draw: -2500, Delivered: 3200, Age: 6 * time.Second}); got != want {
		t.Errorf("the sum is %+v, not %+v", got, want)
	}
	rs.Drop(0)
	if rs.Drop(4); rs.Sum(now) != (Metered{}) {
		t.Errorf("with no reading left, the sum is %+v", rs.Sum(now))
	}
}

func TestASampleIsShownOnceItIsLargeOrOldAndOnlyInADip(t *testing.T) {
	const began unit.UTC = 1_800_000_000_000
	for devices, closes := range map[int]time.Duration{sampleSize: minSampleAge, sampleSize - 1: maxSampleAge} {
		var s Samples
		for i := range devices {
			s.Count(began, plan.Curve{Watts: 1000}, i < 10, 900)
		}
		if s.Close(true, began.Add(closes)-1); s.Last() != (Sample{}) {
			t.Errorf("a sample of %d is shown before %v", devices, closes)
		}
		s.Close(true, began.Add(closes))
		if got := s.Last(); got.Devices != devices || got.Responding != 10 || got.Delivered != 9000 {
			t.Errorf("a sample of %d is shown as %+v", devices, got)
		}
		if s.Close(false, began.Add(time.Minute)); s.Last() != (Sample{}) {
			t.Errorf("a sample of %d outlasts the dip", devices)
		}
	}
}
