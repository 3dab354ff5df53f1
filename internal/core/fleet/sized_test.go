package fleet

import (
	"testing"

	"prearm/api/topology"
	"prearm/internal/core/shard"
)

func TestOnlyTheAuthorityCanSplitARegionOfStatedSize(t *testing.T) {
	for _, c := range []struct {
		name             string
		region           topology.Region
		shardSize, holds int
	}{
		{"stated", topology.Region{Devices: 60_000, Shards: []shard.ID{1, 2}}, 0, TokenRosterLimit},
		{"outgrown", topology.Region{Devices: 1000, Shards: []shard.ID{1, 2}, Splits: 1}, 0, topology.ShardSize},
		{"not stated", topology.Region{Shards: []shard.ID{1}}, 0, topology.ShardSize},
		{"a trial", topology.Region{Devices: 1000, Shards: []shard.ID{1}}, 200, 200},
	} {
		config := &Config{ShardSize: c.shardSize}
		full := func(members int) bool { return config.Full(c.region, func(shard.ID) int { return members }) }
		if full(c.holds) || !full(c.holds+1) {
			t.Errorf("%s: it does not split just past %d a shard", c.name, c.holds)
		}
	}
}
