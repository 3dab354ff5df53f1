package fleet

import (
	"prearm/api/topology"
	"prearm/internal/core/handover"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// A part of a share moves once its plans have ended, but a fallback ends only when its home takes another. So the
// fallbacks that a part leaves behind are kept from the shard that gains it, until they have come down.

// Stranded has the fallbacks of each of a region's shards, in their order, or zero for one whose own part covers them.
type Stranded []unit.Watts

// strandedAfter returns what a region's shards hold beyond such parts, or nil if none does. Their summaries are in order.
func strandedAfter(next Parts, shards []shard.Summary, share unit.Watts) (held Stranded) {
	for i := range shards {
		s := &shards[i]
		if s.Fallbacks <= handover.Portion(share, unit.Watts(next[i]), allParts).Percent(s.Assignment.Terms.Fallback) {
			continue
		}
		if held == nil {
			held = make(Stranded, len(shards))
		}
		held[i] = s.Fallbacks
	}
	return held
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

// falling returns a shard's [shard.Assignment.Falling]. least is the least that its region's share will be in the next two
// leases. The shards that are within their budgets make room for the others' stranded fallbacks, each in proportion.
func (c *Config) falling(r topology.Region, id shard.ID, terms contract.Terms, least unit.Watts) unit.Watts {
	var own shard.Assignment
	var over, within unit.Watts
	for i, sibling := range r.Shards {
		a := shard.Assignment{Terms: terms, Share: c.partOf(r, sibling, c.Rollout.Ordered.Shares[r.Name])}
		a.Falling = a.Share - c.partOf(r, sibling, least)
		beyond := c.Stranded[r.Name].of(i) - a.FallbackBudget()
		switch {
		case sibling == id && beyond > 0:
			return a.Falling
		case beyond > 0:
			over += beyond
			continue
		case sibling == id:
			own = a
		}
		within += a.FallbackBudget()
	}
	if over == 0 {
		return own.Falling
	}
	return own.Share - handover.Portion(own.FallbackBudget(), max(0, within-over), within)*100/contract.FallbackPercent
}
