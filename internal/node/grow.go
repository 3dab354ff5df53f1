package node

import (
	"context"

	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/core/shard"
	"prearm/internal/node/fleetserver"
	"prearm/internal/sys/clock"
)

// splitRegions gives a new shard to each region that is full, while this node leads the fleet group.
// It remembers nothing, so the next leader carries on where it stops.
func (n *Node) splitRegions() {
	for clock.Sleep(n.ctx, moveInterval) {
		if c := n.FleetConfig(); c != nil && n.fleetServer.Leader() == n.self.ID {
			if err := n.split(c); err != nil && n.ctx.Err() == nil {
				n.log.Warn("could not add a shard, and will try again", "why", err)
			}
		}
	}
}

func (n *Node) split(c *fleet.Config) error {
	ctx, cancel := context.WithTimeout(n.ctx, moveTimeout)
	defer cancel()
	members := func(id shard.ID) int {
		summary, _ := n.shardServer.LastKnown(id)
		return summary.Members
	}
	if !c.WantsShards(members) {
		return nil
	}
	step := c.NextSplit(n.surveySeats(ctx, c), members)
	if step == nil {
		return nil
	}
	n.log.Info("adding shards", "steps", step.Why)
	return n.fleetServer.Do(ctx, fleetserver.Itself, fleet.Command{Change: step})
}

// seedSpare gives a seat its first entry, if its group is a spare of which this node has nothing.
func (n *Node) seedSpare(c *fleet.Config, g topology.GroupID) error {
	if storage := n.folder.Storage(); c.Topology.Spare(g) && !storage.Begun(g) {
		return storage.SeedBorn(g, c.Topology.Births[g])
	}
	return nil
}
