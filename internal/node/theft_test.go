package node_test

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/core/directive"
	"prearm/internal/core/fleet"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/internal/node"
	"prearm/internal/node/backup"
	"prearm/internal/node/bootstrap"
	"prearm/internal/node/fleetserver"
	"prearm/internal/node/nodedir"
	"prearm/internal/sys/clock"
	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

func (b bench) identity(dir, name string) nodedir.Identity {
	id, err := nodedir.LoadIdentity(b.Disk, nodedir.IdentityPath(dir, name))
	b.must(err)
	return id
}

// impostor joins the mesh of the cluster in /first with a node's stolen identity, and any handlers that prepare gives it.
func (b bench) impostor(name string, prepare ...func(*mesh.Mesh)) *mesh.Mesh {
	id := b.identity("/first", name)
	_, self, err := id.Holder()
	b.must(err)
	host := b.Net.Host(self.ID)
	listener, err := host.Listen(self.Mesh)
	b.must(err)
	m, err := mesh.New(mesh.Config{
		Credentials: id.Credentials, Listener: listener, Dial: host.Dial, Clock: clock.NewRuntime(),
		Log: slog.New(slog.DiscardHandler), Removed: func(mesh.NodeID) {},
	})
	b.must(err)
	for _, f := range prepare {
		f(m)
	}
	m.SetPeers(id.Topology.Nodes)
	m.Start()
	b.Cleanup(m.Close)
	time.Sleep(time.Second)
	return m
}

// forgery is the fleet config with the thief's token in it, newer than any will ever be.
func forgery(c *fleet.Config) *fleet.Config {
	forged := *c
	forged.Epoch++
	forged.Version = 1 << 60
	forged.Tokens = append(slices.Clone(c.Tokens), fleet.NewToken("ghost", fleet.Administer, "mine", c.Tokens[0].Created))
	return &forged
}

func (b bench) marshal(v any) []byte {
	text, err := json.Marshal(v)
	b.must(err)
	return text
}

// signed makes an offer that of a node's identity.
func (b bench) signed(o node.Offer, by mesh.NodeID) node.Offer {
	var err error
	o.Signature, err = b.identity("/first", spec().Nodes[by-1].Name).Credentials.Sign(o.Signed())
	b.must(err)
	return o
}

// offer sends a fleet config to each node, three times in case repeats were counted. Its proof is made of repeats too.
func (b bench) offer(from *mesh.Mesh, c *fleet.Config, nodes ...*node.Node) {
	o := b.signed(node.Offer{Config: b.marshal(c), Held: true}, from.Self())
	o.Proof = []mesh.Signature{o.Signature, b.signed(o, from.Self()).Signature, b.signed(o, from.Self()).Signature}
	for _, n := range slices.Repeat(nodes, 3) {
		_, err := from.Call(b.Context(), n.Self().ID, node.OfferMethod.Name, b.marshal(o))
		b.must(err)
	}
	time.Sleep(time.Second)
}

func (b bench) leader(nodes []*node.Node) *node.Node {
	return nodes[slices.IndexFunc(nodes, func(n *node.Node) bool { return n.Self().ID == n.FleetServer().Leader() })]
}

func (b bench) demandFleetConfig(want *fleet.Config, nodes ...*node.Node) {
	b.Helper()
	for _, n := range nodes {
		if got := n.FleetConfig(); !bytes.Equal(b.marshal(got), b.marshal(want)) {
			b.Errorf("node %s has the fleet config %+v", n.Self().Name, got)
		}
	}
}

// Node f has no seat in the fleet group.
func TestTwoStolenNodesCannotReplaceTheFleetConfig(t *testing.T) {
	onBench(t, func(b bench) {
		nodes := b.start("/first", "a b c d e f")
		nodes[0].Close()
		nodes[1].Close()
		nodes = nodes[2:]
		time.Sleep(5 * time.Second)
		before := nodes[0].FleetConfig()
		b.offer(b.impostor("a"), forgery(before), nodes...)
		b.offer(b.impostor("b"), forgery(before), nodes...)
		b.demandFleetConfig(before, nodes...)

		leader := b.leader(nodes)
		b.must(leader.FleetServer().Do(b.Context(), "authority", fleet.Command{Change: &fleet.Grant{Token: fleet.NewToken("wall", fleet.Read, "wall", 0)}}))
		time.Sleep(time.Second)
		b.demandFleetConfig(leader.FleetConfig(), nodes...)
		if len(leader.FleetConfig().Tokens) != 2 {
			b.Error("a true change no longer spreads")
		}
	})
}

func TestANodeWithAnEmptyDiskTakesNoFleetConfigFromOnePeer(t *testing.T) {
	onBench(t, func(b bench) {
		honest := b.start("/first", "b")
		b.must(b.Disk.RemoveAll(nodedir.DataPath("/first", "f")))
		empty := b.start("/first", "f")[0]
		thief := b.impostor("a")
		time.Sleep(5 * time.Second)
		o := b.signed(node.Offer{Config: b.marshal(forgery(honest[0].FleetConfig())), Held: true}, thief.Self())
		o.Proof = []mesh.Signature{o.Signature, b.signed(o, thief.Self()).Signature, b.signed(o, thief.Self()).Signature}
		insist := func() {
			for range 3 {
				if _, err := node.OfferMethod.Call(b.Context(), thief.Peer(empty.Self().ID), o); err == nil || !strings.Contains(err.Error(), "waits for more") {
					b.Errorf("the offer was answered with %v", err)
				}
			}
		}
		insist()
		// Nor is one enough once the authority has named it.
		ctx, cancel := context.WithTimeout(b.Context(), 2*time.Second)
		defer cancel()
		time.AfterFunc(time.Second, insist)
		_ = empty.TakeSurvivorsConfig(ctx, []topology.NodeID{thief.Self(), honest[0].Self().ID})
		b.demandFleetConfig(nil, empty)
		b.start("/first", "c")
		b.demandFleetConfig(nil, empty)
		b.start("/first", "d")
		b.demandFleetConfig(honest[0].FleetConfig(), empty)
	})
}

// forgeForEmptyNode starts node f with an empty disk. The identities of a and b, whose removal it could not know of,
// offer it a forged fleet config, as do any accomplices. Then the given nodes start.
func (b bench) forgeForEmptyNode(others string, accomplices ...string) (empty *node.Node, genuine *fleet.Config, forge func()) {
	first := b.start("/first", "c")[0]
	genuine = first.FleetConfig()
	first.Close()
	thieves := []*mesh.Mesh{b.impostor("a"), b.impostor("b")}
	for _, name := range accomplices {
		thieves = append(thieves, b.impostor(name))
	}
	b.must(b.Disk.RemoveAll(nodedir.DataPath("/first", "f")))
	empty, err := b.Start(nodedir.IdentityPath("/first", "f"), nodedir.DataPath("/first", "f"), nil)
	b.must(err)
	forge = func() {
		for _, thief := range thieves {
			o := b.signed(node.Offer{Config: b.marshal(forgery(genuine)), Held: true}, thief.Self())
			_, _ = node.OfferMethod.Call(b.Context(), thief.Peer(empty.Self().ID), o) // it may be told to wait
		}
	}
	time.Sleep(time.Second)
	forge()
	b.start("/first", others)
	forge()
	return empty, genuine, forge
}

func TestTwoRetiredIdentitiesDoNotGetInBeforeARunningCluster(t *testing.T) {
	onBench(t, func(b bench) {
		empty, genuine, _ := b.forgeForEmptyNode("c d e")
		b.demandFleetConfig(genuine, empty)
	})
}

// To the empty node this is just like the loss of three disks, after which only the authority can have it believe two peers.
func TestTwoRetiredIdentitiesGiveNoFleetConfigToAnEmptyNodeThatIsAlone(t *testing.T) {
	onBench(t, func(b bench) {
		empty, _, _ := b.forgeForEmptyNode("")
		b.demandFleetConfig(nil, empty)
	})
}

func TestAfterALossAnEmptyNodeBelievesOnlyTwoThatTheAuthorityNames(t *testing.T) {
	onBench(t, func(b bench) {
		empty, genuine, forge := b.forgeForEmptyNode("")
		ctx, cancel := context.WithTimeout(b.Context(), 20*time.Second)
		defer cancel()
		taken := make(chan error, 1)
		go func() { taken <- empty.TakeSurvivorsConfig(ctx, []topology.NodeID{3, 4, 5, 6}) }()
		time.Sleep(time.Second)
		forge()
		b.demandFleetConfig(nil, empty)
		b.start("/first", "c d")
		b.must(<-taken)
		b.demandFleetConfig(genuine, empty)
	})
}

func TestTwoRetiredIdentitiesGiveNoFleetConfigAfterADecisionThatNamesNoMembers(t *testing.T) {
	onBench(t, func(b bench) {
		empty, _, forge := b.forgeForEmptyNode("")
		ctx, cancel := context.WithCancel(b.Context())
		defer cancel()
		go func() { _ = empty.TakeSurvivorsConfig(ctx, nil) }()
		time.Sleep(time.Second)
		forge()
		b.demandFleetConfig(nil, empty)
	})
}

func TestADecisionThatNamesNoMembersFillsNoEmptyNode(t *testing.T) {
	onBench(t, func(b bench) {
		empty, genuine, _ := b.forgeForEmptyNode("")
		b.start("/first", "c d")
		for _, none := range [][]topology.NodeID{nil, {}} {
			ctx, cancel := context.WithTimeout(b.Context(), 10*time.Second)
			defer cancel()
			if empty.TakeSurvivorsConfig(ctx, none) == nil {
				b.Fatalf("it took a fleet config from the members %#v", none)
			}
		}
		ctx, cancel := context.WithTimeout(b.Context(), 20*time.Second)
		defer cancel()
		b.must(empty.TakeSurvivorsConfig(ctx, []topology.NodeID{3, 4}))
		b.demandFleetConfig(genuine, empty)
	})
}

func TestAStolenNodeCannotAskTheLeaderForAChange(t *testing.T) {
	onBench(t, func(b bench) {
		nodes := b.start("/first", "a b c d e")
		thief, leader, before := b.impostor("f"), b.leader(nodes), nodes[0].FleetConfig()
		drained, err := before.Topology.Drain("a")
		b.must(err)
		for _, c := range []fleet.Command{
			{Change: &fleet.Founding{Config: *forgery(before)}},
			{Change: &fleet.Grant{Token: forgery(before).Tokens[1]}},
			{Change: &fleet.ResetTokens{Token: forgery(before).Tokens[1]}},
			{Change: &fleet.Reshape{From: before.Topology, To: drained}},
			{Change: &fleet.Ordering{Note: "did nothing"}},
		} {
			c.Actor = "authority"
			request := wire.Bytes(wire.Uint(nil, topology.Fleet), b.marshal(map[string]any{"Command": c}))
			reply, err := thief.Call(b.Context(), leader.Self().ID, "leader.fleet.command", request)
			if err != nil || !bytes.Contains(reply, []byte("unknown or revoked token")) {
				b.Errorf("%+v got %q, %v", c, reply, err)
			}
		}
		time.Sleep(time.Second)
		b.demandFleetConfig(before, nodes...)
	})
}

func TestAStolenNodeCanNeitherRevokeADeviceNorAcceptALoss(t *testing.T) {
	onBench(t, func(b bench) {
		nodes := b.start("/first", "a b c d e f")
		nodes[5].Close()
		time.Sleep(5 * time.Second)
		thief := b.impostor("f")
		leader, _ := nodes[0].Host().Leader(1)
		device, err := cbor.Marshal(directive.Order{Revoke: []roster.Revoked{{Device: checkin.Place("home", []shard.ID{1})}}})
		b.must(err)
		reply, err := thief.Call(b.Context(), leader, "leader.shard/order", wire.Bytes(wire.Uint(nil, 1), device))
		if err != nil || !bytes.Contains(reply, []byte("only the fleet group's leader")) {
			b.Errorf("a revocation got %q, %v", reply, err)
		}
		_, err = thief.Call(b.Context(), leader, "node.decide", []byte(`{"accept_loss":true}`))
		says(b.T, err, "has no method")
	})
}

func TestOnePeersWordThatANodeIsRemovedDoesNotStopIt(t *testing.T) {
	onBench(t, func(b bench) {
		nodes := b.start("/first", "a b c d e")
		all := slices.Clone(nodes[0].Topology().Nodes)
		for i := range all {
			all[i].State = topology.Removed
		}
		b.impostor("f").SetPeers(all)
		time.Sleep(10 * time.Second)
		for _, n := range nodes {
			b.must(n.Err())
		}
	})
}

// While f is away, every other node is replaced by one that it has never heard of.
func TestANodeThatWasAwayWhileAllOthersWereReplacedCatchesUp(t *testing.T) {
	onBench(t, func(b bench) {
		nodes := b.start("/first", "a b c d e f")
		reshape := func(change func(topology.Topology) (topology.Topology, error)) topology.Topology {
			leader := b.leader(nodes)
			to, err := change(leader.Topology())
			b.must(err)
			b.must(leader.FleetServer().Do(b.Context(), "authority", fleet.Command{Change: &fleet.Reshape{From: leader.Topology(), To: to, Why: "test"}}))
			return to
		}
		reshape(func(t topology.Topology) (topology.Topology, error) { return t.Drain("f") })
		time.Sleep(10 * time.Second)
		nodes[5].Close()
		nodes = nodes[:5]
		for _, old := range strings.Fields("a b c d e") {
			nodes[0].Close()
			nodes = nodes[1:]
			time.Sleep(5 * time.Second)
			name := "new-" + old
			grown := reshape(func(t topology.Topology) (topology.Topology, error) {
				return t.Replace(old, topology.Site{Name: name, Mesh: name + ":1", Gateway: name + ":2", API: name + ":3"})
			})
			b.must(b.authority("/first").WriteIdentity(b.Disk, "/first", api.Admission{Node: topology.NodeID(len(grown.Nodes)), Topology: grown}))
			nodes = append(nodes, b.start("/first", name)...)
			time.Sleep(5 * time.Second)
		}
		b.demandFleetConfig(b.leader(nodes).FleetConfig(), b.start("/first", "f")...)
	})
}

func TestABackupShowsNothingWithoutTheAuthority(t *testing.T) {
	takeBackup(t, func(b bench, nodes []*node.Node, file []byte) {
		for _, plain := range []string{"north", "shard-1", backup.ManifestName, fleet.FirstToken} {
			if bytes.Contains(file, []byte(plain)) {
				b.Errorf("the backup shows %q", plain)
			}
		}
		authority := b.authority("/first")
		if strings.Contains(b.read(nodedir.IdentityPath("/first", "f")), authority.BackupKey) {
			b.Error("a node holds the key")
		}
		authority.BackupKey = b.authority("/second").BackupKey
		_, err := openBytes(file, authority)
		says(b.T, err, "does not open this backup")
	})
}

// The public key that backups are encrypted to is on every node, so anyone may have it.
func TestAForgedBackupDoesNotRestore(t *testing.T) {
	takeBackup(t, func(b bench, nodes []*node.Node, genuine []byte) {
		forger := b.identity("/second", "a")
		forger.BackupRecipient = b.identity("/first", "a").BackupRecipient
		var file bytes.Buffer
		_, err := backup.Write(&file, forger, &backup.Seal{Begun: 1}, func(plain io.Writer) error { return nodes[0].WriteContents(context.Background(), plain) })
		b.must(err)
		_, err = openBytes(file.Bytes(), b.authority("/first"))
		says(b.T, err, "forged")

		// The forger's contents, under the true backup's signature.
		forged, err := zip.NewReader(bytes.NewReader(file.Bytes()), int64(file.Len()))
		b.must(err)
		contents, err := fs.ReadFile(forged, forged.File[0].Name)
		b.must(err)
		seal, err := backup.Verify(bytes.NewReader(genuine), int64(len(genuine)), b.authority("/first").Root.Certificate)
		b.must(err)
		digest := sha256.Sum256(contents)
		for claimed, want := range map[string]string{seal.Digest: "not those that were signed", hex.EncodeToString(digest[:]): "forged"} {
			var spliced bytes.Buffer
			out := zip.NewWriter(&spliced)
			first, err := backup.AddMember(out, forged.File[0].Name)
			b.must(err)
			_, err = first.Write(contents)
			b.must(err)
			seal.Digest = claimed
			b.must(backup.WriteMember(out, forged.File[1].Name, seal))
			b.must(out.Close())
			_, err = openBytes(spliced.Bytes(), b.authority("/first"))
			says(b.T, err, want)
		}
	})
}

func TestARestoreContinuesTheAuditLog(t *testing.T) {
	takeBackup(t, func(b bench, old []*node.Node, file []byte) {
		before, err := old[0].FleetServer().Audit(b.Context(), fleetserver.AuditQuery{})
		b.must(err)
		for _, n := range old {
			n.Close()
		}
		opened, err := openBytes(file, b.authority("/first"))
		b.must(err)
		b.must(opened.Restore(b.Disk, b.authority("/first"), opened.Sites(), "/third"))
		after, err := b.start("/third", "a b c d e f")[0].FleetServer().Audit(b.Context(), fleetserver.AuditQuery{})
		b.must(err)
		if n := len(before); n == 0 || len(after) <= n || !slices.Equal(after[:n], before) || !after[n].Follows(before[n-1]) {
			b.Errorf("the log was %+v, and is %+v", before, after)
		}
	})
}

func TestARestoreAfterATheftTellsHomesOfIt(t *testing.T) {
	takeBackup(t, func(b bench, old []*node.Node, file []byte) {
		held, err := old[0].FleetConfig().Keys.OpenDirectory()
		b.must(err)
		for _, n := range old {
			n.Close()
		}
		opened, err := openBytes(file, b.authority("/first"))
		b.must(err)
		b.must(opened.NoteTheft(b.authority("/first"), time.Now()))
		b.must(opened.Restore(b.Disk, b.authority("/first"), opened.Sites()[:5], "/third"))
		listed, err := b.start("/third", "a b c d e")[0].FleetConfig().Keys.OpenDirectory()
		b.must(err)
		if listed.LastTheft <= held.Serial || len(listed.Nodes) != 5 {
			b.Errorf("homes hold directory %d, and are given %d nodes and a theft at %d", held.Serial, len(listed.Nodes), listed.LastTheft)
		}
	})
}

func TestTheBrowsersRootServesOnlyTheNodesHostsAndExpires(t *testing.T) {
	onBench(t, func(b bench) {
		authority := b.authority("/first")
		accepts := func(root, host string, after time.Duration) bool {
			issued, err := authority.Root.Issue(authority.Cluster, 1, host)
			b.must(err)
			block, _ := pem.Decode([]byte(issued.Certificate))
			leaf, err := x509.ParseCertificate(block.Bytes)
			b.must(err)
			roots := x509.NewCertPool()
			roots.AppendCertsFromPEM([]byte(root))
			_, err = leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: host, CurrentTime: time.Now().Add(after)})
			return err == nil
		}
		byName := b.read(bootstrap.BrowserRootPath("/first"))
		byAddress, err := authority.BrowserRoot([]string{"10.0.0.1:8443", "[fd00::1]:8443"})
		b.must(err)
		const year = 366 * 24 * time.Hour
		for _, c := range []struct {
			root, host string
			after      time.Duration
			want       bool
		}{
			{byName, "a", 0, true},
			{byName, "f", year, true},
			{byName, "a", 2 * year, false},
			{byName, "bank.example", 0, false},
			{byName, "10.0.0.1", 0, false},
			{byName, "fd00::1", 0, false},
			{byAddress, "10.0.0.1", 0, true},
			{byAddress, "fd00::1", 0, true},
			{byAddress, "10.0.0.2", 0, false},
			{byAddress, "bank.example", 0, false},
			{authority.Root.Certificate, "a", 250 * year, true},
			{authority.Root.Certificate, "a", -29 * year, true}, // the nodes' own
		} {
			if accepts(c.root, c.host, c.after) != c.want {
				b.Errorf("%s after %v: accepted should be %v", c.host, c.after, c.want)
			}
		}
	})
}

func BenchmarkSealingABackup(b *testing.B) {
	disk := vfs.NewMem()
	if err := bootstrap.InitOn(disk, spec(), "/first"); err != nil {
		b.Fatal(err)
	}
	id, _ := nodedir.LoadIdentity(disk, nodedir.IdentityPath("/first", "a"))
	contents := make([]byte, 64<<20)
	b.SetBytes(int64(len(contents)))
	for b.Loop() {
		_, err := backup.Write(io.Discard, id, &backup.Seal{Begun: 1}, func(plain io.Writer) error {
			_, err := plain.Write(contents)
			return err
		})
		if err != nil {
			b.Fatal(err)
		}
	}
}
