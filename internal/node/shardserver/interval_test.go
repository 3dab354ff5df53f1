package shardserver

import (
	"testing"
	"time"

	"prearm/internal/core/handover"
	"prearm/internal/core/shard"
	"prearm/protocol/unit"
)

func TestOneShardsHandOverQuickensTheBeatForAll(t *testing.T) {
	n, now := news{heard: map[shard.ID]*bulletin{}}, unit.Instant(time.Hour)
	n.note(shard.Summary{Shard: 1, Index: 1}, now, 1)
	before := n.commitInterval(now)
	n.note(shard.Summary{Shard: 2, Index: 1, HandingOver: true}, now, 1)
	during, after := n.commitInterval(now), n.commitInterval(now.Add(newsTimeout))
	if before != shard.CommitInterval || during != handover.CommitInterval || after != shard.CommitInterval {
		t.Errorf("before, during and after a hand-over the beat is %v, %v and %v", before, during, after)
	}
}
