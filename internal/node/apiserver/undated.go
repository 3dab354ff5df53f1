package apiserver

import (
	"context"
	"fmt"

	"github.com/danielgtaylor/huma/v2"

	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/internal/core/roster"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/internal/node/settler"
	"prearm/internal/node/shardserver"
)

func (s *Server) postUndated(ctx context.Context, in *body[api.Undated]) (*struct{}, error) {
	samples, now, config := in.Body.Samples, s.now(), s.cfg.FleetConfig()
	if len(samples) == 0 {
		return nil, invalid("0 samples: send 1 to %d at a time", api.MaxSamples)
	}
	last := samples[len(samples)-1].Time
	for i := range samples { // their own times may be of any year
		samples[i].Time = now.Time().Add(samples[i].Time.Sub(last))
	}
	trace, err := s.traceOf(samples)
	if err != nil {
		return nil, err
	}
	sought := settlement.SoughtSpan(now)
	events, err := s.eventsAround(ctx, sought)
	if err != nil {
		return nil, err
	}
	undated, err := settlement.NewUndated(trace, config.Band(), config.Envelope.Timed > 0, events.Around, events.Around.Between(sought, in.Body.AfterBoot, in.Body.BeforeBoot))
	if err != nil {
		return nil, huma.Error409Conflict(err.Error())
	}
	homes, readings := 0, s.read(ctx, config.Topology, longSummaryTimeout)
	for _, r := range readings {
		if homes += r.Enrolled; !r.Heard {
			return nil, fmt.Errorf("shard %d cannot be heard, and dating a recording needs every shard", r.Shard)
		}
		if err := s.eachDevice(ctx, r.Shard, func(d roster.Device) { undated.Hear(d.ID, d.Heard) }); err != nil {
			return nil, err
		}
	}
	for _, r := range readings {
		for _, gap := range undated.Gaps {
			if err := s.settler.Placements(ctx, r.Shard, 0, gap, events.Around, func(p settler.Placed) { undated.Note(p.Placement, gap) }); err != nil {
				return nil, err
			}
		}
	}
	if trace, err = undated.Dated(homes); err != nil {
		return nil, huma.Error409Conflict(err.Error())
	}
	return nil, s.do(ctx, fleet.Command{Change: &fleet.Measure{Samples: trace}})
}

// eachDevice visits the devices that a shard serves.
func (s *Server) eachDevice(ctx context.Context, id shard.ID, visit func(roster.Device)) error {
	for q := (roster.Search{Limit: shardserver.MaxPage, Moved: countersOf(s.cfg.FleetConfig().Topology.Routes)[id]}); ; {
		found, err := s.cfg.Shards.Search(ctx, id, q)
		for _, d := range found.Devices {
			visit(d)
		}
		if q.From = found.Next; err != nil || len(found.Devices) == 0 {
			return err
		}
	}
}
