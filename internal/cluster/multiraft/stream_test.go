package multiraft

import (
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A streamer is a chain that gives its snapshot a byte at a time.
type streamer struct{ chain }

func (m *streamer) Stream(take func([]byte)) {
	for piece := range slices.Chunk(append(m.Uncompressed(), 0), 1) {
		take(piece)
		clear(piece)
	}
}

func (m *streamer) RestoreFrom(snapshot io.Reader, _ int) error {
	whole, err := io.ReadAll(snapshot)
	if err != nil {
		return err
	}
	return m.Restore(whole)
}

// inStreamingCluster has a node's disk run f at each write to a snapshot, from the time that it leads.
func inStreamingCluster(t *testing.T, f func() error, test func(c *cluster, leader NodeID, followers []NodeID)) {
	inCluster(t, tiny, func(c *cluster) {
		c.kill(everyone...)
		c.streams = true
		c.start(everyone...)
		leader, followers := c.settle()
		c.node(leader).fault.Store(new(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWriteAt && strings.Contains(op.Path, snapshotFile) {
				return f()
			}
			return nil
		}))
		test(c, leader, followers)
	})
}

func TestEntriesWaitForOnlyOneSlowWriteOfASnapshot(t *testing.T) {
	const delay = snapshotPatience + time.Millisecond
	inStreamingCluster(t, func() error { time.Sleep(delay); return nil }, func(c *cluster, leader NodeID, _ []NodeID) {
		for c.status(leader).Snapshot == 0 {
			if time.Sleep(delay / 4); !c.save(leader, 2*delay) {
				t.Fatalf("an entry waited:%s", c)
			}
		}
		c.kill(leader)
		c.recover()
	})
}

func TestALeaderThatIsStuckInASnapshotStepsAside(t *testing.T) {
	var stuck atomic.Bool
	stick := func() error {
		if !stuck.Swap(true) {
			time.Sleep(stuckWriteTicks / 2 * probeInterval)
		}
		return nil
	}
	inStreamingCluster(t, stick, func(c *cluster, leader NodeID, f []NodeID) {
		c.mustSave(leader, 30)
		c.await("a snapshot", 5*time.Second, stuck.Load)
		c.await("another to lead", (slowWriteTicks+4)*probeInterval, func() bool { return among(c.status(f[0]).Leader, f...) })
	})
}

func TestASnapshotThatLacksAPieceIsNotSaved(t *testing.T) {
	var writes atomic.Int32
	failOnce := func() error {
		if writes.Add(1) == 3 {
			return syscall.ENOSPC
		}
		return nil
	}
	inStreamingCluster(t, failOnce, func(c *cluster, leader NodeID, f []NodeID) {
		c.mustSave(f[0], 30)
		c.stops(leader, 5*time.Second, "saving a snapshot", "make room")
		c.kill(leader)
		c.recover()
	})
}

func TestACorruptSnapshotIsNeverInstalled(t *testing.T) {
	inStreamingCluster(t, func() error { return nil }, func(c *cluster, leader NodeID, f []NodeID) {
		c.mustSave(leader, 60)
		c.await("a snapshot", 5*time.Second, func() bool { return c.status(leader).Snapshot >= 60 })
		_, state, err := c.node(leader).Replica(group).store.ReadSnapshot()
		c.must(err)
		c.corrupt(leader, snapshotFile, string(state))
		c.wipe(f[0])
		c.start(f[0])
		c.stops(leader, 5*time.Second, "reading the snapshot", "empty data folder")
		c.wipe(leader)
		c.recover()
	})
}
