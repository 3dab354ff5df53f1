package shardserver

import (
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/core/shard"
	"prearm/protocol/unit"
)

func (c *cluster) entries() (sum uint64) {
	for _, n := range c.nodes {
		sum += n.Stats().Entries
	}
	return sum
}

func TestAnEmptyShardMakesNoEntriesAndIsStillHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		before := c.entries()
		for range 10 {
			time.Sleep(time.Second)
			if c.gateway.Floors(t.Context(), []shard.ID{theShard}, time.Second)[theShard] == nil {
				t.Fatal("it was not heard")
			}
		}
		if made := c.entries() - before; made != 0 {
			t.Errorf("it made %d entries", made)
		}
		for _, n := range c.nodes {
			if b, _ := n.news.of(theShard); n.cfg.Clock.Now().Sub(b.stamped) > newsTimeout {
				t.Errorf("node %d has no fresh news of it", n.cfg.Mesh.Self())
			}
		}
		if _, err := c.gateway.Summary(t.Context(), theShard, time.Second); err != nil || c.entries() != before+1 {
			t.Errorf("a reader that needs an entry got %d, with error %v", c.entries()-before, err)
		}
	})
}

func TestOnlyAShardThatMayTradeHearsOfEachOther(t *testing.T) {
	n := news{heard: map[shard.ID]*bulletin{}}
	summaries := []shard.Summary{
		1: {Lent: 5, Loans: []shard.Loan{{Lender: 1, Borrower: 2, Lent: 5}, {Lender: 1, Borrower: 4, Lent: 9, Returned: 9}}},
		2: {}, // it has yet to hear of its loan
		3: {Short: true, Overdue: 30},
		4: {Overdue: 1, SpareCover: 10},
	}
	for id := shard.ID(1); int(id) < len(summaries); id++ {
		s := &summaries[id]
		s.Shard, s.Index, s.Assignment.Share = id, 1, 100
		n.note(*s, 0, 1)
	}
	o := n.overview(0)
	for id, want := range map[shard.ID]bool{1: true, 2: true, 3: true, 4: false} {
		if got := o.trades(&summaries[id]); got != want {
			t.Errorf("shard %d trades: %v", id, got)
		}
	}
	if got := o.others(&summaries[4]); len(got) != 1 || got[0].Share != 300 || got[0].Overdue != 30 {
		t.Errorf("shard 4 is told %+v", got)
	}
	deserted := &shard.Summary{Shard: 5, Lendable: true}
	if !o.wakes(&summaries[2]) || !o.wakes(deserted) || o.wakes(&shard.Summary{Shard: 5}) || n.overview(unit.Instant(2*newsTimeout)).wakes(deserted) {
		t.Error("a shard at rest is to wake only for a loan, or for cover that it could use")
	}
}
