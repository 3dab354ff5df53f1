package apiserver

import (
	"testing"
	"time"

	"prearm/internal/cluster/mesh"
	"prearm/internal/core/earnings"
	"prearm/internal/core/fleet"
	"prearm/protocol/unit"
)

// Morocco's clocks follow Ramadan, which comes earlier each year.
func TestAMonthBeginsAtItsOwnYearsMidnight(t *testing.T) {
	zone, err := time.LoadLocation("Africa/Casablanca")
	if err != nil {
		t.Fatal(err)
	}
	set := time.Date(2022, time.January, 10, 0, 0, 0, 0, time.UTC)
	config := &fleet.Config{TimeZone: zone.String(), Months: monthOffsets(zone, set)}
	s := New(Config{
		FleetConfig: func() *fleet.Config { return config },
		Clocks:      func() mesh.Clocks { return mesh.Clocks{Cluster: unit.FromTime(set.AddDate(5, 0, 0))} },
	})
	for start := time.Date(2021, time.January, 1, 0, 0, 0, 0, zone); start.Year() < 2026; start = start.AddDate(0, 1, 0) {
		if got := s.soFar(earnings.MonthOf(start)); !got.From.Time().Equal(start) || !got.To.Time().Equal(start.AddDate(0, 1, 0)) {
			t.Errorf("%s runs from %v to %v", start.Format("2006-01"), got.From.Time().In(zone), got.To.Time().In(zone))
		}
	}
}
