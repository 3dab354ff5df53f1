package durable_test

import (
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"prearm/internal/sys/durable"
	"prearm/internal/sys/vfsdisk"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const dir, path = "/a/b", "/a/b/file"

// afterCrash reads the file from a disk that has kept only some unsynced writes.
func afterCrash(t *testing.T, disk *vfs.MemFS, keptPercent int, dice *rand.Rand) string {
	t.Helper()
	file, err := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: dice}).Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	text, err := io.ReadAll(file)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestACrashLeavesTheOldFileOrTheNew(t *testing.T) {
	disk, dice := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	if err := errors.Join(durable.MakeDir(vfsdisk.Of(disk), dir), durable.Replace(vfsdisk.Of(disk), path, []byte("old"))); err != nil {
		t.Fatal(err)
	}
	crashBefore := errorfs.InjectorFunc(func(op errorfs.Op) error {
		for range 20 {
			if got := afterCrash(t, disk, 50, dice); got != "old" && got != "new one" {
				t.Fatalf("a crash before %v leaves %q", op, got)
			}
		}
		return nil
	})
	if err := durable.Replace(vfsdisk.Of(errorfs.Wrap(disk, crashBefore)), path, []byte("new"), []byte(" one")); err != nil {
		t.Fatal(err)
	}
	if got := afterCrash(t, disk, 0, dice); got != "new one" {
		t.Errorf("a crash after Replace has returned leaves %q", got)
	}
}
