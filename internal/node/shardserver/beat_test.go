package shardserver

import (
	"testing"
	"time"

	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func TestOneRestlessShardKeepsTheQuickBeatForAll(t *testing.T) {
	for name, change := range map[string]func(*shard.Summary){
		"a hand-over":   func(s *shard.Summary) { s.HandingOver = true },
		"a dip":         func(s *shard.Summary) { s.Responding = 51 },
		"a short lease": func(s *shard.Summary) { s.Orders.Terms.CheckIn = 10 * time.Second },
	} {
		n, now := news{heard: map[shard.ID]*bulletin{}}, unit.Instant(time.Hour)
		calm := shard.Summary{Shard: 1, Index: 1, Present: 1000, Responding: 50, Orders: shard.Orders{Terms: contract.Terms{CheckIn: 20 * time.Second}}}
		n.note(calm, now)
		before := n.beat(now)
		other := calm
		other.Shard = 2
		change(&other)
		n.note(other, now)
		want := shard.Beat
		if other.HandingOver {
			want = shard.HandOverBeat
		}
		if during, after := n.beat(now), n.beat(now.Add(newsLife)); before != shard.SlowBeat || during != want || after != shard.SlowBeat {
			t.Errorf("before, during and after %s the beat is %v, %v and %v", name, before, during, after)
		}
	}
}
