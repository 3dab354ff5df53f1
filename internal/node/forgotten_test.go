package node_test

import (
	"slices"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/topology"
)

// The fleet group goes on from before a shard was made, and will give its number to another (promise 6).
func TestANodeKeepsNothingOfAShardThatAnAcceptedLossHasForgotten(t *testing.T) {
	onBench(t, func(b bench) {
		nodes := b.start("/first", "a b c d e")
		after := *nodes[0].FleetConfig()
		after.Losses, after.Epoch = map[topology.GroupID]uint64{topology.Fleet: 1}, after.Epoch+1
		_, authority := b.clients()
		_, err := authority.AddRegions(b.Context(), api.NewRegions{Names: []string{"hill"}})
		b.must(err)
		time.Sleep(5 * time.Second)
		forgotten := topology.GroupID(len(after.Topology.Groups))
		if !slices.Contains(nodes[0].Host().Storage.Groups(), forgotten) {
			t.Fatal("the region has no shard")
		}

		b.must(nodes[1].Store(&after))
		for _, n := range nodes[1:] {
			n.Close()
		}
		nodes[0].Adopt(&after)
		nodes[1] = b.start("/first", "b")[0]
		for i, how := range []string{"that hears of it", "that crashed as it heard"} {
			if slices.Contains(nodes[i].Host().Storage.Groups(), forgotten) {
				t.Errorf("a node %s still has the old shard's log", how)
			}
		}
	})
}
