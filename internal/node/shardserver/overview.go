package shardserver

import (
	"slices"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/ledger"
	"prearm/internal/core/shard"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// overviewLife lets the entries of one round share an overview.
const overviewLife = 10 * time.Millisecond

// An overview is what all the news comes to. It is all that a shard needs of the others, unless
// it lends or borrows. So neither an entry's cost nor its size grows with the number of shards.
type overview struct {
	made unit.Instant
	// calm and rest have the evidence for each band that some shard needs.
	calm, rest map[plan.Band]ledger.Calm
	// totals has the shares, what is overdue and the doubled fallbacks of all the shards, by epoch and market.
	totals []shard.Neighbour
	// parties are the shards that some summary has in a loan.
	parties    map[shard.ID]bool
	spareCover bool
}

func (n *news) overview(now unit.Instant) *overview {
	if o := n.latest.Load(); o != nil && now.Sub(o.made).Abs() < overviewLife {
		return o
	}
	o := &overview{made: now, calm: make(map[plan.Band]ledger.Calm), rest: make(map[plan.Band]ledger.Calm), parties: make(map[shard.ID]bool)}
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, b := range n.heard {
		if _, known := o.calm[b.Band]; !known {
			o.calm[b.Band], o.rest[b.Band] = n.calm(now, b.Band), n.rest(now, b.Band)
		}
		i := totalOf(o.totals, &b.Assignment)
		if i < 0 {
			i = len(o.totals)
			o.totals = append(o.totals, shard.Neighbour{Shard: shard.AllOthers, Epoch: b.Assignment.Epoch, Product: b.Assignment.Terms.Product, Group: b.Assignment.Group})
		}
		o.totals[i].Doubled += b.Spill.Doubled
		o.totals[i].Share += b.Assignment.Share
		o.totals[i].Overdue += b.overdue(now)
		for _, taker := range b.Standby.Awaited {
			o.parties[b.Shard], o.parties[taker] = true, true
		}
		o.spareCover = o.spareCover || b.spareCover(now) > 0
		for _, loan := range b.Loans {
			if loan.Outstanding() > 0 {
				o.parties[loan.Lender], o.parties[loan.Borrower] = true, true
			}
		}
	}
	n.latest.Store(o)
	return o
}

// overdue returns what is about to leave a shard. If it has fallen silent, that is all that its takers should get ready for.
func (b *bulletin) overdue(now unit.Instant) unit.Watts {
	if age, terms := now.Sub(b.stamped), b.Assignment.Terms; age > terms.Lease/2 && age < terms.Lease+2*terms.CheckIn {
		return max(b.Overdue, b.Standby.AtStake)
	}
	return b.Overdue
}

// aged returns some of the overview's evidence, with its age at another moment.
func (o *overview) aged(calm ledger.Calm, now unit.Instant) ledger.Calm {
	if since := now.Sub(o.made); calm.For > 0 && since > 0 {
		calm.Age += since + plan.Drift(since)
	}
	return calm
}

// trades reports whether a shard needs to hear of each of the others.
func (o *overview) trades(own *shard.Summary) bool {
	return own.Short || len(own.Loans) > 0 || o.parties[own.Shard]
}

// wakes reports whether a shard at rest has a loan to hear of, or could lend its share.
func (o *overview) wakes(own *shard.Summary) bool {
	return o.parties[own.Shard] || own.Lendable && o.spareCover
}

// others returns the totals less one shard's own part.
func (o *overview) others(own *shard.Summary) []shard.Neighbour {
	totals := slices.Clone(o.totals)
	if i := totalOf(totals, &own.Assignment); i >= 0 {
		t := &totals[i]
		t.Share, t.Overdue, t.Doubled = max(t.Share-own.Assignment.Share, 0), max(t.Overdue-own.Overdue, 0), max(t.Doubled-own.Spill.Doubled, 0)
	}
	return totals
}

// totalOf returns which of the totals counts a shard, or -1.
func totalOf(totals []shard.Neighbour, a *directive.Assignment) int {
	return slices.IndexFunc(totals, func(t shard.Neighbour) bool { return t.Epoch == a.Epoch && t.Market() == a.Market() })
}
