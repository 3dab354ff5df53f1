package locker

import (
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"prearm/api/topology"
	"prearm/internal/cluster/mesh/meshtest"
	"prearm/internal/cluster/raftstore"
	"prearm/protocol/wire"
)

// A rig is five nodes' lockers. The histories that need a whole group are in package multiraft.
type rig struct {
	*meshtest.Cluster
	t       *testing.T
	configs map[topology.NodeID]*Config
	lockers map[topology.NodeID]*Locker
}

func inRig(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{meshtest.NewCluster(t, 5), t, map[topology.NodeID]*Config{}, map[topology.NodeID]*Locker{}}
		for _, n := range r.Nodes {
			r.configs[n.ID] = &Config{
				Mesh: r.Mesh(n.ID), Topology: func() topology.Topology { return topology.Topology{Nodes: r.Nodes} },
				Disk: raftstore.Folder{FS: vfs.NewMem(), Dir: "raft"}, Memory: vfs.NewMem(), Path: "notes", Boot: []byte("first"),
				Log: slog.New(slog.DiscardHandler), Fatal: func(err error) { t.Error(err) },
			}
			r.open(n.ID)
		}
		test(r)
		for _, l := range r.lockers {
			l.Close()
		}
	})
}

func (r *rig) open(id topology.NodeID) {
	l, err := Open(*r.configs[id])
	if err != nil {
		r.t.Fatal(err)
	}
	r.lockers[id] = l
	time.Sleep(3 * tick)
}

func (r *rig) keep(note string) {
	if err := r.lockers[1].Keep(7, []byte(note)); err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) comesBackWith(want string) {
	r.t.Helper()
	r.lockers[1].Close()
	if r.open(1); string(r.lockers[1].Note(7)) != want {
		r.t.Errorf("its note is %q, and not %q", r.lockers[1].Note(7), want)
	}
}

func TestAFileFromAnotherBootIsNotRead(t *testing.T) {
	inRig(t, func(r *rig) {
		r.keep("first")
		r.comesBackWith("first")
		r.configs[1].Boot = []byte("second")
		r.comesBackWith("")
	})
}

// A node that starts drops each group in which it has no seat, before it has heard any peer's clock.
func TestDestroyingOneNoteAtAStartSparesTheOthers(t *testing.T) {
	inRig(t, func(r *rig) {
		r.keep("kept")
		r.lockers[1].Close()
		l, err := Open(*r.configs[1])
		if err != nil || l.Keep(8, nil) != nil {
			t.Fatal("it did not start", err)
		}
		r.lockers[1] = l
		r.comesBackWith("kept")
	})
}

func TestPeersThatHaveRebootedVouchByTheirWallClocks(t *testing.T) {
	for lost, want := range map[time.Duration]string{0: "kept", 2 * time.Second: ""} {
		inRig(t, func(r *rig) {
			r.keep("kept")
			r.lockers[1].Close()
			r.Kill(1)
			for _, id := range []topology.NodeID{2, 3, 4, 5} {
				r.Kill(id)
				r.Start(id)
			}
			time.Sleep(time.Minute)
			r.Clock(1).Lose(lost)
			r.configs[1].Mesh = r.Start(1)
			r.comesBackWith(want)
		})
	}
}

func TestTheLongestRecordsFitTheirSlots(t *testing.T) {
	const framing, century = 2 + 8, 100 * 365 * 24 * time.Hour
	readings := wire.List(nil, slices.Repeat([]reading{{math.MaxUint16, 1, century, century}}, maxReadings), appendReading)
	note := appendItem(nil, item{key{math.MaxUint16, math.MaxUint16}, math.MaxUint64, make([]byte, MaxNote)})
	if max(len(readings), len(note))+framing > slotSize {
		t.Errorf("they take %d and %d bytes", len(readings), len(note))
	}
}

func TestAFileThatFailsLeavesNoOlderNote(t *testing.T) {
	inRig(t, func(r *rig) {
		full := false
		r.configs[1].Memory = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full && op.Kind == errorfs.OpFileWriteAt {
				return syscall.ENOSPC
			}
			return nil
		}))
		r.comesBackWith("")
		r.keep("older")
		full = true
		r.keep("newer")
		full = false
		r.comesBackWith("")
	})
}

func TestStartsThatFailOnAFullDiskLoseNoNote(t *testing.T) {
	inRig(t, func(r *rig) {
		r.keep("kept")
		r.lockers[1].Close()
		full := *r.configs[1]
		full.Disk.FS = errorfs.Wrap(full.Disk.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate {
				return syscall.ENOSPC
			}
			return nil
		}))
		for range 3 {
			if _, err := Open(full); err == nil {
				r.t.Fatal("it started")
			}
		}
		r.comesBackWith("kept")
	})
}

func TestNotesArePassedOnByAPeerThatStopsToo(t *testing.T) {
	inRig(t, func(r *rig) {
		r.keep("kept")
		for _, id := range []topology.NodeID{1, 2} {
			r.lockers[id].Leave()
			r.lockers[id].Close()
			r.configs[id].Memory = vfs.NewMem()
		}
		r.comesBackWith("kept")
	})
}

// If one peer held both, its crash would leave a group only two trusted replicas.
func TestNodesThatStopTogetherLeaveTheirNotesWithDifferentPeers(t *testing.T) {
	for _, gap := range []time.Duration{0, tick, time.Second} {
		inRig(t, func(r *rig) {
			var stops sync.WaitGroup
			for _, id := range []topology.NodeID{2, 1} {
				if err := r.lockers[id].Keep(7, []byte("kept")); err != nil {
					t.Fatal(err)
				}
			}
			for _, id := range []topology.NodeID{2, 1} {
				stops.Go(r.lockers[id].Leave)
				time.Sleep(gap)
			}
			stops.Wait()
			var held []int
			for _, id := range []topology.NodeID{3, 4, 5} {
				held = append(held, len(r.lockers[id].pick(all)))
			}
			if slices.Sort(held); !slices.Equal(held, []int{0, 1, 1}) {
				t.Errorf("with %v between the stops, the others hold %v notes", gap, held)
			}
		})
	}
}

func TestNotesShareAPeerIfNoOtherIsLeft(t *testing.T) {
	inRig(t, func(r *rig) {
		for _, id := range []topology.NodeID{1, 2, 3, 4} {
			if err := r.lockers[id].Keep(7, []byte("kept")); err != nil {
				t.Fatal(err)
			}
			r.lockers[id].Leave()
		}
		if held := r.lockers[5].pick(all); len(held) != 4 {
			t.Errorf("the last node holds %v", held)
		}
	})
}

func TestNonsenseFromAPeerIsRefused(t *testing.T) {
	inRig(t, func(r *rig) {
		r.keep("kept")
		for range 1000 {
			junk := make([]byte, rand.N(400))
			for i := range junk {
				junk[i] = byte(rand.N(4))
			}
			_, _ = r.Mesh(2).Call(context.Background(), 1, methodHand, junk) // some of it is well formed
		}
		r.comesBackWith("kept")
	})
}

func BenchmarkKeep(b *testing.B) {
	dir, err := MachineFolder()
	if err != nil {
		b.Skip(err)
	}
	l := &Locker{cfg: Config{Memory: vfs.Default, Path: dir + "/benchmark"}, items: map[key]item{}, written: map[topology.GroupID]bool{}}
	if err := l.recall(); err != nil {
		b.Fatal(err)
	}
	for note := make([]byte, 80); b.Loop(); {
		_ = l.Keep(7, note)
	}
	_ = l.Keep(7, nil)
	l.closeMemory()
}
