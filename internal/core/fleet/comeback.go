package fleet

import (
	"slices"

	"prearm/internal/core/shard"
	"prearm/protocol/unit"
)

// After a block that the fleet group has missed, a shard goes back to its share by itself. But it may be the shard that is
// away. A stand-down waits for no shard, so another region may then have lost its share, and still be responding. The
// rise would come on top of that, in no contract (promise 5). So the other regions' shards must show that they have heard of nothing new.

// LastKnown returns the newest summary of a shard that a node has, of any age.
type LastKnown func(shard.ID) (shard.Summary, bool)

// Behind reports whether the fleet group has yet to act on the schedule. It begins a change for a block that it has
// missed whole, too, so that shards need no longer ask each other.
func (c *Config) Behind(now Now) bool {
	return c.ChangeDue(now) || slices.ContainsFunc(c.Schedule.Edges(c.Rollout.Since, now.Cluster), func(edge unit.UTC) bool {
		return !c.Schedule.At(edge).Equal(c.Rollout.Due)
	})
}

// heldFor is [Config.HeldAt] for one shard, which stays down after a missed block until it may come back.
func (c *Config) heldFor(id shard.ID, now Now, known LastKnown) *Config {
	held := c.HeldAt(now)
	if now.Cluster == 0 || !c.Behind(now) {
		return held
	}
	wary := *c
	wary.Rollout.staysDown = true
	down := wary.HeldAt(now)
	if share := down.Assignment(id).Share; share < held.Assignment(id).Share && !c.mayComeBack(id, share, now, known) {
		return down
	}
	return held
}

// mayComeBack reports whether a shard has risen over a share already, or all those of other regions have kept to this revision until the rise was due.
func (c *Config) mayComeBack(id shard.ID, down unit.Watts, now Now, known LastKnown) bool {
	region, _ := c.Topology.RegionOf(id)
	var rise unit.UTC
	for _, edge := range c.Schedule.Edges(c.Rollout.Since, now.Cluster) {
		if c.Schedule.At(edge).Shares[region.Name] > c.Schedule.At(edge - 1).Shares[region.Name] {
			rise = edge
		}
	}
	current := func(s *shard.Summary) bool {
		return s.Assignment.Epoch == c.Epoch && s.Assignment.Revision == c.Rollout.Revision
	}
	if own, ok := known(id); ok && current(&own) && own.Time >= rise && own.Assignment.Share > down {
		return true
	}
	for _, other := range c.Topology.Regions {
		for _, id := range other.Shards {
			// A shard at rest has no plans, and seldom makes an entry.
			if s, ok := known(id); other.Name != region.Name && (!ok || !current(&s) || s.Time < rise && !s.AtRest) {
				return false
			}
		}
	}
	return true
}
