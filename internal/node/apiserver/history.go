package apiserver

import (
	"context"
	"time"
	_ "time/tzdata" // for a machine that has no such database

	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/internal/core/reserve"
	"prearm/internal/core/trend"
	"prearm/internal/sys/timetext"
)

type historyQuery struct {
	Period
	Region string `query:"region" doc:"The whole fleet, unless given."`
}

func (s *Server) historyRoutes() {
	serve(s, route{role: fleet.Read, pattern: "GET /v1/history", id: "get-history", summary: "Get the reserve, the offer and the frequency, for any period of the last 90 days"}, s.history)
	serve(s, route{role: fleet.Read, pattern: "GET /v1/response", id: "get-response", summary: "See what is owed in the running event, and an estimate of what is delivered"}, s.response)
	serve(s, route{role: fleet.Operate, pattern: "PUT /v1/time-zone", id: "set-time-zone", summary: "Set the market's time zone"},
		func(ctx context.Context, in *body[api.TimeZone]) (*struct{}, error) {
			name := in.Body.Name
			zone := timetext.Named(name)
			if zone == nil {
				return nil, invalid("unknown time zone %q: give a name such as Europe/Stockholm, or UTC", name)
			}
			return nil, s.doOnce(ctx, fleet.Command{Change: &fleet.TimeZone{Name: name, Months: monthOffsets(zone, s.now().Time())}})
		})
}

func (s *Server) history(ctx context.Context, in *historyQuery) (*body[api.History], error) {
	span, err := in.span(s.now(), day)
	if err != nil {
		return nil, err
	}
	if _, err := s.regions(in.Region); err != nil {
		return nil, err
	}
	q := trend.Query{From: span.From, To: span.To, Now: s.now()}
	past, err := s.cfg.Fleet.Past(ctx, fleet.HistoryQuery{Query: q, Region: in.Region})
	return reply(reserve.History(q, past, s.side()), err)
}

// response gives all callers in one second the same answer.
func (s *Server) response(ctx context.Context, _ *struct{}) (*body[api.Response], error) {
	return reply(s.responses.get(ctx, time.Now().Unix(), time.Second, s.readResponse))
}

func (s *Server) readResponse(ctx context.Context) (api.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, longSummaryTimeout)
	defer cancel()
	config, clocks := s.cfg.FleetConfig(), s.cfg.Clocks()
	sold := config.At(fleet.NowBy(clocks.Cluster, clocks.MeterHeld)).Rollout.Due
	owing, err := s.cfg.Fleet.Owing(ctx, fleet.OwingQuery{Sold: sold, Now: s.now()})
	if err == nil && owing.Event != 0 {
		_, err = s.tick(ctx) // which renews the summaries
	}
	var readings []reserve.Reading
	for _, region := range config.Topology.Regions {
		for _, id := range region.Shards {
			if summary, known := s.cfg.Shards.LastKnown(id); known && owing.Event != 0 {
				readings = append(readings, reserve.Reading{Summary: summary, Region: region.Name, Known: true})
			}
		}
	}
	return reserve.Response(owing, sold, readings, s.now()), err
}
