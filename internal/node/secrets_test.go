package node_test

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/node"
	"prearm/internal/node/backup"
	"prearm/internal/node/bootstrap"
	"prearm/internal/node/nodedir"
	"prearm/protocol/directory"
	"prearm/protocol/seal"
)

// secrets returns those that all of the nodes hold, on disk and in their gateways.
func (b bench) secrets(nodes ...*node.Node) []seal.Secret {
	b.Helper()
	want := nodes[0].GatewayKeys().Secrets
	for _, n := range nodes {
		onDisk, err := node.ReadSecrets(b.Disk, n.Config().Data)
		b.must(err)
		if !slices.Equal(onDisk, want) || !slices.Equal(n.GatewayKeys().Secrets, want) {
			b.Fatalf("node %s holds other secrets than node %s", n.Self().Name, nodes[0].Self().Name)
		}
	}
	return want
}

// filesWith returns the files under dir that hold a secret, in any of the usual forms.
func (b bench) filesWith(secret seal.Secret, dir string) (paths []string) {
	names, err := b.Disk.List(dir)
	b.must(err)
	value := secret.Value[:]
	forms := []string{string(value), hex.EncodeToString(value), base64.StdEncoding.EncodeToString(value), string(b.marshal(secret.Value))}
	for _, name := range names {
		path := b.Disk.PathJoin(dir, name)
		info, err := b.Disk.Stat(path)
		b.must(err)
		if info.IsDir() {
			paths = append(paths, b.filesWith(secret, path)...)
			continue
		}
		text := b.read(path)
		compact := strings.Join(strings.Fields(text), "")
		if slices.ContainsFunc(forms, func(form string) bool { return strings.Contains(text, form) || strings.Contains(compact, form) }) {
			paths = append(paths, path)
		}
	}
	return paths
}

func (b bench) command(nodes []*node.Node, c fleet.Command) {
	b.Helper()
	b.must(b.leader(nodes).FleetServer().Do(b.Context(), "authority", c))
	time.Sleep(time.Second)
}

func TestASecretIsInOneFileOfEachNodeUntilItIsDestroyed(t *testing.T) {
	onBench(t, func(b bench) {
		nodes := b.start("/first", "a b c d e f")
		first := b.secrets(nodes...)[0]
		files := b.filesWith(first, "/first")
		if len(files) != len(nodes) || slices.ContainsFunc(files, func(path string) bool { return !strings.HasSuffix(path, nodedir.SecretsFile) }) {
			b.Errorf("the secret is in %v", files)
		}
		b.command(nodes, fleet.Command{Change: &fleet.Rekey{}})
		if held := b.secrets(nodes...); len(held) != 2 || held[0] != first || held[1].Value == first.Value {
			b.Errorf("after a rotation the nodes hold %d secrets", len(held))
		}
		b.command(nodes, fleet.Command{Change: &fleet.Rekey{Discard: true}})
		if held, files := b.secrets(nodes...), b.filesWith(first, "/first"); len(held) != 1 || len(files) > 0 {
			b.Errorf("after a discard the nodes hold %d secrets, and the first is in %v", len(held), files)
		}
	})
}

func TestSecretsOutlastARestartOfAllAndTheLossOfADisk(t *testing.T) {
	onBench(t, func(b bench) {
		nodes := b.start("/first", "a b c d e f")
		before := b.secrets(nodes...)
		for _, n := range nodes {
			n.Close()
		}
		b.must(b.Disk.RemoveAll(nodedir.DataPath("/first", "a")))
		if after := b.secrets(b.start("/first", "a b c d e f")...); !slices.Equal(after, before) {
			b.Errorf("the epoch was %d, and is now %d", before[0].Epoch, after[0].Epoch)
		}
	})
}

func TestASecretThatNobodyHoldsIsReplaced(t *testing.T) {
	onBench(t, func(b bench) {
		nodes := b.start("/first", "a b c d e")
		b.command(nodes, fleet.Command{Change: &fleet.Rotate{Revision: nodes[0].FleetConfig().Keys.Revision, Fingerprint: []byte("lost")}})
		time.Sleep(3 * time.Second)
		if held := b.secrets(nodes...); len(held) != 2 || held[0].Epoch != 1 || held[1].Epoch != 3 {
			b.Errorf("the nodes hold %d secrets, the last of epoch %d", len(held), held[len(held)-1].Epoch)
		}
	})
}

func TestSecretsRotateAndRetireByThemselves(t *testing.T) {
	onBench(t, func(b bench) {
		nodes := b.start("/first", "a b c d e")
		for i, step := range []struct {
			passes time.Duration
			epochs []int
		}{{23 * time.Hour, []int{1}}, {time.Hour, []int{1, 2}}, {11 * time.Hour, []int{1, 2}}, {time.Hour, []int{2}}} {
			b.Clock.Skip(step.passes)
			time.Sleep(5 * time.Second)
			var epochs []int
			for _, secret := range b.secrets(nodes...) {
				epochs = append(epochs, int(secret.Epoch))
			}
			if !slices.Equal(epochs, step.epochs) {
				b.Fatalf("after step %d the epochs are %v, want %v", i+1, epochs, step.epochs)
			}
		}
	})
}

func TestANodeThatTheAuthorityHasDroppedIsGivenNoSecret(t *testing.T) {
	onBench(t, func(b bench) {
		nodes := b.start("/first", "a b c d e")
		thief := b.impostor("f")
		given := func() bool {
			reply, _ := thief.Call(b.Context(), topology.NodeID(1), node.SecretsMethod.Name, nil)
			return bytes.Contains(reply, []byte("epoch"))
		}
		if !given() {
			b.Fatal("a listed node was given nothing")
		}
		authority, err := bootstrap.LoadAuthority(b.Disk, bootstrap.AuthorityPath("/first"))
		b.must(err)
		listed, err := nodes[0].FleetConfig().Keys.OpenDirectory()
		b.must(err)
		shorter := directory.Directory{Serial: listed.Serial + 1, Nodes: listed.Nodes[:5]}
		b.command(nodes, fleet.Command{Change: &fleet.Publish{Directory: shorter.Sign(authority.SigningKey.Private()).Signed}})
		if given() {
			b.Error("it was given the secrets")
		}
	})
}

// A backup is encrypted, so a search of its file would find nothing whatever it held.
func TestAnOpenedBackupHoldsNoSecret(t *testing.T) {
	takeBackup(t, func(b bench, nodes []*node.Node, file []byte) {
		opened, err := openBytes(file, b.authority("/first"))
		b.must(err)
		b.must(b.Disk.MkdirAll("/opened", 0o700))
		for _, member := range opened.Members.File {
			plain, err := b.Disk.Create(b.Disk.PathJoin("/opened", member.Name), vfs.WriteCategoryUnspecified)
			b.must(err)
			b.must(opened.Read(member.Name, func(r io.Reader) error {
				_, err := io.Copy(plain, r)
				return err
			}))
			b.must(plain.Close())
		}
		for _, secret := range b.secrets(nodes...) {
			if paths := b.filesWith(secret, "/opened"); len(paths) > 0 {
				b.Errorf("the secret of epoch %d is in %v", secret.Epoch, paths)
			}
		}
		if manifest := b.read("/opened/" + backup.ManifestName); strings.Contains(manifest, "PRIVATE KEY") || !strings.Contains(manifest, "Tokens") {
			b.Errorf("the manifest is %s", manifest)
		}
	})
}
