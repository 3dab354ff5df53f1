package handshake_test

import (
	"crypto/ed25519"
	"testing"

	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
	"prearm/protocol/unit"
)

func TestOnlyThreeNodesCanSendAHomeElsewhere(t *testing.T) {
	c := newCluster(5)
	keys, nodes := map[uint16]ed25519.PrivateKey{1: c.Signer.Key}, c.Directory.Nodes
	for i := range nodes[1:] {
		public, private, _ := ed25519.GenerateKey(nil)
		nodes[i+1].Key, keys[nodes[i+1].ID] = checkin.PublicKey(public), private
	}
	keys[6] = keys[2] // which no directory lists
	c.Directory = directory.Directory{Serial: c.Directory.Serial, Nodes: nodes}.Sign(c.Authority.Private())
	post := func(d *directory.Directory, made unit.UTC, udp string, signers ...uint16) checkin.Reply {
		s := directory.Signpost{Made: made, Places: []directory.Place{{Node: 2, UDP: udp}}}
		for _, id := range signers {
			s.Signatures = append(s.Signatures, s.Sign(d, id, keys[id]))
		}
		return checkin.Reply{Signpost: string(s.Append(nil))}
	}
	client, listed := newClient(c, handshake.Kept{}), nodes[1].UDP
	for _, step := range []struct {
		what  string
		reply checkin.Reply
		want  string
	}{
		{"two signatures", post(c.Directory, 5, "a:1", 1, 3), listed},
		{"one node twice", post(c.Directory, 5, "a:1", 1, 3, 3), listed},
		{"a node that is not listed", post(c.Directory, 5, "a:1", 1, 3, 6), listed},
		{"another directory's", post(&directory.Directory{Serial: 9}, 5, "a:1", 1, 3, 4), listed},
		{"nonsense", checkin.Reply{Signpost: "\xff\xff"}, listed},
		{"three signatures", post(c.Directory, 5, "a:1", 1, 3, 4), "a:1"},
		{"a reply with none", checkin.Reply{}, "a:1"},
		{"an older one", post(c.Directory, 4, "b:1", 1, 3, 4), "a:1"},
		{"a newer one", post(c.Directory, 6, "c:1", 1, 3, 4), "c:1"},
		{"being sent there with none", checkin.Reply{Gateways: checkin.Gateways{2, 1, 3, 4, 5}}, listed},
	} {
		if !getsIn(client, asking(c, step.reply)) {
			t.Fatalf("with %s, there was no reply", step.what)
		}
		got := ""
		for gateway := range 5 {
			if n := client.Gateway(gateway); n.ID == 2 {
				got = n.UDP
			}
		}
		if got != step.want {
			t.Errorf("after %s, node 2 is sought at %q, and not at %q", step.what, got, step.want)
		}
	}
}
