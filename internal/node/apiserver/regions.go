package apiserver

import (
	"context"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/core/shard"
)

func (s *Server) regionRoutes() {
	serve(s, route{role: fleet.Read, pattern: "GET /v1/regions", id: "list-regions", summary: "List the regions and their shards"},
		func(context.Context, *struct{}) (*body[[]api.RegionLayout], error) { return reply(s.layout(), nil) })
	serve(s, route{
		role: fleet.Authority, pattern: "POST /v1/regions", id: "add-regions", summary: "Add regions, each with a share of 0 W", timeout: enrolmentTimeout,
	}, s.addRegions)
}

func (s *Server) layout() []api.RegionLayout {
	config := s.cfg.FleetConfig()
	return each(config.Topology.Regions, func(r topology.Region) api.RegionLayout {
		return api.RegionLayout{Name: r.Name, Retired: r.Retired, Shards: each(r.Shards, func(id shard.ID) api.ShardLayout {
			layout := api.ShardLayout{ID: id, Ordered: config.Assignment(id).Share}
			if summary, heard := s.cfg.Shards.LastKnown(id); heard {
				layout.Devices = &summary.Enrolled
			}
			return layout
		})}
	})
}

func (s *Server) addRegions(ctx context.Context, in *body[api.NewRegions]) (*body[[]api.RegionLayout], error) {
	names, number := in.Body.Names, in.Body.Shard
	x := fleet.Extension{Regions: names}
	switch {
	case len(names) == 0 || len(names) > topology.MaxRegions:
		return nil, invalid("%d regions: name 1 to %d", len(names), topology.MaxRegions)
	case number != 0 && len(names) > 1:
		return nil, invalid("shard %d can be in only one region: name one", number)
	case number != 0:
		x.Shards = map[shard.ID]string{number: names[0]}
	}
	if err := s.doOnce(ctx, fleet.Command{Change: &x}); err != nil {
		return nil, err
	}
	err := s.awaitRegions(ctx, names)
	return reply(s.layout(), err)
}
