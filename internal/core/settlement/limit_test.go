package settlement

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

func TestOneHomeAddsNoMoreThanItsRating(t *testing.T) {
	const rating = 5000
	revision := Revision{Event: theDip, Longest: Longest(theDip, dip)}
	watts := rapid.Map(rapid.SampledFrom([]int{-1e6, 0, rating, 1e6}), func(w int) unit.Watts { return unit.Watts(w) })
	rapid.Check(t, func(t *rapid.T) {
		liar := Record{Member: &shard.Member{Applicant: shard.Applicant{Rating: rating}}}
		for range rapid.IntRange(1, 16).Draw(t, "reports") {
			liar.Reports = append(liar.Reports, &checkin.Report{
				Crossing: at(rapid.Float64Range(10, 40).Draw(t, "crossing")), Duration: 20 * time.Second, Baseline: watts.Draw(t, "baseline"),
				Energy: 20 * unit.Joule * unit.Millijoules(watts.Draw(t, "energy")),
				Power:  []checkin.Breakpoint{{Watts: watts.Draw(t, "from")}, {After: time.Second, Watts: watts.Draw(t, "to")}},
			})
		}
		records := []Record{liar}
		revision.Limit(records)
		// The dip lasts 8.5 s.
		if got := Total(records).Energy.Joules(); got < 0 || got > rating*10.5 {
			t.Fatalf("it is settled for %v J", got)
		}
		series := NewSeries(theDip)
		series.Add(records)
		for i, w := range series.Response() {
			if w < 0 || w > rating || max(series.Baseline, -series.Baseline) > rating {
				t.Fatalf("at tick %d it adds %d W to a baseline of %d W", i, w, series.Baseline)
			}
		}
	})
}

func TestASlowRecoveryAllowsForANoisyRelease(t *testing.T) {
	trace := corners(0, 50, 1, 49.6, 10, 49.6, 11, 49.85, 21, 49.88)
	e := metered(trace).Events[0]
	if extra := Longest(e, trace) - e.End.Sub(e.Start); extra < 4*time.Second || extra > 5*time.Second {
		t.Errorf("at 3 mHz a second, a device may deliver for %v after the event", extra)
	}
}
