package node_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/node/nodedir"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake/handshaketest"
)

// The fleet group goes on from before a shard was made, and will give its number to another (promise 6).
func TestANodeSetsAsideAShardThatAnAcceptedLossHasForgotten(t *testing.T) {
	onBench(t, func(b bench) {
		nodes := b.start("/first", "a b c d e")
		after := *nodes[0].FleetConfig()
		after.Losses, after.Epoch = map[topology.GroupID]uint64{topology.Fleet: 1}, after.Epoch+1
		_, authority := b.clients()
		_, err := authority.AddRegions(b.Context(), api.NewRegions{Names: []string{"hill"}})
		b.must(err)
		time.Sleep(5 * time.Second)
		home := api.Applicant{Name: "only-on-the-hill", Region: "hill", Kind: checkin.Battery, Rating: 5000, PublicKey: handshaketest.UnusedKey("home")}
		_, err = authority.Enroll(b.Context(), []api.Applicant{home}, nil)
		b.must(err)
		time.Sleep(time.Second)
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
			kept := b.files(filepath.Join(nodedir.DataPath("/first", []string{"a", "b"}[i]), nodedir.ForgottenDir))
			if len(kept) != 1 || !strings.Contains(b.read(kept[0]), home.Name) {
				t.Errorf("a node %s has lost what the shard saved, and kept %v", how, kept)
			}
		}
	})
}
