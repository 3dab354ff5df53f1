package multiraft

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"prearm/api/topology"
)

// The files of a replica's folder.
const (
	snapshotFile = "snapshot"
	originFile   = "origin"
)

// onSync has a node's disk run f at each sync of a file with part in its path.
func (c *cluster) onSync(id NodeID, part string, f func() error) {
	c.node(id).fault.Store(new(func(op errorfs.Op) error {
		if strings.Contains(op.Path, part) && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			return f()
		}
		return nil
	}))
}

func (c *cluster) stops(id NodeID, within time.Duration, words ...string) {
	c.t.Helper()
	select {
	case err := <-c.node(id).fatal:
		says(c.t, err, words...)
	case <-time.After(within):
		c.t.Fatalf("node %d did not stop:%s", id, c)
	}
}

func says(t *testing.T, err error, words ...string) {
	t.Helper()
	for _, w := range words {
		if err == nil || !strings.Contains(err.Error(), w) {
			t.Errorf("%q is missing from: %v", w, err)
		}
	}
}

// corrupt flips a bit in the given text, in the first of a seat's files to hold it.
func (c *cluster) corrupt(id NodeID, suffix, text string) {
	c.t.Helper()
	f := Storage{c.disks[id], "raft"}.folder(group)
	if suffix == ".wal" {
		f = Storage{c.disks[id], "raft"}.logFolder()
	}
	names, err := f.FS.List(f.Dir)
	c.must(err)
	for _, name := range names {
		file, err := f.FS.OpenReadWrite(f.FS.PathJoin(f.Dir, name), vfs.WriteCategoryUnspecified)
		c.must(err)
		defer file.Close()
		b, err := io.ReadAll(file)
		c.must(err)
		if at := bytes.Index(b, []byte(text)); at >= 0 && strings.HasSuffix(name, suffix) {
			_, err := file.WriteAt([]byte{b[at] ^ 1}, int64(at))
			c.must(errors.Join(err, file.Sync()))
			return
		}
	}
	c.t.Fatalf("no file holds %q", text)
}

func TestAFullDiskStopsTheNode(t *testing.T) {
	for file, folder := range map[string]string{".wal": "raft/log", snapshotFile: "raft/group-1"} {
		t.Run(file, func(t *testing.T) {
			inCluster(t, tiny, func(c *cluster) {
				leader, f := c.settle()
				c.onSync(leader, file, func() error { return syscall.ENOSPC })
				c.mustSave(f[0], 60)
				c.net.split(leader) // so that it must learn of a new term
				c.mustSave(f[0], 1)
				c.net.heal()
				c.stops(leader, 5*time.Second, folder, "no space left", "make room")
				c.kill(leader)
				c.recover()
			})
		})
	}
}

func TestNoVoteIsGivenThatIsNotSynced(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		c.onSync(f[0], ".wal", func() error { return syscall.ENOSPC })
		rep := c.node(leader).Replica(group)
		if v, err := rep.askForVote(c.t.Context(), int(f[0]-1), voteRequest{term: rep.term() + 1, last: rep.store.Last()}); err == nil && v.granted {
			t.Error("it voted")
		}
		c.stops(f[0], time.Second, "raft/log", "no space left", "make room")
		c.kill(f[0])
		c.recover()
	})
}

func TestNothingIsSavedOnTwoDisks(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		for _, id := range f[:3] {
			c.onSync(id, ".wal", func() error { return syscall.EIO })
		}
		if c.save(leader, 10*time.Second) {
			t.Error("a report was saved while three disks failed")
		}
		for _, id := range f[:3] {
			c.stops(id, time.Second, "writing the log")
		}
	})
}

func TestAStalledLeaderStepsAsideAndThenStops(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		release := make(chan struct{})
		defer close(release)
		c.onSync(leader, ".wal", func() error { <-release; return nil })
		if !c.save(f[0], probeInterval) {
			t.Errorf("a commit waited for it:%s", c)
		}
		c.await("another to lead", (slowWriteTicks+4)*probeInterval, func() bool { return among(c.status(f[0]).Leader, f...) })
		c.stops(leader, stuckWriteTicks*probeInterval, "has not answered")
	})
}

func TestACorruptEntryFoundAtStartIsAnOldDisk(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.mustSave(1, 9)
		c.settle()
		c.kill(everyone...)
		c.corrupt(1, ".wal", "report 4")
		c.corrupt(2, ".wal", "report 9")
		c.recover()
	})
}

func TestALostLogIsAnOldDisk(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.mustSave(1, 9)
		c.kill(everyone...)
		f := Storage{c.disks[2], "raft"}.logFolder()
		names, _ := f.FS.List(f.Dir)
		c.must(f.FS.Remove(f.FS.PathJoin(f.Dir, slices.Min(names)))) // the only segment in use
		c.recover()
	})
}

func TestACorruptEntryIsNeverSent(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.mustSave(1, 9)
		c.kill(everyone...) // which empties the caches
		c.recover()
		leader, f := c.settle()
		c.corrupt(leader, ".wal", "report 4")
		c.wipe(f[0])
		c.start(f[0])
		c.stops(leader, 5*time.Second, "reading entry", "empty data folder")
		c.kill(leader)
		c.recover()
	})
}

func TestADamagedFolderIsRefusedWithTheRemedy(t *testing.T) {
	damage := map[string]func(*cluster){
		snapshotFile: func(c *cluster) { c.corrupt(1, snapshotFile, "") },
		originFile:   func(c *cluster) { c.corrupt(1, originFile, "") },
		"history":    func(c *cluster) { c.must(c.disks[1].RemoveAll("history")) },
	}
	for name, strike := range damage {
		t.Run(name, func(t *testing.T) {
			inCluster(t, tiny, func(c *cluster) {
				c.mustSave(1, 60)
				c.kill(1)
				strike(c)
				says(t, c.launch(1, func() topology.Topology { return *c.layout.Load() }), name, "empty data folder")
				c.wipe(1)
				c.recover()
			})
		})
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A snapshot syncs the history, its file and its folder. A disk that answers
// each of them within the limit for one write has not stopped answering.
func TestASlowSnapshotStopsNoNode(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		leader, f := c.settle()
		const delay = (stuckWriteTicks - 10) * probeInterval
		var slowSyncs atomic.Int32
		c.onSync(f[0], "", func() error {
			if bytes.Contains(debug.Stack(), []byte("durable.Replace")) && slowSyncs.Add(1) <= 2 {
				time.Sleep(delay)
			}
			return nil
		})
		c.mustSave(leader, 60)
		select {
		case err := <-c.node(f[0]).fatal:
			t.Fatal(err)
		case <-time.After(3 * delay):
		}
		if slowSyncs.Load() < 2 {
			t.Error("no snapshot was saved")
		}
	})
}

// The next file of the log is made in the background, so no commit waits for the sync of its folder.
func TestASlowChangeOfSegmentsStopsNoNode(t *testing.T) {
	smallSegments := roomy
	smallSegments.segment = tiny.segment
	inCluster(t, smallSegments, func(c *cluster) {
		leader, _ := c.settle()
		const delay = (stuckWriteTicks - 10) * probeInterval
		var slowSyncs atomic.Int64
		for _, id := range everyone {
			c.node(id).fault.Store(new(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSync && op.Path == "raft/log" {
					slowSyncs.Add(1)
					time.Sleep(delay)
				}
				return nil
			}))
		}
		for range 200 {
			if !c.save(leader, probeInterval/10) {
				t.Fatalf("a commit waited:%s", c)
			}
		}
		time.Sleep(5 * delay) // the harness fails the test if a node stops
		if got := slowSyncs.Load(); got < int64(len(everyone)) {
			t.Errorf("only %d files were made", got)
		}
	})
}

func TestASnapshotThatNeverEndsStopsTheNode(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		leader, f := c.settle()
		release := make(chan struct{})
		defer close(release)
		c.onSync(f[0], snapshotFile, func() error { <-release; return nil })
		c.mustSave(leader, 60)
		c.stops(f[0], time.Minute+5*time.Second, "saving a snapshot", "has not answered")
	})
}

// After a power cut, one read fails on each node as it checks its log: the volumes' network is still
// coming up, say. No byte on any disk is wrong. A node may stop, and is then started again.
func TestAReadThatFailsAtStartDeletesNoSavedEntry(t *testing.T) {
	for _, flaky := range [][]NodeID{{1, 2}, {1, 2, 3}} {
		t.Run(fmt.Sprint(len(flaky), " nodes"), func(t *testing.T) {
			inCluster(t, roomy, func(c *cluster) {
				c.misled.Store(true) // so that the first failure is the loss itself
				c.settle()
				c.kill(4, 5)
				c.mustSave(1, 9)
				c.kill(everyone...)
				seats := c.layout.Load().Seats(group)
				c.seat(topology.Seats{}) // so that no seat is opened yet
				c.start(flaky...)
				c.seat(seats)
				for _, id := range flaky {
					var reads atomic.Int32
					c.node(id).fault.Store(new(func(op errorfs.Op) error {
						if op.Kind == errorfs.OpFileRead && strings.HasSuffix(op.Path, ".wal") && reads.Add(1) == 1 {
							return syscall.EIO
						}
						return nil
					}))
					if _, err := c.open(c.node(id)); err != nil {
						c.kill(id)
					}
					if reads.Load() == 0 {
						t.Error("no read failed")
					}
				}
				c.start(everyone...)
				c.settle()
				for _, id := range everyone {
					c.holds(id, c.promised())
				}
			})
		})
	}
}

// A follower's archive loses reports that nobody asks it for. It must not go on counting as one of the three copies.
func TestAnArchiveThatHasLostItsReportsStopsItsNode(t *testing.T) {
	for name, damage := range map[string]func(disk vfs.FS, file string) error{
		"a file is gone": vfs.FS.Remove,
		"a byte has rotted": func(disk vfs.FS, file string) error {
			f, err := disk.OpenReadWrite(file, vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			_, err = f.WriteAt([]byte{0xff}, 100)
			return errors.Join(err, f.Sync(), f.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, tiny, func(c *cluster) {
				leader, followers := c.settle()
				for i := range 30 {
					if !c.saveEntry(leader, fmt.Sprintf("%2000d", i), 10*time.Second) {
						t.Fatal("could not save")
					}
					time.Sleep(200 * time.Millisecond)
				}
				id := followers[0]
				c.kill(id)
				c.recover()         // the start has Pebble flush
				c.kill(everyone...) // so that the wait costs little
				names, err := c.disks[id].List("history")
				c.must(err)
				file := names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".blob") })]
				c.must(damage(c.disks[id], "history/"+file))
				if err = c.launch(id, func() topology.Topology { return *c.layout.Load() }); err == nil {
					select {
					case err = <-c.node(id).fatal:
					case <-time.After(firstScrubDelay + time.Minute):
						t.Fatalf("node %d still runs", id)
					}
				}
				if !strings.Contains(err.Error(), "empty data folder") {
					t.Errorf("it stopped with no remedy: %v", err)
				}
			})
		})
	}
}
