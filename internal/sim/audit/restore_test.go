//go:build audit

package audit

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"prearm/internal/node"
	"prearm/internal/sim/rig"
)

// TestARestore takes a backup while a node is down, lets many leases be renewed
// and the keys rotate, and then goes back to it just before a second dip.
func TestARestore(test *testing.T) {
	t := newTrial(test, "restore")
	t.meanwhile = append(t.meanwhile, func(ctx context.Context) {
		backup, restored := t.path("backup"), t.TempDir()
		t.until(15 * time.Second)
		t.ok(command(t.program, "backup", backup, "--profile", t.cluster.ProfilePath))
		_, err := t.client.RotateKeys(ctx)
		t.ok(err)
		t.until(30 * time.Second)
		t.killNodes()
		t.ok(command(t.program, "restore", backup, "--authority", node.AuthorityPath(t.path("cluster")), "--out", restored))
		for i, n := range t.cluster.Nodes {
			folder := filepath.Dir(n.Data())
			t.ok(os.RemoveAll(folder))
			t.ok(command("cp", "-a", filepath.Join(restored, rig.NodeName(i)), folder))
			t.ok(n.Start())
		}
	})
	t.play()
}
