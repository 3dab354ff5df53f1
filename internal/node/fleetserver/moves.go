package fleetserver

import (
	"context"
	"sync"

	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

// moveDevices takes every move that is under way one step on.
func (s *Server) moveDevices(ctx context.Context) error {
	var config *fleet.Config
	var open []topology.Route
	if err := s.read(ctx, func(state *fleet.State) { config, open = state.Config, state.OpenMoves(s.moveTurn) }); err != nil || open == nil {
		return nil //nolint:nilerr // a seat that cannot be read does not lead for long
	}
	s.moveTurn++
	step, due := config.NextTransfer(open, s.sight(ctx, open))
	if !due {
		return nil
	}
	step.Actor = Itself
	_, err := s.commit(step)
	return err
}

// sight asks the shards of some routes what they have of their devices. It leaves out those that do not answer.
func (s *Server) sight(ctx context.Context, routes []topology.Route) fleet.Sightings {
	ctx, cancel := context.WithTimeout(ctx, 2*shardTimeout)
	defer cancel()
	asked := make(map[shard.ID][]checkin.DeviceID)
	for _, r := range routes {
		for _, id := range r.Shards {
			asked[id] = append(asked[id], r.Device)
		}
	}
	seen := make(fleet.Sightings)
	var mu sync.Mutex
	var asking sync.WaitGroup
	for id, devices := range asked {
		asking.Go(func() {
			answers, err := s.cfg.Shards.Whereabouts(ctx, id, devices)
			if err != nil || len(answers) != len(devices) {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			seen[id] = make(map[checkin.DeviceID]shard.Whereabouts, len(devices))
			for i, device := range devices {
				seen[id][device] = answers[i]
			}
		})
	}
	asking.Wait()
	return seen
}
