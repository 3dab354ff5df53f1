//go:build audit

package audit

import (
	"bytes"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"prearm/internal/sim/rig"
)

// TestPowerLoss drops the unsynced writes of one node, of three and of all five, each in a storm.
func TestPowerLoss(test *testing.T) {
	t := newTrial(test, "power")
	for n := range t.victims {
		t.mount(n)
	}
	t.employ(t.registrar(), t.tokenAdmin(), t.meterReader(), t.accountant())
	t.doneWithin30s(t.play())
}

// TestABadDisk spoils the disk of the third of three nodes, just before a dip.
func TestABadDisk(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name, words string
		spoil, mend func(*volume) error
	}{
		{"full", "no space left on device", (*volume).fill, (*volume).empty},
		{"failing", "input/output error", (*volume).fail, (*volume).remount},
		{"stalled", "the disk has not answered", (*volume).freeze, (*volume).thaw},
	} {
		t.Run(c.name, func(test *testing.T) {
			t := newTrial(test, "third-disk")
			v := t.mount(0)
			t.stops = 1
			t.meanwhile = append(t.meanwhile, func(context.Context) {
				t.until(4 * time.Second)
				t.ok(c.spoil(v))
				t.until(29 * time.Second)
				if s := t.devices.Stats(); s.Rearming != s.Devices {
					t.Errorf("with two good disks, %d devices of %d were re-armed", s.Devices-s.Rearming, s.Devices)
				}
				t.lastWords(0, c.words)
				t.ok(c.mend(v))
				if t.await(5*time.Second, func() bool { return !v.Up() }) {
					t.ok(v.Start())
				} else {
					t.Error("the node did not stop")
				}
			})
			t.play()
		})
	}
}

// lastWords demands that a node stopped with the cause, its folder and a remedy.
func (t *trial) lastWords(n int, cause string) {
	log := t.read(t.path("logs"), rig.NodeName(n)+".log")
	last, _, _ := strings.Cut(string(log[bytes.LastIndex(log, []byte("\nprearm: "))+1:]), "\n")
	t.Log(last)
	if !strings.Contains(last, cause) || !strings.Contains(last, t.cluster.Nodes[n].Data()) || !strings.Contains(last, "empty") {
		t.Errorf("want %q, the folder and a remedy", cause)
	}
}

// TestACorruptDisk spoils one file after another, of the two nodes that then do
// as the message says. A node may mend itself or stop, but never serve the damage.
func TestACorruptDisk(test *testing.T) {
	t := newTrial(test, "calm-after")
	t.employ(t.registrar(), t.accountant())
	t.meanwhile = append(t.meanwhile, func(context.Context) {
		t.until(10 * time.Second)
		for i, pattern := range []string{`\.wal$`, `archive/.*\.(sst|log)$`, `group-1/origin$`, `fleet-config\.json$`, `\.wal$`, `origin$`, `MANIFEST`, `owner\.json$`} {
			n := t.cluster.Nodes[i%2]
			n.Kill()
			if t.corrupt(n.Data(), regexp.MustCompile(pattern)) == 0 {
				t.Errorf("no file is like %s", pattern)
			}
			t.ok(n.Start())
			if t.await(3*time.Second, func() bool { return !n.Up() }) {
				t.stops++
				t.lastWords(i%2, "")
				t.ok(n.WipeDisk())
				t.ok(n.Start())
			} else {
				t.Logf("the node ran on, with %s spoilt", pattern)
			}
			if !t.await(20*time.Second, t.whole) {
				t.Errorf("the cluster is not whole after %s was spoilt", pattern)
			}
		}
	})
	t.play()
}

func (t *trial) whole() bool {
	cluster, err := t.client.Cluster(t.Context())
	return err == nil && cluster.CanLose == 2
}

// corrupt flips one bit in each matching file, and returns how many there were.
func (t *trial) corrupt(dir string, pattern *regexp.Regexp) (files int) {
	dice := t.dice(99)
	t.ok(filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !pattern.MatchString(path) {
			return err
		}
		data, err := os.ReadFile(path)
		if len(data) == 0 {
			return err
		}
		data[dice.IntN(len(data))] ^= 1
		files++
		return os.WriteFile(path, data, 0o600)
	}))
	return files
}
