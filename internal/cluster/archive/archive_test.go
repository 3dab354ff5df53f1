package archive

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, fs vfs.FS, dir string) (*Archive, chan error) {
	t.Helper()
	fatal := make(chan error, 1)
	a, err := Open(fs, dir, func(err error) { fatal <- err })
	check(t, err)
	t.Cleanup(func() { _ = a.Close() })
	return a, fatal
}

func deposit(index uint64) []byte { return fmt.Append(nil, "deposit ", index) }

func scan(t *testing.T, s *Shelf, from, to int64, through uint64) (indexes []uint64) {
	t.Helper()
	check(t, s.Scan(from, to, through, func(index uint64, b []byte) error {
		if string(b) != string(deposit(index)) {
			t.Errorf("deposit %d reads %q", index, b)
		}
		indexes = append(indexes, index)
		return nil
	}))
	return indexes
}

func TestScanAgreesWithAPlainSearch(t *testing.T) {
	a, _ := open(t, vfs.NewMem(), "history")
	r := rand.New(rand.NewPCG(1, 1))
	minutes := make([][]int64, 200)
	for index := range uint64(len(minutes)) {
		for range min(index, r.Uint64N(4)) {
			minutes[index] = append(minutes[index], r.Int64N(40)-10)
		}
		for range 2 { // as a replay does
			check(t, a.Shelf(2).Put(index, deposit(index), minutes[index]))
		}
		check(t, errors.Join(a.Shelf(1).Put(index, nil, []int64{0}), a.Shelf(3).Put(index, nil, []int64{0})))
	}
	check(t, errors.Join(a.Shelf(2).Cut(150), a.Shelf(1).Cut(0)))
	for range 500 {
		from, to, through := r.Int64N(50)-15, r.Int64N(50)-15, r.Uint64N(220)
		var want []uint64
		for index := range min(through, 150) + 1 {
			if slices.ContainsFunc(minutes[index], func(m int64) bool { return from <= m && m <= to }) {
				want = append(want, index)
			}
		}
		if got := scan(t, a.Shelf(2), from, to, through); !slices.Equal(got, want) {
			t.Fatalf("minutes %d to %d through %d: got %v, want %v", from, to, through, got, want)
		}
	}
	count := 0
	check(t, a.Shelf(2).Deposits(10, math.MaxUint64, func(b Deposit) error {
		count++
		if !slices.Equal(b.Minutes, minutes[b.Index]) {
			t.Errorf("deposit %d has minutes %v, not %v", b.Index, b.Minutes, minutes[b.Index])
		}
		return nil
	}))
	if count != 140 {
		t.Errorf("got %d deposits after 10, want 140", count)
	}
}

func TestWhatIsSyncedSurvivesAPowerCut(t *testing.T) {
	disk := vfs.NewCrashableMem()
	a, _ := open(t, disk, "data/history")
	s := a.Shelf(1)
	check(t, errors.Join(s.Put(3, deposit(3), []int64{7}), s.Sync(5), s.Sync(4), s.Put(6, deposit(6), []int64{7})))

	a, _ = open(t, disk.CrashClone(vfs.CrashCloneCfg{}), "data/history")
	through, err := a.Shelf(1).Synced()
	if got := scan(t, a.Shelf(1), 7, 7, 9); err != nil || through != 5 || !slices.Equal(got, []uint64{3}) {
		t.Errorf("got deposits %v, synced through %d, %v", got, through, err)
	}
}

func TestAFailedSyncIsForGood(t *testing.T) {
	var full atomic.Bool
	a, fatal := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.ENOSPC
		}
		return nil
	})), "history")
	s := a.Shelf(1)
	check(t, s.Put(1, deposit(1), nil))
	full.Store(true)
	if s.Sync(1) == nil {
		t.Error("synced to a full disk")
	}
	if err := <-fatal; !strings.Contains(err.Error(), "no space left") {
		t.Errorf("the node was told: %v", err)
	}
	full.Store(false)
	if s.Put(2, deposit(2), nil) == nil || s.Sync(2) == nil {
		t.Error("it carried on after a failure")
	}
}

func TestAFullDiskUnderUnsyncedWritesIsReported(t *testing.T) {
	var full atomic.Bool
	a, fatal := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.ENOSPC
		}
		return nil
	})), "history")
	full.Store(true)
	for index := uint64(1); a.Shelf(1).Put(index, make([]byte, 200<<10), nil) == nil; index++ {
	}
	if err := <-fatal; !strings.Contains(err.Error(), "no space left") {
		t.Errorf("the node was told: %v", err)
	}
}

func TestACorruptDepositIsNeverRead(t *testing.T) {
	disk := vfs.NewMem()
	a, _ := open(t, disk, "history")
	check(t, errors.Join(a.Shelf(1).Put(1, make([]byte, 8<<10), []int64{0}), a.db.Flush(), a.Close()))
	names, _ := disk.List("history")
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".blob") {
			file, err := disk.OpenReadWrite("history/"+name, vfs.WriteCategoryUnspecified)
			check(t, err)
			if info, _ := file.Stat(); info.Size() > 8<<10 {
				_, err = file.WriteAt([]byte{1}, 4<<10)
			}
			check(t, errors.Join(err, file.Close()))
		}
	}
	a, fatal := open(t, disk, "history")
	if a.Shelf(1).Scan(0, 0, 1, func(uint64, []byte) error { return nil }) == nil {
		t.Fatal("a corrupt deposit was read")
	}
	if err := <-fatal; !strings.Contains(err.Error(), "empty data folder") {
		t.Errorf("the node was told: %v", err)
	}
}

func TestAVisitorsErrorIsNotTheDisks(t *testing.T) {
	a, _ := open(t, vfs.NewMem(), "history")
	s, enough := a.Shelf(1), errors.New("enough")
	check(t, s.Put(1, deposit(1), []int64{0}))
	if err := s.Scan(0, 0, 1, func(uint64, []byte) error { return enough }); !errors.Is(err, enough) {
		t.Errorf("got %v", err)
	}
	check(t, errors.Join(s.Sync(1), a.Close()))
	if err := s.Sync(2); !errors.Is(err, ErrClosed) {
		t.Errorf("after Close, got %v", err)
	}
}

func TestPutSkipsOnlyWhatTheStoredMarkCovers(t *testing.T) {
	disk := vfs.NewMem()
	a, _ := open(t, disk, "history")
	put := func(index uint64) error { return a.Shelf(1).Put(index, deposit(index), []int64{7}) }
	check(t, errors.Join(put(1), a.Shelf(1).Sync(5), put(2), a.Close()))

	a, _ = open(t, disk, "history")
	check(t, errors.Join(put(3), a.Shelf(1).Cut(3), put(3), put(4)))
	if got := scan(t, a.Shelf(1), 7, 7, 9); !slices.Equal(got, []uint64{1, 4}) {
		t.Errorf("got deposits %v, want 1 and 4", got)
	}
}

func TestAScrubLeavesNoDepositInALogThatItDoesNotRead(t *testing.T) {
	disk := vfs.NewMem()
	a, _ := open(t, disk, "history")
	check(t, errors.Join(a.Shelf(1).Put(1, deposit(1), []int64{7}), a.Shelf(1).Sync(1)))
	names, _ := disk.List("history")
	check(t, disk.Remove("history/"+names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".log") })]))
	_, err := a.Shelf(1).Scrub(nil, 1<<20)
	check(t, errors.Join(err, a.Close()))
	if a, _ = open(t, disk, "history"); len(scan(t, a.Shelf(1), 7, 7, 1)) != 1 {
		t.Error("the scrub passed, and the deposit is not on the disk")
	}
}

// The disk fills at each write of a start in turn, while that has tables to compact.
func TestAStartOnAFullDiskGivesTheRemedy(t *testing.T) {
	disk := vfs.NewCrashableMem()
	for index := range uint64(5) {
		a, _ := open(t, disk, "history")
		check(t, errors.Join(a.Shelf(1).Put(index+1, deposit(index+1), []int64{7}), a.Shelf(1).Sync(index+1), a.Close()))
		for room, opened := int64(0), false; !opened; room++ {
			var left atomic.Int64
			left.Store(room)
			a, err := Open(errorfs.Wrap(disk.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if (op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpRename) && left.Add(-1) < 0 {
					return syscall.ENOSPC
				}
				return nil
			})), "history", func(error) {})
			if opened = err == nil; opened {
				_ = a.Close() // the disk may fill meanwhile
			} else if !strings.Contains(err.Error(), "make room") {
				t.Fatalf("with room for %d writes: %v", room, err)
			}
		}
	}
}
