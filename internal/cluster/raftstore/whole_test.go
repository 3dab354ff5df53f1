package raftstore

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// wholeWith reports whether a disk's busy group is whole once a file has other contents, or is gone for nil.
func wholeWith(t *testing.T, disk *vfs.MemFS, path string, contents []byte) bool {
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	check(t, disk.Remove(path))
	if contents != nil {
		file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
		check(t, err)
		_, err = file.Write(slices.Clone(contents))
		check(t, errors.Join(err, file.Close()))
	}
	check(t, mustOpen(t, disk).Close()) // the answer must outlast a restart
	n := mustOpen(t, disk)
	check(t, n.Close())
	return n.busy.Whole()
}

// The power has failed, so nothing says how much of the file was synced.
func TestATornWriteIsToldFromDamage(t *testing.T) {
	const path = "log/000000000001.wal"
	disk := vfs.NewCrashableMem()
	n := mustOpen(t, disk)
	n.save(n.busy, entry(1, 1))
	acknowledged := n.current.size
	check(t, n.busy.SetWhole(true))
	n.save(n.busy, entry(2, 1), entry(3, 1), entry(4, 1), entry(5, 1))
	b, err := Folder{disk, ""}.readRaw(path)
	check(t, errors.Join(err, n.Close()))
	for at := range b {
		flipped := slices.Clone(b)
		if flipped[at] ^= 1 << (at % 8); wholeWith(t, disk, path, flipped) {
			t.Errorf("it is whole with a bit of byte %d flipped", at)
		}
		if at >= acknowledged && !wholeWith(t, disk, path, b[:at]) {
			t.Errorf("a write that ends at byte %d counts as damage", at)
		}
	}
	for from := acknowledged; from < len(b); from += sector - from%sector {
		holed := slices.Clone(b)
		if clear(holed[from:min(from+sector-from%sector, len(b))]); !wholeWith(t, disk, path, holed) {
			t.Errorf("a write that lacks the sector at byte %d counts as damage", from)
		}
	}
}

func TestAStoreThatLacksAFileIsNotWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		check(t, Fill(1, Folder{disk, "group-1"}, Folder{disk, "log"}, nil, (*Store).Seed))
		n := mustOpen(t, disk)
		n.churn(func(uint64) {})
		check(t, n.Close())
		if !wholeWith(t, disk, "log/"+tipFile, nil) {
			t.Error("it is not whole with all of its records")
		}
		paths := []string{"log/" + manifestFile, "log/" + n.current.name(), "group-1/" + originFile, "group-1/" + snapshotFile}
		for _, s := range n.sealed {
			paths = append(paths, "log/"+s.name())
			if wholeWith(t, disk, "log/"+s.name(), []byte{}) {
				t.Errorf("it is whole with %s emptied", s.name())
			}
		}
		for _, path := range paths {
			if wholeWith(t, disk, path, nil) {
				t.Errorf("it is whole without %s", path)
			}
		}
	})
}

func TestAStoreThatWasFoundEmptyIsWholeOnceItIsFounded(t *testing.T) {
	disk := vfs.NewCrashableMem()
	check(t, errors.Join(mustOpen(t, disk).Close(), Fill(1, Folder{disk, "group-1"}, Folder{disk, "log"}, nil, (*Store).Seed)))
	n := mustOpen(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	if check(t, n.Close()); !n.busy.Whole() || n.idle.Whole() {
		t.Errorf("the founded store is whole: %v; the empty one: %v", n.busy.Whole(), n.idle.Whole())
	}
}
