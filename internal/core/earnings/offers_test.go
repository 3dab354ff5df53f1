package earnings

import (
	"slices"
	"testing"
	"time"

	"prearm/internal/core/deposit"
	"prearm/internal/core/roster"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
)

// The third home is disowned, and the fourth forfeits the first hour. The last is large, so every figure takes three bytes.
func TestFiledOffersGiveAnyPageAndLeaveOutTheUnpaid(t *testing.T) {
	s, watts := new(fixture), []int64{5000, 0, 700, 3000, 90_000}
	s.log.Timeline.Advance(timeline.Reading{Time: newYear, Clock: 1})
	for i := range watts {
		s.roster.Add(roster.Member{Applicant: roster.Applicant{ID: checkin.DeviceID(i + 1)}, DisownedIndex: map[int]uint64{2: 1}[i]})
	}
	var filed tallies
	for hour := range 2 {
		from, joules := checkin.Moment{Era: s.log.Era(), Time: newYear.Add(time.Duration(hour) * time.Hour)}, slices.Clone(watts)
		for i := range joules {
			joules[i] *= 3600
		}
		filed = append(filed, tally{from: from, to: checkin.Moment{Era: from.Era, Time: from.Time.Add(time.Hour)}, packed: Pack(joules)})
	}
	b := filed.depositOffers()
	for first := range watts {
		r := s.looks.BeginOffers(OffersQuery{From: newYear, To: newYear.Add(2 * time.Hour), First: first, Count: 2, Forfeits: []Forfeit{{newYear, newYear.Add(time.Hour), []checkin.DeviceID{4, 3}}}}, &s.log, &s.roster)
		if err := r.Add(b.Data); err != nil || !indexed(b, r.Minutes()) || len(r.Filed) != 2 {
			t.Fatalf("it read %+v: %v", r.Filed, err)
		}
		for hour, want := range [][]int64{{5000, 0, 0, 0, 90_000, 0}, {5000, 0, 0, 3000, 90_000, 0}} {
			if o := r.Filed[hour]; o.At(0) != want[first] || o.At(1) != want[first+1] || o.Total != 95_000+want[3] || o.Total+o.Barred != 98_700 || o.Seconds != 3600 {
				t.Errorf("from home %d on, hour %d has %+v", first, hour, o)
			}
		}
	}
	held := s.looks.BeginHeldSum(HeldQuery{Rates: Rates{{From: newYear, To: newYear.Add(time.Hour)}}}, &s.log, 0)
	if deposit.HasReports(b.Data) || indexed(b, held.Minutes()) {
		t.Error("offers are taken for reports, or for what was held")
	}
	for days, want := range map[int64]bool{427: false, 440: true} {
		if got := indexed(b, deposit.Expiry{Dated: deposit.Minute(newYear) + days*24*60}.Minutes()); got != want {
			t.Errorf("with the next %d days exported, expired is %v", days, got)
		}
	}
}
