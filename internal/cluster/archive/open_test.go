package archive

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestOpeningOnAFullDiskFailsAndLosesNothing(t *testing.T) {
	disk := vfs.NewCrashableMem()
	a, err := Open(disk, "archive", func(error) {})
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(a.Shelf(1).Put(1, []byte("report"), []int64{1}), a.Shelf(1).Sync(1), a.Close()); err != nil {
		t.Fatal(err)
	}

	// There is room for small files, but not for the table that recovery writes.
	var roomMade atomic.Bool
	defer roomMade.Store(true)
	full := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") && !roomMade.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	if _, err := Open(full, "archive", func(error) {}); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("got %v", err)
	}

	a, err = Open(disk.CrashClone(vfs.CrashCloneCfg{}), "archive", func(error) {})
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	deposits := 0
	if err := a.Shelf(1).Deposits(0, 1, func(Deposit) error { deposits++; return nil }); err != nil || deposits != 1 {
		t.Errorf("%d deposits are left: %v", deposits, err)
	}
}
