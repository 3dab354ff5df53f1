package fleetserver

import (
	"context"
	"sync"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/core/moves"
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
	seen := s.sight(ctx, open)
	s.moveWindow = s.moveWindow.After(open, seen)
	step, due := config.NextTransfer(open, seen, s.moveWindow)
	if !due {
		return nil
	}
	step.Actor = Itself
	_, err := s.commit(step)
	return err
}

// sight asks the shards of some routes what they have of their devices. It leaves out what they do not answer in time.
func (s *Server) sight(ctx context.Context, routes []topology.Route) fleet.Sightings {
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
			answers := s.sightIn(ctx, id, devices)
			mu.Lock()
			defer mu.Unlock()
			seen[id] = make(map[checkin.DeviceID]moves.Whereabouts, len(answers))
			for i, answer := range answers {
				seen[id][devices[i]] = answer
			}
		})
	}
	asking.Wait()
	return seen
}

// slowPage is how much longer than the first a page of whereabouts may take, and still be followed by a larger one.
const slowPage = 300 * time.Millisecond

// sightIn returns the whereabouts of as many of the first devices as the link carries quickly. The step's orders have
// those parcels and no others, so they too are as small as the link needs.
func (s *Server) sightIn(ctx context.Context, id shard.ID, devices []checkin.DeviceID) (answers []moves.Whereabouts) {
	var first time.Duration
	for size := fleet.LeastSighted; len(answers) < len(devices); size *= 4 {
		asked, began := devices[len(answers):min(len(answers)+size, len(devices))], time.Now()
		brief, cancel := context.WithTimeout(ctx, 2*shardTimeout)
		page, err := s.cfg.Shards.Whereabouts(brief, id, asked)
		cancel()
		if err != nil || len(page) != len(asked) {
			break
		}
		answers = append(answers, page...)
		took := time.Since(began)
		if size == fleet.LeastSighted {
			first = took
		} else if took > first+slowPage {
			break
		}
	}
	return answers
}
