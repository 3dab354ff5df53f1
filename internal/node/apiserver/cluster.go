package apiserver

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/balance"
	"prearm/internal/core/fleet"
	"prearm/internal/core/health"
	"prearm/internal/core/shard"
)

const readinessCacheTimeout = 100 * time.Millisecond

func (s *Server) clusterRoutes() {
	serve(s, route{role: fleet.Read, pattern: "GET /v1/cluster", id: "get-cluster", summary: "See the nodes and their groups"},
		func(ctx context.Context, in *freshness) (*body[api.Cluster], error) {
			if caller(ctx).inDoubt {
				return reply(s.whyItWaits(ctx), nil)
			}
			return reply(s.readCluster(ctx, *in))
		})

	// These two need no token, since load balancers and init systems have none. They reveal only
	// whether the node is up and ready, its monotonic clock, and how many changes have been made.
	s.mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(api.NowHeader, s.moment().String())
		w.Header().Set(api.TurnHeader, s.turnHeader())
		fmt.Fprintln(w, "alive")
	})
	s.mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		// Anyone may ask, and an answer takes a call to every node, so callers share one.
		ready, _ := s.readiness.get(r.Context(), struct{}{}, readinessCacheTimeout, func(ctx context.Context) (bool, error) { return s.ready(ctx), nil })
		if !ready {
			http.Error(w, "not ready", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
}

// ready reports whether this node has caught up, and so has every seat of it, under a leader,
// which is when a rolling upgrade may go on to the next node.
func (s *Server) ready(ctx context.Context) bool {
	if !s.caughtUp() || s.cfg.Clocks().Cluster == 0 {
		return false
	}
	for _, g := range s.cluster(ctx).Groups {
		if slices.ContainsFunc(g.Seats, func(seat api.Seat) bool { return seat.Node == int(s.cfg.Self) && !seat.CaughtUp() }) {
			return false
		}
	}
	return true
}

func (s *Server) cluster(ctx context.Context) api.Cluster {
	statuses := s.cfg.Survey(ctx)
	config := s.cfg.FleetConfig()
	c := api.Cluster{
		Name: config.Name, TimeZone: cmp.Or(config.TimeZone, "UTC"), Time: s.now().Time(), Clock: clockOf(s.cfg.Clocks()), Node: int(s.cfg.Self),
		Format: int(config.Format), Epoch: config.Epoch, KeyEpoch: config.Keys.Epoch,
	}
	for _, since := range config.StolenSince {
		c.StolenSince = append(c.StolenSince, since.Time())
	}
	homes, costs := s.cfg.HomePlan(), make(balance.Costs)
	slow, moved := map[topology.NodeID]string{}, s.cfg.Moved()
	for _, n := range s.cfg.SlowNodes() {
		slow[n.ID] = n.Cause.String()
	}
	for _, n := range config.Topology.Members() {
		status, answered := statuses[n.ID]
		if answered {
			costs[n.ID] = status.Machine.HomeCost()
		}
		c.Nodes = append(c.Nodes, api.Node{
			ID: int(n.ID), Name: n.Name, Mesh: n.Mesh, API: n.API, Gateway: n.Gateway, Zone: n.Zone, Loss: n.Loss,
			Reachable: answered || s.cfg.Congested(n.ID), Draining: n.State == topology.Draining, Version: status.Version, NewestFormat: int(status.NewestFormat), ClockAhead: wallAhead(status.Clocks),
			Slow: slow[n.ID], HomesPart: homes.Part(n.ID), PacketsPerSecond: int64(status.Machine.Packets),
		})
		if site, ok := moved[n.ID]; ok {
			c.Nodes[len(c.Nodes)-1].MovedTo = &api.Addresses{Mesh: site.Mesh, API: site.API, Gateway: site.Gateway}
		}
	}
	if enrolled, known := s.enrolled(config.Topology); known {
		c.ExpectedStorm = api.InSeconds(homes.With(enrolled).Storm(costs))
	}
	for _, id := range config.Topology.InUse() {
		c.Groups = append(c.Groups, describeGroup(config.Topology, id, statuses))
	}
	health.Assess(&c, config.Topology.Zones())
	facts := health.Facts{Cluster: &c, Config: config, Nodes: health.Nodes{}, Shards: health.Shards{}, LowDisk: lowDisk}
	for _, id := range config.Topology.Shards() {
		facts.Shards[id], _ = s.cfg.Shards.LastKnown(id)
	}
	for id, status := range statuses {
		facts.Nodes[id] = health.Node{Homes: status.Homes, DiskFree: status.DiskFree, Empty: status.Empty}
	}
	c.Warnings = append(s.standingWarnings(), facts.Warnings()...)
	return c
}

func (s *Server) meterWarnings(ctx context.Context, c *api.Cluster) health.Warnings {
	if c.Groups[topology.Fleet].Leader == nil {
		return nil // no meter can post, and no_leader gives the remedy
	}
	ctx, cancel := context.WithTimeout(ctx, summaryTimeout)
	defer cancel()
	meter, err := s.cfg.Fleet.MeterState(ctx)
	return health.OfMeter(meter, err, s.now())
}

// enrolled returns how many devices each shard last said that it has. known is false if one has never been heard.
func (s *Server) enrolled(t topology.Topology) (devices map[shard.ID]int, known bool) {
	devices = make(map[shard.ID]int)
	for _, id := range t.Shards() {
		summary, heard := s.cfg.Shards.LastKnown(id)
		if !heard {
			return nil, false
		}
		devices[id] = summary.Enrolled
	}
	return devices, true
}

func describeGroup(t topology.Topology, id topology.GroupID, statuses map[topology.NodeID]NodeStatus) api.Group {
	region, _ := t.RegionOf(shard.ID(id))
	g := api.Group{ID: int(id), Region: region.Name}
	var term uint64
	for _, holder := range t.Seats(id) {
		seat := api.Seat{Node: int(holder), State: api.SeatUnknown}
		held := statuses[holder].Seats
		if i := slices.IndexFunc(held, func(s multiraft.Status) bool { return s.Group == id }); i >= 0 {
			status := held[i]
			seat.State = seatState(status)
			seat.Applied = status.Applied
			seat.Pledged = status.Pledged
			seat.Waiting = status.Waiting
			seat.WaitingFor = each(status.WaitingFor, func(n topology.NodeID) int { return int(n) })
			slices.Sort(seat.WaitingFor)
			describeState(&seat, status)
			// A deposed leader may not know it yet.
			if status.Phase == multiraft.Leader && status.Term >= term {
				g.Leader = new(int(holder))
				term = status.Term
			}
		}
		g.Seats = append(g.Seats, seat)
	}
	return g
}

func seatState(s multiraft.Status) string {
	switch {
	case s.Phase == multiraft.Stopped:
		return api.SeatUnknown
	case s.Phase == multiraft.Halted:
		return api.SeatHalted
	case s.Phase == multiraft.Census:
		return api.SeatInCensus
	case s.Phase == multiraft.Leader:
		return api.SeatLeading
	case s.CaughtUp:
		return api.SeatFollowing
	}
	return api.SeatCatchingUp
}
