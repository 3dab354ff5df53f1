package node_test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/format"
	"prearm/internal/node"
	"prearm/internal/node/backup"
	"prearm/internal/node/bootstrap"
	"prearm/internal/node/nodedir"
	"prearm/internal/sim/virtual"
	"prearm/internal/sys/udp"
)

// These tests have no devices. Those in sim/virtual do.

func spec() bootstrap.Spec {
	s := bootstrap.Spec{Regions: []bootstrap.RegionSpec{{Name: "north", Devices: 10, MW: 0.01}}}
	for _, name := range strings.Fields("a b c d e f") {
		s.Nodes = append(s.Nodes, topology.Site{Name: name, Mesh: name + ":1", Gateway: name + ":2", API: name + ":3"})
	}
	return s
}

// A bench has the folders of a cluster in /first, and of another in /second.
type bench struct {
	*testing.T
	*virtual.Bench
}

func onBench(t *testing.T, test func(b bench)) {
	virtual.OnBench(t, func(t *testing.T, nodes *virtual.Bench) {
		b := bench{t, nodes}
		b.must(bootstrap.InitOn(b.Disk, spec(), "/first"))
		b.must(bootstrap.InitOn(b.Disk, spec(), "/second"))
		test(b)
	})
}

func (b bench) must(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// start starts the named nodes of the cluster in dir, and gives them time to form it.
func (b bench) start(dir, names string) (nodes []*node.Node) {
	b.Helper()
	for _, name := range strings.Fields(names) {
		n, err := b.Start(nodedir.IdentityPath(dir, name), nodedir.DataPath(dir, name), nil)
		b.must(err)
		nodes = append(nodes, n)
	}
	time.Sleep(5 * time.Second)
	return nodes
}

func (b bench) read(path string) string {
	file, err := b.Disk.Open(path)
	b.must(err)
	defer file.Close()
	text, err := io.ReadAll(file)
	b.must(err)
	return string(text)
}

func (b bench) edit(path, old, with string) {
	text := b.read(path)
	file, err := b.Disk.Create(path, vfs.WriteCategoryUnspecified)
	b.must(err)
	_, err = file.Write([]byte(strings.Replace(text, old, with, 1)))
	b.must(err)
	b.must(file.Close())
}

func caughtUp(nodes ...*node.Node) (seats int) {
	for _, n := range nodes {
		seats += len(slices.DeleteFunc(n.Host().Status(), func(s multiraft.Status) bool { return !s.CaughtUp }))
	}
	return seats
}

func says(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("want an error with %q, got: %v", want, err)
	}
}

func TestAMistakeAtStartIsNamedAndChangesNothing(t *testing.T) {
	onBench(t, func(b bench) {
		b.start("/first", "a")
		_, err := b.Net.Host(0).Listen("b:3")
		b.must(err)
		b.edit(nodedir.IdentityPath("/first", "d"), `"signing_key"`, `"singing_key"`)
		b.edit("/first/e/data/fleet-config.json", `"Version": 1`, `"Version": 9`)
		b.edit("/first/f/data/owner.json", fmt.Sprint(`"format": `, format.Shipped.Newest().Number), `"format": 0`)
		b.edit("/second/f/data/owner.json", fmt.Sprint(`"format": `, format.Shipped.Newest().Number), `"format": 99`)
		for _, mistake := range []struct{ node, data, want string }{
			{"a", "/first/a/data", "is in use"},
			{"b", "/first/b/data", "the api address: listen b:3: address already in use"},
			{"c", "/first/b/data", "belongs to node 2 (b), not node 3 (c)"},
			{"c", "/second/c/data", "belongs to another cluster"},
			{"c", "/first/c", "is no data folder"},
			{"d", "/first/d/data", `unknown field "singing_key"`},
			{"e", "/first/e/data", "fails its checksum"},
			{"f", "/first/f/data", "has format 0"},
			{"f", "/second/f/data", "has format 99"},
			{"g", "/first/g/data", "use the identity.json that prearm wrote"},
		} {
			synctest.Wait()
			before := b.Disk.String()
			_, err := b.Start(nodedir.IdentityPath("/first", mistake.node), mistake.data, nil)
			says(b.T, err, mistake.want)
			if b.Disk.String() != before {
				b.Errorf("%q changed the disk", mistake.want)
			}
		}
		b.start("/first", "c") // so no failed start has kept a port or a lock
	})
}

func TestBindChangesTheHostOfEveryPort(t *testing.T) {
	onBench(t, func(b bench) {
		var bound []string
		_, err := b.Start(nodedir.IdentityPath("/first", "a"), nodedir.DataPath("/first", "a"), func(c *node.Config) {
			world := c.World
			c.Bind = "0.0.0.0"
			c.World.Listen = func(addr string) (net.Listener, error) { bound = append(bound, addr); return world.Listen(addr) }
			c.World.ListenUDP = func(addr string) (udp.Conn, error) { bound = append(bound, addr); return world.ListenUDP(addr) }
		})
		b.must(err)
		slices.Sort(bound)
		if !slices.Equal(bound, []string{"0.0.0.0:1", "0.0.0.0:1", "0.0.0.0:2", "0.0.0.0:3"}) {
			b.Errorf("it listens on %v", bound)
		}
	})
}

func TestEmptyFoldersNeverFormACluster(t *testing.T) {
	onBench(t, func(b bench) {
		for _, site := range spec().Nodes {
			b.must(b.Disk.RemoveAll(nodedir.DataPath("/first", site.Name)))
		}
		nodes := b.start("/first", "a b c d e f")
		time.Sleep(time.Minute)
		if seats := caughtUp(nodes...); seats > 0 || nodes[0].FleetConfig() != nil {
			b.Errorf("%d seats are at work, under %+v", seats, nodes[0].FleetConfig())
		}
	})
}

func TestAWipedNodeGetsTheFleetConfigWithoutAQuorum(t *testing.T) {
	onBench(t, func(b bench) {
		b.must(b.Disk.RemoveAll(nodedir.DataPath("/first", "f")))
		nodes := b.start("/first", "f a b c") // whose seats wait for the other two
		wiped := nodes[0]
		if leader := nodes[1].FleetServer().Leader(); leader != 0 {
			b.Errorf("node %d leads the fleet group", leader)
		}
		wiped.Close()
		if again := b.start("/first", "f")[0]; wiped.FleetConfig() == nil || len(again.FleetConfig().Tokens) != 1 {
			b.Errorf("it has %+v", wiped.FleetConfig())
		}
	})
}

func TestANodeOfAnotherClusterTakesNoPart(t *testing.T) {
	onBench(t, func(b bench) {
		ours := b.start("/first", "a b c d e f")
		ours[0].Close()
		stranger := b.start("/second", "a")[0]
		if got := caughtUp(ours[1:]...); got != 8 || caughtUp(stranger) > 0 || ours[1].Mesh().Reachable(1) || stranger.Mesh().Time() != 0 {
			b.Errorf("%d of our seats are at work, and %d of the stranger's", got, caughtUp(stranger))
		}
	})
}

func TestInitKeepsSecretsAndOverwritesNothing(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new")
	if err := bootstrap.Init(spec(), dir); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{nodedir.IdentityPath(dir, "a"), nodedir.DataPath(dir, "a"), bootstrap.ProfilePath(dir), bootstrap.AuthorityPath(dir)} {
		if info, err := os.Stat(path); err != nil || info.Mode()&0o077 != 0 {
			t.Errorf("%s: %v, %v", path, info.Mode(), err)
		}
	}
	before, _ := os.ReadFile(bootstrap.AuthorityPath(dir))
	says(t, bootstrap.Init(spec(), dir), "already exists")
	if after, _ := os.ReadFile(bootstrap.AuthorityPath(dir)); !bytes.Equal(before, after) {
		t.Error("the authority has changed")
	}
}

func clusterFile(rest string) string {
	var text strings.Builder
	text.WriteString("nodes:\n")
	for _, s := range spec().Nodes {
		fmt.Fprintf(&text, "  - {name: %s, mesh: %q, gateway: %q, api: %q}\n", s.Name, s.Mesh, s.Gateway, s.API)
	}
	return text.String() + rest
}

const north = "regions: [{name: north, devices: 10, mw: 1}]\n"

func TestABadClusterFileIsNamedAndMakesNothing(t *testing.T) {
	for text, want := range map[string]string{
		clusterFile(north + "contract: {leese: 1m}"):                        `[9:12] unknown field "leese"`,
		clusterFile(north + "contract: {lease: 1s}"):                        "a lease of 1s",
		clusterFile(north + "contract: {product: dynamic}"):                 "use static, droop, nordic-fcr-d-up",
		clusterFile("regions: [{name: north, devices: 10, mw: -1}]"):        "cannot have -1 MW",
		strings.Replace(clusterFile(north), "name: a", "name: operator", 1): "choose another name",
		north: "0 nodes are too few",
	} {
		path, disk := filepath.Join(t.TempDir(), "cluster.yaml"), vfs.NewMem()
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		s, err := bootstrap.LoadSpec(path)
		if err == nil {
			err = bootstrap.InitOn(disk, s, "/new")
		}
		says(t, err, want)
		if made, _ := disk.List("/"); len(made) > 0 {
			t.Errorf("%q left %v", want, made)
		}
	}
}

func takeBackup(t *testing.T, then func(b bench, nodes []*node.Node, file []byte)) {
	onBench(t, func(b bench) {
		nodes := b.start("/first", "a b c d e f")
		var file bytes.Buffer
		_, err := nodes[5].Backup(b.Context(), api.EarlierBackup{}, &file) // f has no seat in the fleet group
		b.must(err)
		then(b, nodes, file.Bytes())
	})
}

func (b bench) authority(dir string) bootstrap.Authority {
	authority, err := bootstrap.LoadAuthority(b.Disk, bootstrap.AuthorityPath(dir))
	b.must(err)
	return authority
}

func openBytes(file []byte, authority bootstrap.Authority) (*bootstrap.Backup, error) {
	return bootstrap.OpenBackup(bytes.NewReader(file), int64(len(file)), authority)
}

func TestARestoredClusterMayBeSmallerAndShutsOutTheOld(t *testing.T) {
	takeBackup(t, func(b bench, old []*node.Node, file []byte) {
		_, err := openBytes(file, b.authority("/second"))
		says(b.T, err, "another fleet's")

		right := b.authority("/first")
		opened, err := openBytes(file, right)
		b.must(err)
		b.must(opened.Restore(b.Disk, right, opened.Sites()[:5], "/third"))
		for _, n := range old[:5] {
			n.Close()
		}
		nodes := b.start("/third", "a b c d e")
		if c := nodes[0].FleetConfig(); caughtUp(nodes...) != 10 || c.Epoch != 2 || len(c.Topology.Nodes) != 5 {
			b.Errorf("%d seats are at work, under %+v", caughtUp(nodes...), c)
		}
		if _, heard := nodes[0].Mesh().Heard(6); heard || old[5].FleetConfig().Epoch != 1 {
			b.Error("a node of the old cluster is in touch with the new")
		}
	})
}

func TestADamagedBackupIsRefused(t *testing.T) {
	takeBackup(t, func(b bench, _ []*node.Node, file []byte) {
		authority := b.authority("/first")
		members, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
		b.must(err)
		for _, member := range members.File {
			at, err := member.DataOffset()
			b.must(err)
			for i := range int64(member.CompressedSize64) {
				damaged := bytes.Clone(file)
				damaged[at+i] ^= 0x10
				if _, err := openBytes(damaged, authority); err == nil {
					b.Fatalf("byte %d of %s can change unnoticed", i, member.Name)
				}
			}
		}
		for size := range file {
			if _, err := openBytes(file[:size], authority); err == nil {
				b.Fatalf("the first %d of %d bytes pass for a backup", size, len(file))
			}
		}
	})
}

// FuzzManifest zips and seals its input itself, or no change would get past the signature.
func FuzzManifest(f *testing.F) {
	folders := vfs.NewMem()
	if err := bootstrap.InitOn(folders, spec(), "/first"); err != nil {
		f.Fatal(err)
	}
	authority, _ := bootstrap.LoadAuthority(folders, bootstrap.AuthorityPath("/first"))
	signer, _ := nodedir.LoadIdentity(folders, nodedir.IdentityPath("/first", "a"))
	config, _ := nodedir.At(folders, nodedir.DataPath("/first", "a")).LoadFleetConfig()
	seed, _ := json.Marshal(backup.Manifest{FleetConfig: config})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, manifest []byte) {
		var file bytes.Buffer
		_, err := backup.Write(&file, signer, &backup.Seal{Begun: 1}, func(plain io.Writer) error {
			out := zip.NewWriter(plain)
			for _, name := range []string{"fleet", "shard-1", backup.ManifestName} {
				member, _ := out.CreateHeader(&zip.FileHeader{Name: name})
				_, _ = member.Write(manifest)
			}
			return out.Close()
		})
		if err != nil {
			t.Fatal(err)
		}
		opened, err := openBytes(file.Bytes(), authority)
		if err != nil {
			return
		}
		disk := vfs.NewMem()
		err = opened.Restore(disk, authority, opened.Sites(), "/new")
		if made, _ := disk.List("/new"); err == nil || len(made) > 0 {
			t.Errorf("a backup whose groups are garbage left %v: %v", made, err)
		}
	})
}
