package node_test

import (
	"bytes"
	"testing"

	"prearm/api"
	"prearm/internal/core/directive"
	"prearm/internal/core/fleet"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/internal/node"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
)

// restoredFrom backs up the cluster in /first through one of its nodes, stops it, and starts its restore in /third.
func (b bench) restoredFrom(asked *node.Node, old []*node.Node) []*node.Node {
	var file bytes.Buffer
	_, err := asked.Backup(b.Context(), api.EarlierBackup{}, &file)
	b.must(err)
	for _, n := range old {
		n.Close()
	}

	opened, err := openBytes(file.Bytes(), b.authority("/first"))
	b.must(err)
	b.must(opened.Restore(b.Disk, b.authority("/first"), opened.Sites(), "/third"))
	return b.start("/third", "a b c d e f")
}

// A backup copies the names before the shards, so it can hold a device whose name is not yet claimed.
func TestARestoreClaimsTheNameOfEveryDevice(t *testing.T) {
	onBench(t, func(b bench) {
		old := b.start("/first", "a b c d e f")
		home := roster.Applicant{ID: checkin.Place("home", []shard.ID{1}), Name: "home", Rating: 1000, PublicKey: checkin.PublicKey{1}}
		b.must(old[0].ShardServer().Deliver(b.Context(), 1, directive.Order{Enroll: roster.Applicants{home}}))
		nodes := b.restoredFrom(old[0], old)
		key := fleet.KeyOf("home")
		taken, err := nodes[0].FleetServer().Taken(b.Context(), fleet.Names{"elsewhere": {key}})
		if err != nil || taken[key] != "north" {
			b.Errorf("the name belongs to %q: %v", taken[key], err)
		}
		keys, err := nodes[0].FleetServer().KeysTaken(b.Context(), fleet.KeyOwners{fleet.OwnerOf(handshake.Identity(home.PublicKey), "twin")})
		if err != nil || len(keys) != 1 {
			b.Errorf("the public key is free: %v", err)
		}
	})
}
