package fleet

import (
	"prearm/internal/core/handover"
	"prearm/internal/core/shard"
	"prearm/protocol/unit"
)

// A shrinking shard frees all the budget that its ceiling can spare. A dip would get up to 105% of the rest, and the buyer
// pays in full for less. So growth also leaves room for each such shard's [shard.Spill]. See journal/tolerance.md.

// mostHeldBack is in parts per thousand. Plans are filled from 101% of what is ordered, so with that held back a region
// still lacks no more of its 97% than the others' excess (promise 5).
const mostHeldBack = 39

// heldBack returns by how much less shares grow for a spill. excess is what they wait for anyway, and harmless is what
// has been given room in a larger contract, which sets the tolerance while it applies.
func (r Rollout) heldBack(spill, excess, harmless unit.Watts) unit.Watts {
	if r.Relearning || r.Ordered.Total() >= r.Due.Total() {
		return 0
	}
	growing := max(0, excess)
	for region, share := range r.Due.Shares {
		if r.Ordered.Shares[region] < share {
			growing += share
		}
	}
	return max(0, min(spill-max(0, r.Before-r.Due.Total()-harmless), growing*mostHeldBack/1000))
}

// stillSpills reports whether the change is to wait for a shard's spill, though its ceiling has shrunk: in a dip, or until
// each of its homes has had time for a smaller plan. One large load can keep a small shard over the tolerance for good.
func (r Rollout) stillSpills(s *shard.Summary) bool {
	return s.Responding > 0 || s.Time.Sub(r.Since).Abs() < handover.OverdueAfter(r.Due.CheckIn)
}
