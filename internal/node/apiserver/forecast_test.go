package apiserver

import (
	"context"
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/core/fleet"
	"prearm/internal/core/trend"
	"prearm/protocol/unit"
)

// pastOffers is a fleet group that has only a history of offers.
type pastOffers struct {
	Fleet
	offers *trend.Trend
}

func (f pastOffers) Past(_ context.Context, q fleet.HistoryQuery) (past fleet.Past, _ error) {
	past.Reserve = f.offers.Read(q.Query)
	return past, nil
}

// Each day the fleet offers 1,000 W in the hour from 17:00, and nothing otherwise.
func TestAForecastGoesByTheHoursOfAZoneThatIsThreeQuartersOff(t *testing.T) {
	zone, err := time.LoadLocation("Asia/Kathmandu")
	if err != nil {
		t.Fatal(err)
	}
	offers, now := new(trend.Trend), time.Date(2030, 1, 20, 12, 0, 0, 0, zone)
	for at := now.AddDate(0, 0, -14); at.Before(now); at = at.Add(recordInterval) {
		offers.AddWithQuarters(trend.Reading(unit.FromTime(at), map[int]unit.Watts{17: 1000}[at.Hour()]))
	}
	config := &fleet.Config{TimeZone: zone.String(), Topology: topology.Topology{Regions: []topology.Region{{Name: "north"}}}}
	clocks := func() mesh.Clocks { return mesh.Clocks{Cluster: unit.FromTime(now)} }
	s := New(Config{Fleet: pastOffers{offers: offers}, FleetConfig: func() *fleet.Config { return config }, Clocks: clocks})
	hours, err := s.forecast(t.Context(), &forecastQuery{})
	if err != nil {
		t.Fatal(err)
	}
	if sellable := *hours.Body[17].Sellable; sellable != 1000 {
		t.Errorf("the hour from 17:00 is forecast at %d W", sellable)
	}
}
