package fleet

import (
	"slices"

	"prearm/api/topology"
	"prearm/internal/core/directive"
	"prearm/internal/core/handover"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// A part of a share moves once its plans have ended, but a fallback ends only when its home takes another. So the
// fallbacks that a part leaves behind are kept from the shard that gains it, until they have come down.

// Stranded has the fallbacks of each of a region's shards, in their order, or zero for one whose budget covers them.
type Stranded []unit.Watts

// strandedAfter returns what a region's shards hold beyond what such parts leave them, or nil if none does. Their summaries are in order.
func strandedAfter(next Parts, shards []shard.Summary, share unit.Watts) Stranded {
	held, budgets := make(Stranded, len(shards)), make([]unit.Watts, len(shards))
	for i := range shards {
		s := &shards[i]
		held[i], budgets[i] = s.Fallbacks, handover.Portion(share, unit.Watts(next[i]), allParts).Percent(s.Assignment.Terms.Fallback)
	}
	for i, left := range held.leave(budgets) {
		if held[i] <= left {
			held[i] = 0
		}
	}
	if slices.Max(held) == 0 {
		return nil
	}
	return held
}

// leave lowers the shards' budgets in proportion, until their sum has room for what is stranded. A lower budget may strand more.
func (held Stranded) leave(budgets []unit.Watts) []unit.Watts {
	left := slices.Clone(budgets)
	for lowered := len(held) > 0; lowered; {
		var over, within unit.Watts
		for i, budget := range budgets {
			if held.of(i) > left[i] {
				over += held.of(i) - budget
			} else {
				within += budget
			}
		}
		if lowered = false; over <= 0 {
			break
		}
		for i, budget := range budgets {
			if less := handover.Portion(budget, max(0, within-over), within); less < left[i] {
				left[i], lowered = less, true
			}
		}
	}
	return left
}

func (held Stranded) of(i int) unit.Watts {
	if i >= len(held) {
		return 0
	}
	return held[i]
}

// fellTo reports whether some have come down by a tenth, which is worth a revision.
func (held Stranded) fellTo(next Stranded) bool {
	for i, watts := range held {
		if 10*next.of(i) < 9*watts {
			return true
		}
	}
	return false
}

// falling returns a shard's [directive.Assignment.Falling]. least is the least that its region's share will be in the next two leases.
func (c *Config) falling(r topology.Region, id shard.ID, terms contract.Terms, least unit.Watts) unit.Watts {
	var own directive.Assignment
	budgets := make([]unit.Watts, len(r.Shards))
	for i, sibling := range r.Shards {
		a := directive.Assignment{Terms: terms, Share: c.partOf(r, sibling, c.Rollout.Ordered.Shares[r.Name])}
		a.Falling = a.Share - c.partOf(r, sibling, least)
		if budgets[i] = a.FallbackBudget(); sibling == id {
			own = a
		}
	}
	for i, left := range c.Stranded[r.Name].leave(budgets) {
		if r.Shards[i] == id && left < budgets[i] {
			return own.Share - left*100/contract.FallbackPercent
		}
	}
	return own.Falling
}
