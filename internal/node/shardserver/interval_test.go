package shardserver

import (
	"testing"
	"time"

	"prearm/internal/core/handover"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func TestOneRestlessShardKeepsTheQuickBeatForAll(t *testing.T) {
	for name, change := range map[string]func(*shard.Summary){
		"a hand-over":   func(s *shard.Summary) { s.HandingOver = true },
		"a dip":         func(s *shard.Summary) { s.Responding = 51 },
		"a short lease": func(s *shard.Summary) { s.Assignment.Terms.CheckIn = 10 * time.Second },
	} {
		n, now := news{heard: map[shard.ID]*bulletin{}}, unit.Instant(time.Hour)
		calm := shard.Summary{Shard: 1, Index: 1, Present: 1000, Responding: 50, Assignment: shard.Assignment{Terms: contract.Terms{CheckIn: 20 * time.Second}}}
		n.note(calm, now)
		before := n.commitInterval(now)
		other := calm
		other.Shard = 2
		change(&other)
		n.note(other, now)
		want := shard.CommitInterval
		if other.HandingOver {
			want = handover.CommitInterval
		}
		if during, after := n.commitInterval(now), n.commitInterval(now.Add(newsTimeout)); before != shard.CalmCommitInterval || during != want || after != shard.CalmCommitInterval {
			t.Errorf("before, during and after %s the beat is %v, %v and %v", name, before, during, after)
		}
	}
}
