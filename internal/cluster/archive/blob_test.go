package archive

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A deposit of over 1 KiB goes into a blob file. If the disk fails as Pebble finishes that file, the node must
// stop with the remedy. The case runs in a process of its own, since a panic there cannot be recovered.
func TestAFailedBlobFileStopsTheNodeWithTheRemedy(t *testing.T) {
	const child = "PREARM_TEST_FAILED_BLOB"
	if os.Getenv(child) == "" {
		run := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		run.Env = append(os.Environ(), child+"=1")
		if said, err := run.CombinedOutput(); err != nil {
			t.Fatalf("%v:\n%s", err, said[:min(len(said), 900)])
		}
		return
	}
	disk := vfs.NewCrashableMem()
	a, err := Open(disk, "archive", func(error) {})
	check(t, err)
	check(t, errors.Join(a.Shelf(1).Put(1, bytes.Repeat([]byte("report"), 300), []int64{1}), a.Shelf(1).Sync(1), a.Close()))

	full := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".blob") {
			return syscall.ENOSPC
		}
		return nil
	}))
	if _, err := Open(full, "archive", func(error) {}); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("got %v", err)
	}
	time.Sleep(100 * time.Millisecond) // Pebble goes on until the process ends

	a, err = Open(disk.CrashClone(vfs.CrashCloneCfg{}), "archive", func(error) {})
	check(t, err)
	deposits := 0
	if err := a.Shelf(1).Deposits(0, 1, func(Deposit) error { deposits++; return nil }); err != nil || deposits != 1 {
		t.Errorf("%d deposits are left: %v", deposits, err)
	}
}

func TestAnArchiveWithATruncatedBlobFileFailsAndCloses(t *testing.T) {
	for _, size := range []int{0, 10, 1000, 1850} {
		disk := vfs.NewMem()
		a, _ := open(t, disk, "archive")
		check(t, errors.Join(a.Shelf(1).Put(1, bytes.Repeat([]byte("report"), 300), []int64{1}), a.Shelf(1).Sync(1), a.Close()))
		a, _ = open(t, disk, "archive") // which flushes the deposit
		check(t, a.Close())
		names, err := disk.List("archive")
		check(t, err)
		truncate(t, disk, "archive/"+names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".blob") })], size)

		a, err = Open(disk, "archive", func(error) {})
		if err != nil {
			continue
		}
		if err := a.Shelf(1).Deposits(0, 1, func(Deposit) error { return nil }); err == nil {
			t.Errorf("a blob file of %d bytes was read", size)
		}
		_ = a.Close() // which must not panic
	}
}

func truncate(t *testing.T, disk vfs.FS, path string, size int) {
	file, err := disk.Open(path)
	check(t, err)
	start := make([]byte, size)
	_, err = io.ReadFull(file, start)
	check(t, errors.Join(err, file.Close()))
	file, err = disk.Create(path, vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = file.Write(start)
	check(t, errors.Join(err, file.Close()))
}
