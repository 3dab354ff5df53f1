package shard

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"prearm/protocol/unit"
)

func TestStandingIsTheFloorSecondBySecond(t *testing.T) {
	const lease = 10 * time.Minute
	rapid.Check(t, func(t *rapid.T) {
		var got Availability
		want := map[unit.UTC]PeriodFloor{}
		now := unit.UTC(1_800_000_000_000).Add(17 * time.Minute)
		got.record(now.Add(-4*Period), now, 0)
		want[PeriodOf(now)] = PeriodFloor{From: PeriodOf(now)}

		for range 40 {
			gap := time.Duration(rapid.SampledFrom([]int{1, 60, 420, 600, 601, 9000}).Draw(t, "seconds")) * time.Second
			floor := unit.Watts(rapid.IntRange(0, 1e9).Draw(t, "floor"))
			if gap > lease {
				floor = 0 // no plan lasts so long
			}
			got.record(now, now.Add(gap), floor)
			for end := now.Add(gap); now < end; now += 1000 {
				p, ok := want[PeriodOf(now)]
				if !ok {
					p = PeriodFloor{From: PeriodOf(now), Lowest: floor}
				}
				want[p.From] = PeriodFloor{From: p.From, WattMillis: p.WattMillis + 1000*int64(floor), Lowest: min(p.Lowest, floor)}
			}
			for i, p := range got {
				if from := PeriodOf(now - 1).Add(-Period * time.Duration(i)); p.From != from || p.WattMillis != want[from].WattMillis || p.Lowest != want[from].Lowest {
					t.Fatalf("period %d is %+v, want %+v", i, p, want[from])
				}
			}
		}
	})
}
