package archive

import (
	"crypto/rand"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api/topology"
)

func TestPruningRemovesOnlyWhatHasWhollyExpired(t *testing.T) {
	disk := vfs.NewMem()
	a, _ := open(t, disk, "history")
	minutes := [][]int64{1: {1}, {1, 9}, {2, 5}, {9}, {1}, {1}}
	put := func() {
		for index := uint64(1); index < uint64(len(minutes)); index++ {
			check(t, a.Shelf(1).Put(index, deposit(index), minutes[index]))
		}
	}
	put()
	check(t, a.Shelf(1).Sync(6))
	check(t, a.Shelf(2).Put(1, deposit(1), minutes[1]))
	_, err := a.Shelf(1).Prune(t.Context(), [][2]int64{{0, 2}, {5, 5}}, 5)
	check(t, err)

	put() // as a replay of the log does
	check(t, a.Close())
	a, _ = open(t, disk, "history")
	if got := scan(t, a.Shelf(1), 0, 9, math.MaxUint64); !slices.Equal(got, []uint64{2, 4, 6}) || len(scan(t, a.Shelf(2), 0, 9, 9)) != 1 {
		t.Errorf("deposits %v are left", got)
	}
}

func TestPruningGivesTheSpaceBack(t *testing.T) {
	dir := t.TempDir()
	size := func() (bytes int64) {
		check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			// The write-ahead logs are of a fixed size, and are reused.
			if info, gone := entry.Info(); gone == nil && filepath.Ext(path) != ".log" {
				bytes += info.Size()
			}
			return err
		}))
		return bytes
	}
	// Two shards' deposits share files, as on a node.
	const deposits, depositSize = 400, 128 << 10
	a, _ := open(t, vfs.Default, dir)
	data := make([]byte, depositSize)
	for index := uint64(1); index <= deposits; index++ {
		for group := range topology.GroupID(2) {
			_, _ = rand.Read(data)
			check(t, a.Shelf(group).Put(index, data, []int64{int64(index)}))
		}
	}
	for group := range topology.GroupID(2) {
		check(t, a.Shelf(group).Sync(deposits))
		_, err := a.Shelf(group).Prune(t.Context(), [][2]int64{{0, deposits * 9 / 10}}, deposits)
		check(t, err)
	}
	check(t, a.Close())
	if got, whole := size(), int64(2*deposits*depositSize); got > whole/4 {
		t.Errorf("with a tenth of %d MB left, the archive takes %d MB", whole>>20, got>>20)
	} else {
		t.Logf("%d MB of %d", got>>20, whole>>20)
	}
}
