package apiserver

import (
	"context"
	"sync"
	"time"

	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/internal/core/reserve"
	"prearm/internal/core/settlement"
	"prearm/protocol/unit"
)

const (
	// telemetryTimeout keeps a group that is away from delaying the rest by more than a reading.
	telemetryTimeout = 900 * time.Millisecond
	// freshSample is how old the meter's latest sample may be.
	freshSample = 5 * time.Second
)

func (s *Server) telemetryRoutes() {
	serve(s, route{role: fleet.Read, pattern: "GET /v1/telemetry", id: "get-telemetry", summary: "See each region's power, baseline, response, capacity and endurance"}, s.telemetry)
}

// telemetry does without the fleet group if it must. It then has no frequency, and sums what homes last measured.
func (s *Server) telemetry(ctx context.Context, _ *struct{}) (*body[api.Telemetry], error) {
	config, now := s.cfg.FleetConfig(), s.now()
	t, sold := api.Telemetry{Time: now.Time()}, config.Schedule.AsSold().At(now)
	brief, cancel := context.WithTimeout(ctx, telemetryTimeout)
	defer cancel()
	var owing settlement.Owing
	var frequency unit.Millihertz
	var asking sync.WaitGroup
	asking.Go(func() { owing, _ = s.cfg.Fleet.Owing(brief, fleet.OwingQuery{Sold: sold, Now: now}) })
	asking.Go(func() {
		trace, _ := s.cfg.Fleet.Frequency(brief, now.Add(-freshSample))
		for _, sample := range trace {
			if sample.At <= now.Add(unit.MeterTolerance) {
				t.Hz, frequency = s.side().Hz(sample.Frequency), sample.Frequency
			}
		}
	})
	readings := s.readFloors(ctx, config.Topology, telemetryTimeout)
	asking.Wait()
	t.Regions = each(config.Regions(), func(region string) api.RegionTelemetry { return reserve.Telemetry(region, sold, owing, readings, now) })
	if c := reserve.Continuous(config, readings, now); c.Product != 0 {
		for i, r := range c.Regions {
			t.Regions[i].Continuous = reserve.ContinuousTelemetry(c.Product, r, frequency)
		}
	}
	return reply(t, nil)
}
