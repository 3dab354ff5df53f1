package apiserver

import (
	"context"
	"fmt"
	"slices"

	"prearm/api"
	"prearm/internal/core/directive"
	"prearm/internal/core/fleet"
)

// resave gives all of the reports to each shard that has one of their devices, since they have one signature. It then reads back which are saved.
func (s *Server) resave(ctx context.Context, in *body[api.Salvaged]) (*body[api.Resaved], error) {
	config, order := s.cfg.FleetConfig(), directive.Order{Resave: in.Body.Signed}
	if !order.Resave.SignedBy(config.Keys.Authority) {
		return nil, invalid("the authority has not signed these reports: use prearm device resave")
	}
	devices := order.Resave.Devices()
	shards := each(devices, config.Topology.ShardOf)
	x := fleet.Ordering{Note: fmt.Sprintf("offered %d salvaged reports to their shards", len(devices))}
	for _, id := range config.Topology.Shards() {
		if slices.Contains(shards, id) {
			x.Orders = append(x.Orders, fleet.Order{Shard: id, Order: order})
		}
	}
	if err := s.order(ctx, 0, x); err != nil {
		return nil, err
	}
	saved := make(map[int]bool)
	for _, o := range x.Orders {
		v, err := s.cfg.Shards.Vet(ctx, o.Shard, order)
		if err != nil {
			return nil, err
		}
		for _, place := range v.Saved {
			saved[place] = true
		}
	}
	result := api.Resaved{Saved: len(saved), Unsaved: devices[:0:0]}
	for place, device := range devices {
		if !saved[place] {
			result.Unsaved = append(result.Unsaved, device)
		}
	}
	return reply(result, nil)
}
