package raftstore

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"prearm/protocol/wire"
)

const longState = "a state that is a good deal longer than the head of its file"

func TestAPowerCutLeavesTheOldSnapshotOrTheNewAndNoDraft(t *testing.T) {
	disk, dice := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	var cuts []*vfs.MemFS
	n := mustOpen(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		for i := 0; i < 5 && strings.Contains(op.Path, snapshotFile); i++ {
			cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 25 * i, RNG: dice}))
		}
		return nil
	})))
	states := map[Position]string{{1, 1}: "old", {1, 2}: longState}
	check(t, n.busy.SaveState(Position{1, 1}, []byte("old")))
	cuts = nil
	d, err := n.busy.NewDraft()
	check(t, err)
	for piece := range slices.Chunk([]byte(longState), 20) {
		_, err := d.Write(piece)
		check(t, err)
	}
	check(t, n.busy.SaveSnapshot(Position{1, 2}, d))
	after := disk.CrashClone(vfs.CrashCloneCfg{})
	check(t, n.Close())
	for _, left := range append(cuts, after) {
		n := mustOpen(t, left)
		at, state, err := n.busy.ReadSnapshot()
		if err != nil || len(state) == 0 || string(state) != states[at] || left == after && at.Index != 2 {
			t.Errorf("at %v it has %q, with error %v", at, state, err)
		}
		if names, _ := left.List(n.busy.folder.Dir); strings.Contains(strings.Join(names, " "), draftPrefix) {
			t.Errorf("the folder has %v", names)
		}
		check(t, n.Close())
	}
}

func TestADamagedSnapshotIsNeverReadToItsEnd(t *testing.T) {
	n := mustOpen(t, vfs.NewMem())
	defer n.Close()
	check(t, n.busy.SaveState(Position{1, 1}, []byte(longState)))
	f := n.busy.folder
	sound, err := f.readRaw(snapshotFile)
	check(t, err)
	for i := range sound {
		flipped := slices.Clone(sound)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, sound[:i]} {
			file, _ := f.FS.Create(f.path(snapshotFile), vfs.WriteCategoryUnspecified)
			_, err := file.WriteAt(damaged, 0)
			check(t, errors.Join(err, file.Close()))
			var state []byte
			snapshot, err := n.busy.OpenSnapshot()
			if err == nil {
				state, err = io.ReadAll(snapshot)
				snapshot.Close()
			}
			if !errors.Is(err, errCorrupt) || len(state) == len(longState) {
				t.Fatalf("with damage at byte %d it gave %q, and error %v", i, state, err)
			}
		}
	}
}

func TestASnapshotWithAShortHeadIsReadThoughANewerReplacesIt(t *testing.T) {
	for _, want := range []string{"", "short", longState} {
		n := mustOpen(t, vfs.NewMem())
		check(t, n.busy.folder.replace(snapshotFile, wire.Bytes(Position{1, 1}.Append(nil), want)))
		snapshot, err := n.busy.OpenSnapshot()
		check(t, errors.Join(err, n.busy.SaveState(Position{1, 2}, []byte("newer"))))
		if got, err := io.ReadAll(snapshot); err != nil || snapshot.At.Index != 1 || !bytes.Equal(got, []byte(want)) {
			t.Errorf("got %q and error %v, want %q", got, err, want)
		}
		snapshot.Close()
		check(t, n.Close())
	}
}
