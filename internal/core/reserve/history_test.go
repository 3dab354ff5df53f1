package reserve

import (
	"math"
	"slices"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/internal/core/settlement"
	"prearm/internal/core/trend"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const onTheHour = unit.UTC(1_800_000_000_000)

// A shard is unheard from 70 to 90 s. The leader dies at 230 s, and another reads from 250 s on.
func TestTheHistoryHasTheTrueFloorOrAGap(t *testing.T) {
	var m Minutes
	var kept trend.Trend
	for second := -7; second < 430; second += 4 {
		at, reserve := onTheHour.Add(time.Duration(second)*time.Second), api.Reserve{Share: 1000, Armed: 1020}
		if 70 < second && second < 90 {
			reserve.Armed, reserve.Unknown = 0, 1
		}
		if 230 < second && second < 250 {
			m = Minutes{}
		} else if ended := m.Add(&api.Capacity{Time: at.Time(), Fleet: reserve}); ended != nil {
			kept.Add(ended.Reserve[""])
		}
	}
	minute := func(n time.Duration) time.Time { return onTheHour.Add(n * time.Minute).Time() }
	for ago, want := range map[time.Duration][]api.HistoryGap{
		7 * time.Minute: {{From: minute(1), To: minute(2), Unknown: 24}, {From: minute(3), To: minute(5), Unknown: 73}},
		24 * time.Hour:  {{From: minute(-10), To: minute(7), Unknown: 593 + 24 + 73}},
	} {
		now := onTheHour.Add(430 * time.Second)
		q := trend.Query{From: now.Add(-ago), To: now, Now: now}
		h := History(q, fleet.Past{Reserve: kept.Read(q)}, plan.Low)
		if !slices.Equal(h.Gaps, want) {
			t.Errorf("over %v the gaps are %+v, want %+v", ago, h.Gaps, want)
		}
		for _, step := range h.Reserve {
			if step.ArmedLowest != 1020 || step.Armed != 1020 {
				t.Errorf("the floor never fell, and the history has %+v", step)
			}
		}
	}
}

// The meter gives a sample a second in calm, and twenty in a dip.
func TestTheMeanFrequencyIsOverTime(t *testing.T) {
	var trace settlement.Trace
	for ms := unit.UTC(-5000); ms < 65_000; ms += 50 {
		switch {
		case 20_000 <= ms && ms < 32_000:
			trace = append(trace, settlement.Sample{At: onTheHour + ms, Frequency: 49_500})
		case ms%1000 == 0 || ms == 19_950:
			trace = append(trace, settlement.Sample{At: onTheHour + ms, Frequency: 50_000})
		}
	}
	m := fleet.Minute{Frequency: trend.Bucket{From: onTheHour}}
	AddFrequency(&m, trace)
	got := History(trend.Query{}, fleet.Past{Frequency: []trend.Bucket{m.Frequency}}, plan.Low).Frequency[0]
	if math.Abs(got.Mean-49.9) > 0.0015 || got.Lowest != 49.5 || got.Highest != 50 {
		t.Errorf("12 s of a minute were at 49.5 Hz, and the history has %+v", got)
	}
}

func TestTheForecastOfAContinuousProductGoesByTheReachThatWasHeard(t *testing.T) {
	var m Minutes
	var ended *fleet.Minute
	for i, r := range []api.ContinuousRegion{{Reach: 900, Armed: 100}, {Reach: 1, Unheard: true}, {Reach: 700}, {}} {
		r.Name = "north"
		at := onTheHour.Add(time.Duration(i) * 20 * time.Second)
		ended = m.Add(&api.Capacity{Time: at.Time(), Continuous: &api.ContinuousReserve{Product: plan.FCRN, Regions: []api.ContinuousRegion{r}}})
	}
	if got := ended.Reserve[fleet.OffersOf("north", "nordic-fcr-n")]; got.Readings != 2 || got.Lowest != 700 {
		t.Errorf("the minute has %+v", got)
	}
}
