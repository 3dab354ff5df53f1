//go:build audit

package audit

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/hex"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api"
	"prearm/internal/node"
	"prearm/internal/node/bootstrap"
	"prearm/internal/sim/rig"
)

// TestARestore takes a backup while a node is down, lets many leases be renewed
// and the keys rotate, and then goes back to it just before a second dip.
func TestARestore(test *testing.T) {
	t := newTrial(test, "restore")
	t.meanwhile = append(t.meanwhile, func(ctx context.Context) {
		backup, restored := t.path("backup"), t.TempDir()
		t.until(15 * time.Second)
		if !t.ok(command(t.program, "backup", backup, "--profile", t.cluster.ProfilePath)) {
			return
		}
		_, err := t.client.RotateKeys(ctx, api.Rotation{})
		t.ok(err)
		t.until(30 * time.Second)
		t.killNodes()
		t.holdNoSecret(backup, t.cluster.Nodes[0].Data())
		t.ok(command(t.program, "restore", backup, "--authority", bootstrap.AuthorityPath(t.path("cluster")), "--out", restored))
		for i, n := range t.cluster.Nodes {
			folder := filepath.Dir(n.Data())
			t.ok(os.RemoveAll(folder))
			t.ok(command("cp", "-a", filepath.Join(restored, rig.NodeName(i)), folder))
			t.ok(n.Start())
		}
	})
	t.play()
}

// holdNoSecret searches files for the oldest secret in use and the operator's
// token. The one file that a node keeps its secrets in is passed over.
func (t *trial) holdNoSecret(roots ...string) {
	secrets, err := node.ReadSecrets(vfs.Default, t.cluster.Nodes[0].Data())
	if !t.ok(err) {
		return
	}
	secret := secrets[0].Value[:]
	for _, root := range roots {
		t.ok(filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || entry.Name() == "secrets.json" {
				return err
			}
			data, err := os.ReadFile(path)
			for _, form := range []string{string(secret), hex.EncodeToString(secret), base64.StdEncoding.EncodeToString(secret), "PRIVATE KEY", t.cluster.Profile.Token} {
				if bytes.Contains(data, []byte(form)) {
					t.Errorf("%s holds a secret", path)
				}
			}
			return err
		}))
	}
}
