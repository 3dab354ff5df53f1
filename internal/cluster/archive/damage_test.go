package archive

import (
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes damage in its manifest or its log for a torn write, and goes on
// without what follows. That may shorten a shelf, which the replica notices. It
// must never leave a hole in one.
func TestDamageNeverLeavesAHole(t *testing.T) {
	const lives = 3
	whole := vfs.NewCrashableMem()
	for life := range uint64(lives) {
		a, _ := open(t, whole, "history") // which flushes the last life's log
		check(t, errors.Join(a.Shelf(1).Put(life+1, deposit(life+1), []int64{0}), a.Shelf(1).Sync(life+1), a.Close()))
	}
	names, err := whole.List("history")
	check(t, err)
	for _, name := range names {
		if !strings.HasPrefix(name, "MANIFEST") && !strings.HasSuffix(name, ".log") {
			continue
		}
		for at := int64(0); ; at += 5 {
			disk := whole.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
			if !flip(t, disk, "history/"+name, at) {
				break
			}
			a, err := Open(disk, "history", func(error) {})
			if err != nil {
				continue
			}
			synced, err := a.Shelf(1).Synced()
			check(t, err)
			if held := scan(t, a.Shelf(1), 0, 0, math.MaxUint64); uint64(len(held)) < synced {
				t.Errorf("with byte %d of %s spoilt, a shelf that is whole through %d holds only %v", at, name, synced, held)
			}
			check(t, a.Close())
		}
	}
}

// flip spoils one byte, and reports false if the file is too short to have it.
func flip(t *testing.T, disk vfs.FS, path string, at int64) bool {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	check(t, err)
	defer file.Close()
	b := make([]byte, 1)
	if _, err := file.ReadAt(b, at); errors.Is(err, io.EOF) {
		return false
	}
	_, err = file.WriteAt([]byte{b[0] ^ 1}, at)
	check(t, err)
	return true
}
