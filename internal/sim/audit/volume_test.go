//go:build audit

package audit

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sys/unix"

	"prearm/internal/sim/rig"
)

// A volume is a node whose folder is an ext4 file system of its own, so that
// the kernel itself can fill it, stall it, fail it or drop its unsynced writes.
type volume struct {
	*rig.Node
	t          *trial
	image, dir string
}

func command(name string, args ...string) error {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", name, args, err, out)
	}
	return nil
}

// mount moves a node that has not started onto a volume, where to kill it is to cut its power.
func (t *trial) mount(n int) *volume {
	node := t.cluster.Nodes[n]
	v := &volume{Node: node, t: t, dir: filepath.Dir(node.Data())}
	v.image = v.dir + ".ext4"
	t.must(command("mkfs.ext4", "-q", "-d", v.dir, v.image, "1G")) // a node enrols nobody with under 537 MB free
	t.must(command("mount", "-o", "loop", v.image, v.dir))
	t.Cleanup(func() {
		_ = v.thaw() // it is seldom frozen
		node.Kill()
		t.ok(command("umount", v.dir))
	})
	t.victims[n] = v
	return v
}

func (v *volume) Kill() {
	v.Pause()
	v.t.ok(v.fail())
	v.Node.Kill()
	v.t.ok(v.EraseMemory())
	v.t.ok(v.remount())
}

// fail drops what is not synced, and makes every later use an I/O error.
func (v *volume) fail() error {
	const shutdown, noFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	dir, err := os.Open(v.dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	return unix.IoctlSetPointerInt(int(dir.Fd()), shutdown, noFlush)
}

func (v *volume) remount() error {
	return errors.Join(command("umount", v.dir), command("mount", "-o", "loop", v.image, v.dir))
}

func (v *volume) freeze() error { return command("fsfreeze", "--freeze", v.dir) }
func (v *volume) thaw() error   { return command("fsfreeze", "--unfreeze", v.dir) }

func (v *volume) fill() error {
	file, err := os.Create(filepath.Join(v.dir, "ballast"))
	if err != nil {
		return err
	}
	defer file.Close()
	var size int64
	for piece := int64(1 << 24); piece >= 1024; {
		if unix.Fallocate(int(file.Fd()), 0, size, piece) == nil {
			size += piece
		} else {
			piece /= 2
		}
	}
	return nil
}

func (v *volume) empty() error { return os.Remove(filepath.Join(v.dir, "ballast")) }
