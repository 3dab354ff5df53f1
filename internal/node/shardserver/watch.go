package shardserver

import (
	"cmp"
	"slices"

	"prearm/internal/core/ledger"
	"prearm/internal/core/shard"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// calm returns the freshest evidence of calm in a band that enough of the fleet confirms. Frequency is the same across
// the grid, so a shard that cannot hear its own devices can still learn that their responses have ended.
//
// Liars may control a small shard. So the evidence must come from shards that together have over a
// quarter of the devices being heard, and a tenth of all that are enrolled. Suspended and removed devices have no vote, and so no weight.
// The caller holds n.mu.
func (n *news) calm(now unit.Instant, band plan.Band) ledger.Calm {
	return n.confirmed(now, band, func(b *shard.Summary) ledger.Calm { return b.Calm })
}

// rest is calm for evidence of a rest. A shard that finds calm in the band says no more of a rest.
func (n *news) rest(now unit.Instant, band plan.Band) ledger.Calm {
	return n.confirmed(now, band, func(b *shard.Summary) ledger.Calm {
		if b.Calm.For > 0 && b.Calm.Band >= band && (b.Rest.For == 0 || b.Calm.Age <= b.Rest.Age) {
			return b.Calm
		}
		return b.Rest
	})
}

func (n *news) confirmed(now unit.Instant, band plan.Band, evidence func(*shard.Summary) ledger.Calm) ledger.Calm {
	type word struct {
		ledger.Calm
		devices int
	}
	var words []word
	var heard, enrolled int
	for _, b := range n.heard {
		enrolled += b.Enrolled
		age := now.Sub(b.stamped)
		if b.Silent || b.AtRest || b.stopped(now) {
			continue
		}
		voters := min(b.Present, b.Enrolled-b.Suspended-b.Removed)
		heard += voters
		if c := evidence(&b.Summary); c.For > 0 && c.Age < plan.QuietAfter && c.Band >= band {
			words = append(words, word{ledger.Calm{Age: c.Age + age + plan.Drift(age), For: c.For}, voters})
		}
	}
	slices.SortFunc(words, func(a, b word) int { return cmp.Compare(a.Age, b.Age) })
	behind, length := 0, plan.QuietAfter
	for _, w := range words {
		behind += w.devices
		length = min(length, w.For)
		if 4*behind > heard && 10*behind >= enrolled {
			return ledger.Calm{Age: w.Age, For: length, Band: band}
		}
	}
	return ledger.Calm{}
}

// Time returns cluster time, or zero if the node does not know it yet.
func (s *Server) Time() unit.UTC { return s.cfg.Mesh.Time() }
