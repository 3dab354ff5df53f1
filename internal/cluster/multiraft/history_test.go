package multiraft

import (
	"bytes"
	"io"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"prearm/internal/cluster/archive"
	"prearm/protocol/wire"
)

func TestAWipedNodeGetsAllTheHistory(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		c.mustSave(1, 200)
		leader, f := c.settle()
		c.wipe(f[0])
		var chunks, total atomic.Int64
		c.net.hold(func(m message) bool {
			if m.method != methodHistory || m.reply {
				return false
			}
			total.Add(1)
			if len(m.body) > 2*tiny.chunk {
				t.Errorf("a chunk of history has %d bytes", len(m.body))
			}
			return chunks.Add(1) > 20
		})
		c.start(f[0])
		c.mustSave(leader, 100)
		if s := c.status(f[0]); s.CaughtUp || s.Snapshot > 0 {
			t.Fatalf("it took a snapshot with only a part of the history:%s", c)
		}
		c.kill(f[0])
		c.net.heal()
		c.start(f[0])
		if held, _ := c.node(f[0]).archive.Shelf(group).Synced(); held == 0 {
			t.Error("a power cut undid the part that it had")
		}
		c.recover()
	})
}

// A deposed leader's log runs on beyond the snapshot that overrules it.
func TestALongOverruledLogIsMended(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		deposed, f := c.settle()
		c.net.split(deposed)
		for range 300 {
			c.node(deposed).Replica(group).Propose([]byte("never saved"))
		}
		c.mustSave(f[0], 60)
		time.Sleep(3 * time.Second)
		// The next leader starts from the end of its own log, not from the fork.
		second := c.status(f[0]).Leader
		c.kill(deposed, second)
		c.mustSave(except(deposed, second)[0], 1)
		c.recover()
		c.recover() // by an append, where a newer snapshot might have done it once
		c.kill(everyone...)
		c.recover()
	})
}

func TestAnAppendThatFollowsASnapshottedEntryIsAccepted(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		leaderID, f := c.settle()
		leader, rep := c.node(leaderID).Replica(group), c.node(f[0]).Replica(group)
		previous := leader.store.Last()
		c.mustSave(leaderID, 40)
		c.await("the follower's log to be cut", 10*time.Second, func() bool {
			return !rep.store.Holds(previous)
		})
		if answer := rep.follow(leader.seat, appendRequest{term: previous.Term, after: previous}); answer.outcome != accepted {
			t.Errorf("the answer is %+v", answer)
		}
		c.recover()
	})
}

func TestAFollowerCommitsOnlyWhatTheLeaderChecked(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		deposed, f := c.settle()
		rep := c.node(deposed).Replica(group)
		agreed := rep.store.Last()
		c.net.split(deposed)
		rep.Propose([]byte("never saved"))
		c.mustSave(f[0], 3)
		leader := c.node(c.status(f[0]).Leader).Replica(group)
		if answer := rep.follow(leader.seat, appendRequest{term: leader.Status().Term, after: agreed, commit: leader.Status().Applied}); answer.outcome != accepted {
			t.Errorf("the answer is %+v", answer)
		}
		c.recover()
	})
}

func (c *cluster) restore(id NodeID, backup io.Reader) error {
	a, err := archive.Open(c.disks[id], "history", func(error) {})
	c.must(err)
	defer a.Close()
	return Storage{c.disks[id], "raft"}.Restore(group, a.Shelf(group), backup, nil)
}

func TestABackupRestoresAllThatWasSaved(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		c.start(6)
		c.mustSave(1, 100)
		leader, _ := c.settle()
		var backup bytes.Buffer
		time.AfterFunc(5*time.Millisecond, func() { c.net.split(leader) })
		c.backUp(c.node(6), Mark{}, &backup)
		c.wipe(everyone...)

		flipped := bytes.Clone(backup.Bytes())
		flipped[len(flipped)/2] ^= 1
		for _, bad := range [][]byte{flipped, backup.Bytes()[:backup.Len()-1], nil} {
			if err := c.restore(1, bytes.NewReader(bad)); err == nil || !strings.Contains(err.Error(), "another copy") {
				t.Errorf("restoring a bad backup gave %v", err)
			}
		}
		for _, id := range everyone {
			r := bytes.NewReader(append(bytes.Clone(backup.Bytes()), "next"...))
			c.must(c.restore(id, r))
			if r.Len() != len("next") {
				t.Errorf("%d bytes were left for the next group", r.Len())
			}
			c.disks[id] = c.image(id) // the power fails at once
		}
		if err := c.restore(1, &backup); err == nil {
			t.Error("restored over a seat that was not empty")
		}
		c.recover()
	})
}

func TestADroppedSeatStartsAfresh(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		c.mustSave(1, 60)
		p := c.node(3)
		c.must(p.Drop(group))
		c.must(p.Drop(group))
		c.must(p.archive.Shelf(group).Cut(0))
		rep, err := c.open(p)
		c.must(err)
		if rep.Status().Last != 0 {
			t.Errorf("it kept its log:%s", c)
		}
		c.recover()
	})
}

func TestABackupStartsASnapshotAgainUnderANewLeader(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		c.start(6)
		c.mustSave(1, 20)
		first, _ := c.settle()
		var parts atomic.Int32
		c.net.hold(func(m message) bool {
			return m.method == "leader."+methodBackupPart && m.to == first && parts.Add(1) > 1
		})
		time.AfterFunc(time.Second, func() { c.mustSave(first, 1); c.kill(first) })
		var backup bytes.Buffer
		c.backUp(c.node(6), Mark{}, &backup)
		c.wipe(everyone...)
		for _, id := range everyone {
			c.must(c.restore(id, bytes.NewReader(backup.Bytes())))
		}
		state, err := SnapshotIn(&backup)
		if want := wire.Fixed(nil, c.digests[slices.Max(slices.Collect(maps.Keys(c.promised())))]); err != nil || !bytes.HasPrefix(state, want) {
			t.Errorf("the snapshot is %x, and the state was %x: %v", state, want, err)
		}
		c.recover()
	})
}
