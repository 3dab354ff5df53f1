package armed

import (
	"testing"
	"time"

	"prearm/internal/sys/known"
	"prearm/protocol/unit"
)

func TestCorrectionsDoNotShortenTheRecord(t *testing.T) {
	if known.Bug(t, "D3811", "the first half hour is dropped") {
		return
	}
	const first unit.UTC = 1_800_000_000_000
	halfHour := func(i int) Figures { return Figures{From: first.Add(time.Duration(i) * 30 * time.Minute), Mean: 1000} }
	var r Record
	for i := range maxHalfHours * 3 / 4 {
		r = append(r, Revision{Figures: halfHour(i), Number: 1}, Revision{Figures: halfHour(i), Number: 2, Cause: Restore})
	}
	if r.Add(halfHour(maxHalfHours*3/4), first, nil); r.Dropped(first) {
		t.Error("the first half hour is dropped after 19 months of the 25")
	}
}
