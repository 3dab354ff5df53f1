package multiraft

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api/topology"
	"prearm/internal/sys/durable"
	"prearm/internal/sys/vfsdisk"
)

const firstSegment = "raft/log/000000000001.wal"

// keepAll is the end of a process alone, which loses nothing that it wrote.
func keepAll() vfs.CrashCloneCfg {
	return vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}
}

// spoil changes the disk of a node that is down, for good.
func (c *cluster) spoil(id NodeID, change func(vfs.FS) error) {
	c.t.Helper()
	c.must(change(c.disks[id]))
	for _, dir := range []string{"raft", "raft/log"} {
		_ = durable.SyncDir(vfsdisk.Of(c.disks[id]), dir) // it may be gone
	}
}

func rewriteLog(edit func(b []byte, lastReport int) []byte) func(vfs.FS) error {
	return func(disk vfs.FS) error {
		old, err := disk.Open(firstSegment)
		if err != nil {
			return err
		}
		b, err := io.ReadAll(old)
		file, created := disk.Create(firstSegment, vfs.WriteCategoryUnspecified)
		if err := errors.Join(err, created, old.Close()); err != nil {
			return err
		}
		_, err = file.Write(edit(b, bytes.LastIndex(b, []byte("report"))))
		return errors.Join(err, file.Sync(), file.Close())
	}
}

// Nodes 1, 2 and 3 alone save some reports. The first two are declared stopped, and the third's log has lost some.
func TestADamagedLogCountsAsALostDiskUntilItIsRefilled(t *testing.T) {
	for name, damage := range map[string]func(vfs.FS) error{
		"a bit flips":        rewriteLog(func(b []byte, at int) []byte { b[at] ^= 1; return b }),
		"it is cut short":    rewriteLog(func(b []byte, at int) []byte { return b[:at] }),
		"it is zeroed":       rewriteLog(func(b []byte, _ int) []byte { clear(b); return b }),
		"a file is gone":     func(disk vfs.FS) error { return disk.Remove(firstSegment) },
		"its folder is gone": func(disk vfs.FS) error { return disk.RemoveAll("raft/log") },
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, roomy, func(c *cluster) {
				startWithoutTwo := func() {
					c.kill(everyone...)
					c.start(3, 4, 5)
					c.decide(Decision{Stopped: []NodeID{1, 2}})
				}
				c.settle()
				c.kill(4, 5)
				c.mustSave(1, 3)
				c.crash(c.node(3), keepAll())
				c.kill(everyone...)
				c.spoil(3, damage)
				for range 2 {
					if startWithoutTwo(); c.save(3, 3*time.Second) {
						t.Fatal("a log that lacks saved reports was elected")
					}
					c.waitsFor(4, "3 of the five disks", 3)
				}
				c.recover()
				startWithoutTwo()
				c.mustSave(3, 1)
				c.recover()
			})
		})
	}
}

// refillInPart empties a node's disk, and has it take from the leader only the entries up to an index.
func (c *cluster) refillInPart(id, leader NodeID, through uint64) {
	c.t.Helper()
	c.net.hold(func(m message) bool { return m.method == methodAppend && m.to == id })
	c.wipe(id)
	c.start(id)
	c.await("the census", 3*time.Second, func() bool { return c.status(id).Phase == Follower })
	c.sendLog(c.node(leader).Replica(group), c.node(id).Replica(group), through)
}

func (c *cluster) sendLog(from, to *Replica, through uint64) {
	c.t.Helper()
	after := to.store.Last()
	entries, err := raftLog{from.store}.Entries(after.Index+1, through+1, maxAppend)
	to.follow(from.seat, appendRequest{term: from.term(), after: after, commit: through, entries: entries})
	c.must(errors.Join(err, to.store.Log.Unsynced().Wait(c.t.Context())))
	time.Sleep(probeInterval)
}

func TestADiskThatIsHalfRefilledCountsAsLost(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.mustSave(1, 6)
		leader, f := c.settle()
		c.refillInPart(f[0], leader, 4)
		c.kill(everyone...)
		c.wipe(leader, f[1])
		c.net.heal()
		c.start(everyone...)
		time.Sleep(3 * time.Second)
		c.waitsFor(f[2], "3 of the five disks", leader, f[0], f[1])
	})
}

func TestACopyOfADamagedDiskCountsAsLost(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.mustSave(1, 3)
		c.beginMove()
		c.kill(everyone...)
		c.corrupt(5, ".wal", "report 3")
		c.stage(topology.Pass)
		c.wipe(1, 2)
		c.start(everyone...)
		time.Sleep(5 * time.Second)
		c.waitsFor(3, "3 of the five disks", 1, 2, 6)
	})
}

// The seat is sent the entry, which it can apply, ahead of the hold.
func TestAHeldSeatThatLosesItsDiskStaysHeld(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		halt, finish := c.haltSlowly(leader, f[:3]...)
		rep := c.node(leader).Replica(group)
		c.must(rep.holdMajority(rep.leadership.Load(), halt.Index))
		close(finish)
		c.refillInPart(f[0], leader, halt.Index)
		if among(f[0], c.poisoned()...) {
			t.Error("it has applied the entry")
		}
		c.net.heal()
		c.must(c.skip(halt.Index))
		c.recover()
	})
}

// A follower may not read its log or its snapshot for months.
func TestALogOrSnapshotThatRotsStopsItsNode(t *testing.T) {
	for file, text := range map[string]string{".wal": "report 20", snapshotFile: ""} {
		t.Run(file, func(t *testing.T) {
			inCluster(t, map[string]limits{".wal": roomy, snapshotFile: tiny}[file], func(c *cluster) {
				c.mustSave(1, 30)
				c.settle()
				c.kill(except(1)...) // so that the wait costs little
				time.Sleep(time.Minute)
				c.corrupt(1, file, text)
				c.stops(1, firstScrubDelay, "empty data folder")
			})
		})
	}
}

// The seat has not restarted, so no barrier tells it that more is to come.
func TestASeatThatIsSentAnEntryAheadOfItsSkipTakesItBack(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		late, others := c.node(f[0]).Replica(group), except(f[0])
		c.net.split(f[0])
		c.plant(panics, others...)
		_ = c.poison(leader)
		halt := c.awaitHalt(others...)
		c.must(c.skip(halt.Index))
		c.mustSave(leader, 1)
		c.sendLog(c.node(c.status(leader).Leader).Replica(group), late, halt.Index)
		if !among(f[0], c.poisoned()...) {
			t.Fatal("it has not applied the entry")
		}
		c.recover()
		if ids := c.poisoned(); len(ids) > 0 {
			t.Errorf("nodes %v hold the poison", ids)
		}
	})
}
