package raftstore

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/hashicorp/raft"
)

// A snapshot beyond the end of the log on disk would be taken for a leader's,
// and the log thrown away from under the entries that are still to be written.
func TestASnapshotWaitsForTheLog(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := mustOpen(t, disk)
	check(t, s.Log.StoreLog(&raft.Log{Index: 1, Term: 1}))
	s.Log.RunAhead([]*raft.Log{{Index: 2, Term: 1}, {Index: 3, Term: 1}})
	check(t, s.SaveSnapshot(Position{1, 2}, []byte("state")))
	if !s.Log.has(1) || !s.Log.has(3) {
		t.Errorf("the log on disk runs from %d to %d", s.Log.first, s.Log.end.Index)
	}
	check(t, s.Close())
}

// The power fails before each write in turn, while segments fill and are cut.
func TestTheLogSurvivesAPowerCutAtEveryWrite(t *testing.T) {
	entry := func(index uint64) *raft.Log {
		return &raft.Log{Index: index, Term: 1, Data: fmt.Appendf(nil, "%300d", index)}
	}
	for stopAt := int64(1); ; stopAt++ {
		disk := vfs.NewCrashableMem()
		var writes atomic.Int64
		var acked, owed atomic.Uint64
		var left atomic.Pointer[vfs.MemFS]
		fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && writes.Add(1) == stopAt {
				owed.Store(acked.Load())
				left.Store(disk.CrashClone(vfs.CrashCloneCfg{}))
			}
			return nil
		}))
		s := mustOpen(t, fs)
		for index := uint64(1); index <= 12; index++ {
			check(t, s.Log.StoreLog(entry(index)))
			acked.Store(index)
			if index == 7 {
				check(t, s.SaveSnapshot(Position{1, 5}, []byte("state")))
				check(t, s.Log.DeleteRange(1, 4))
			}
		}
		check(t, s.Close())
		if left.Load() == nil {
			return
		}

		s = mustOpen(t, left.Load())
		last := s.Last().Index
		if last < owed.Load() || s.Dropped > 0 {
			t.Fatalf("after write %d the log ends at %d, but %d was synced", stopAt, last, owed.Load())
		}
		check(t, s.Log.StoreLog(entry(last+1)))
		check(t, s.Close())
		next := s.snapshot.Index + 1
		s = mustOpen(t, left.Load())
		entries, err := s.Entries()
		check(t, errors.Join(err, s.Close()))
		for _, e := range entries {
			if e.Index != next || !bytes.Equal(e.Data, entry(e.Index).Data) {
				t.Errorf("after write %d, entry %d is wrong", stopAt, next)
			}
			next++
		}
		if next != last+2 {
			t.Fatalf("after write %d the log ends at %d, not %d", stopAt, next-1, last+1)
		}
	}
}

func mustOpen(t *testing.T, fs vfs.FS) *Store {
	t.Helper()
	s, err := Open(Folder{fs, "group"}, nil, Unguarded{}, 1<<10)
	check(t, err)
	return s
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
