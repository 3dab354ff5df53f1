package fleetserver

import (
	"context"

	"prearm/api/topology"
	"prearm/internal/core/fleet"
)

// unansweredLoss returns a loss of data that the operator has accepted, and for which no new epoch has
// begun yet; or nil. The fleet group's own loss comes before any shard's.
func (s *Server) unansweredLoss(ctx context.Context) (loss *fleet.Loss) {
	_ = s.read(ctx, func(state *fleet.State) { // if it fails, so would the command
		if number := state.UnansweredLoss(); number != 0 {
			loss = &fleet.Loss{Group: topology.Fleet, Number: number, Config: s.cfg.FleetConfig()}
			return
		}
		if state.Config == nil {
			return
		}
		for _, id := range state.Config.Topology.Shards() {
			summary, _ := s.cfg.Shards.LastKnown(id)
			if group := topology.GroupID(id); summary.Loss > state.Config.Losses[group] {
				loss = &fleet.Loss{Group: group, Number: summary.Loss}
			}
		}
	})
	return loss
}
