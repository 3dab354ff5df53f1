package apiserver

import (
	"context"
	"maps"
	"slices"
	"time"

	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/internal/core/settlement"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

func (s *Server) prequalRoutes() {
	serve(s, route{role: fleet.Authority, pattern: "PUT /v1/test", id: "order-test", summary: "Have a region play a signed prequalification test"},
		func(ctx context.Context, in *body[api.TestOrder]) (*struct{}, error) {
			return nil, s.doOnce(ctx, fleet.Command{Change: &fleet.Test{Signed: warrant.Signed(in.Body.Signed), Region: in.Body.Region}})
		})
	serve(s, route{role: fleet.Operate, pattern: "DELETE /v1/test", id: "stop-test", summary: "Stop the prequalification test"},
		func(ctx context.Context, _ *struct{}) (*struct{}, error) {
			return nil, s.doOnce(ctx, fleet.Command{Change: &fleet.StopTest{}})
		})
	serve(s, route{role: fleet.Read, pattern: "GET /v1/test/log", id: "get-test-log", summary: "See what a region's homes delivered in a test"}, s.testLog)
}

type testLogQuery struct {
	Region string    `query:"region" required:"true"`
	Start  time.Time `query:"start" required:"true"`
	End    time.Time `query:"end" required:"true"`
}

func (s *Server) testLog(ctx context.Context, in *testLogQuery) (*body[api.TestLog], error) {
	region, known := s.cfg.FleetConfig().Topology.Region(in.Region)
	span := settlement.Span{From: unit.FromTime(in.Start), To: unit.FromTime(in.End)}
	if length := in.End.Sub(in.Start); !known || span.From <= 0 || length <= 0 || length > warrant.MaxLength {
		return nil, invalid("give one of the regions %q, and a start up to %v before the end", s.cfg.FleetConfig().Regions(), warrant.MaxLength)
	}
	leave, err := s.exports.enter(ctx)
	if err != nil {
		return nil, err
	}
	defer leave()
	log, err := s.settler.TestLog(ctx, region.Shards, span)
	if err != nil {
		return nil, err
	}
	shown := api.TestLog{
		Homes: log.Homes, Baseline: s.side().Draw(log.Baseline()), Response: log.Response(api.TestStep),
		Stopped: s.cfg.FleetConfig().Test.Stopped(span.From, span.To),
	}
	for _, id := range slices.Sorted(maps.Keys(log.Parts)) {
		part := log.Parts[id]
		shown.Parts = append(shown.Parts, api.TestPart{Device: id, Share: part.Share, Until: api.InSeconds(part.Until), Yielded: part.Yielded})
	}
	return reply(shown, nil)
}
