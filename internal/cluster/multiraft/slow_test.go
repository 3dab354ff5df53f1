package multiraft

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"prearm/internal/cluster/laggard"
)

// slowDown makes each sync of the nodes' logs and votes take its time, until they restart.
func (c *cluster) slowDown(sync time.Duration, ids ...NodeID) {
	for _, id := range ids {
		if p := c.node(id); p != nil {
			p.fault.Store(new(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".wal") {
					time.Sleep(sync)
				}
				return nil
			}))
		}
	}
}

func TestSlowDisksCostTimeInProportion(t *testing.T) {
	for _, sync := range []time.Duration{50 * time.Millisecond, 600 * time.Millisecond, 3 * time.Second} {
		t.Run(fmt.Sprint(sync), func(t *testing.T) {
			inCluster(t, roomy, func(c *cluster) {
				leader, others := c.settle()
				term := c.status(leader).Term
				c.slowDown(sync, everyone...)
				for range 10 {
					if !c.save(others[0], sync+probeInterval/10) {
						t.Fatalf("a commit was late:%s", c)
					}
				}
				if c.status(leader).Term != term {
					t.Errorf("there was an election, with no better disk to be had:%s", c)
				}
				c.kill(leader)
				began := time.Now()
				c.save(others[0], time.Minute)
				judge(t, []time.Duration{time.Since(began)}, 8*sync+2*probeInterval)
			})
		})
	}
}

func TestTwoSlowDisksCostNothing(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		c.slowDown(time.Second, leader, f[0])
		for range 100 {
			if !c.save(f[1], probeInterval/10) {
				t.Fatalf("a commit waited for a slow disk:%s", c)
			}
			time.Sleep(probeInterval / 2)
		}
		c.recover()
	})
}

// Three seats that cut their logs together would hold up a commit.
func TestSeatsTakeTurnsAtSnapshots(t *testing.T) {
	var got []uint64
	for seat := range everyone {
		var g logGrowth
		for !g.due(limitsFor(64), seat, false) {
			g.add(1)
		}
		got = append(got, g.entries.Load())
	}
	if want := []uint64{64, 72, 80, 88, 96}; !slices.Equal(got, want) {
		t.Errorf("the seats' snapshots are due after %v entries, want %v", got, want)
	}
}

func TestALeadersUnsyncedCopyIsNotCounted(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		c.slowDown(time.Second, leader)
		c.net.split(f[0], f[1])
		if c.save(f[2], time.Second-probeInterval) {
			t.Error("a report was saved on two disks")
		}
		c.mustSave(leader, 1)
		c.recover()
	})
}

// The leader's log is then shorter than the ones that it wrote.
func TestALeaderMayLoseWhatItHadNotSynced(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		leader, f := c.settle()
		c.slowDown(time.Second, leader)
		c.net.split(f[0])
		c.mustSave(leader, 30)
		c.kill(everyone...)
		c.wipe(f[1], f[2])
		c.recover()
	})
}

// With no leader nothing is written, so word of the stall is the newest there is.
func TestAStallThatIsOverDelaysNoElection(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		c.net.split(f[0])
		rep := c.node(f[0]).Replica(group)
		rep.campaign(0) // it has the highest term, and will have the worst log
		c.slowDown(10*time.Second, except(f[0])...)
		c.save(f[1], time.Minute)
		c.slowDown(0, everyone...)
		time.Sleep(2 * probeInterval)
		c.kill(leader)
		c.net.hold(func(m message) bool { return m.method == methodVote && m.from == f[0] || m.from == leader })
		if !c.save(f[1], time.Second) {
			t.Errorf("the election waited:%s", c)
		}
	})
}

// The leader sees two connections close. The others notice only the silence, half a
// second later, and until then they claim to reach more nodes than it does.
func TestALeaderThatIsFirstToMissTwoNodesStays(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		term := c.status(leader).Term
		c.slowDown(time.Second, leader)
		c.mustSave(leader, 1)
		time.Sleep(2 * time.Second)
		c.net.hold(func(m message) bool { return among(m.from, f[0], f[1]) && m.to != leader })
		for _, id := range f[:2] {
			c.node(id).port.die()
		}
		for range 200 {
			time.Sleep(probeInterval / 10)
			if named, _ := c.node(leader).Leader(group); named != leader {
				t.Fatalf("the leader stepped aside, though no node reaches more than it does:%s", c)
			}
		}
		c.kill(f[:2]...)
		c.recover()
		if s := c.status(leader); s.Term != term {
			t.Errorf("there was an election:%s", c)
		}
	})
}

// The leader's probes of a node that returns are still lost for most of a second.
func TestALeaderThatIsLastToSeeANodeReturnStays(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		term := c.status(leader).Term
		c.slowDown(time.Second, leader)
		c.kill(f[:2]...)
		c.mustSave(leader, 2)
		c.net.hold(func(m message) bool { return m.from == leader && m.to == f[0] })
		c.start(f[0])
		time.Sleep(probeTimeout)
		c.recover()
		if s := c.status(leader); s.Term != term {
			t.Errorf("there was an election:%s", c)
		}
	})
}

func TestALeaderThatMustWaitForASlowDiskGivesWayToOneThatNeedNot(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		c.slowDown(time.Second, f[2])
		c.net.hold(func(m message) bool {
			return m.from == leader && among(m.to, f[0], f[1]) || m.to == leader && among(m.from, f[0], f[1])
		})
		c.mustSave(f[3], 1)
		c.await("a quick commit", 5*time.Second, func() bool { return c.save(f[3], probeInterval) })
		c.recover()
	})
}

// A broken link also makes a leader give way, but later. So this one must first stand aside for the disk.
func TestALeaderThatMustWaitForASlowDiskStandsAsideForThatReason(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		c.slowDown(time.Second, f[2])
		c.net.hold(func(m message) bool {
			return m.from == leader && among(m.to, f[0], f[1]) || m.to == leader && among(m.from, f[0], f[1])
		})
		go c.save(f[3], 2*time.Second)
		c.await("the leader to stand aside", 5*time.Second, func() bool { return c.node(leader).Replica(group).slow.Load() })
		c.recover()
	})
}

// A write's age is counted in ticks, so the quickest may be a tick old.
func TestAWriteThatMeetsATickIsNoSlowDisk(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		c.slowDown(probeInterval*3/5, f[2])
		c.net.hold(func(m message) bool {
			return m.from == leader && among(m.to, f[0], f[1]) || m.to == leader && among(m.from, f[0], f[1])
		})
		for end := time.Now().Add(brokenLinkTicks * probeInterval); time.Now().Before(end); {
			c.save(leader, probeInterval)
			if c.node(leader).Replica(group).slow.Load() {
				t.Fatalf("the leader stood aside for a disk that is not slow:%s", c)
			}
			time.Sleep(time.Millisecond)
		}
		c.recover()
	})
}

// Of two votes and its own, the candidate's would be the last on disk. The third voter answers a little later than the others.
func TestACandidateWithASlowDiskIsElectedByThreeOthers(t *testing.T) {
	for slow := range 4 {
		inCluster(t, roomy, func(c *cluster) {
			leader, f := c.settle()
			c.slowDown(time.Second, f[slow])
			c.slowDown(20*time.Millisecond, f[(slow+1)%4])
			c.mustSave(leader, 1)
			time.Sleep(3 * time.Second)
			c.kill(leader)
			began := time.Now()
			c.await("a commit", 10*time.Second, func() bool { return c.save(f[(slow+2)%4], probeInterval) })
			if took := time.Since(began); took > 800*time.Millisecond {
				t.Errorf("with node %d slow, the next commit took %v", f[slow], took)
			}
		})
	}
}

// A node that was late goes on believing so after its peers have stopped. It does not campaign, so they must not wait for it.
func TestNobodyWaitsForACandidateThatAloneThinksItIsLate(t *testing.T) {
	for late := range 4 {
		inCluster(t, roomy, func(c *cluster) {
			leader, f := c.settle()
			c.mustSave(leader, 1)
			time.Sleep(3 * time.Second)
			h := c.node(f[late])
			h.mu.Lock()
			for _, id := range except(f[late]) {
				h.gauge.Hear(id, laggard.Word{Doubts: []laggard.Verdict{{ID: f[late], Cause: laggard.Late}}})
			}
			h.mu.Unlock()
			h.checkPace()
			other := f[(late+1)%4]
			if !h.Slow(f[late]) || c.node(other).Slow(f[late]) {
				t.Fatalf("node %d is not late in its own eyes alone", f[late])
			}
			c.net.split(leader)
			if !c.save(other, 1500*time.Millisecond) {
				t.Errorf("the election waited for node %d:%s", f[late], c)
			}
		})
	}
}
