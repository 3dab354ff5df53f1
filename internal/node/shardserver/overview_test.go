package shardserver

import (
	"testing"

	"prearm/internal/core/shard"
	"prearm/protocol/unit"
)

func TestAShardIsToldOfEachMarketApart(t *testing.T) {
	n := news{heard: map[shard.ID]*bulletin{}}
	var own shard.Summary
	for i, group := range []string{"SE4", "SE4", "SE3", "SE3"} {
		own = shard.Summary{Shard: shard.ID(i + 1), Index: 1}
		own.Assignment.Share, own.Assignment.Group = 1<<i, group
		n.note(own, 0, 1)
	}
	shares := map[string]unit.Watts{}
	for _, total := range n.overview(0).others(&own) {
		shares[total.Group] += total.Share
	}
	if len(shares) != 2 || shares["SE4"] != 3 || shares["SE3"] != 4 {
		t.Errorf("it is told of the shares %v", shares)
	}
}
