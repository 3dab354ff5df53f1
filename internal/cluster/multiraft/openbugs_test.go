package multiraft

import (
	"bytes"
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/raftstore"
	"prearm/internal/sys/known"
)

// Line 52. The three that are left are a majority, and none of them has restarted.
func TestAGroupGoesOnThoughTwoNodesReturnJustAsTwoFail(t *testing.T) {
	if known.Bug(t, "K47", "three nodes save nothing") {
		return
	}
	inCluster(t, roomy, func(c *cluster) {
		if c.moveTheCut(); !c.save(3, time.Minute) {
			t.Errorf("three nodes save nothing:%s", c)
		}
	})
}

// Line 52. Two nodes are down, and each vote takes 1.5 s to come back.
func TestAGroupElectsALeaderThoughVotesTakeOverASecond(t *testing.T) {
	if known.Bug(t, "N352", "nobody has been elected") {
		return
	}
	inCluster(t, roomy, func(c *cluster) {
		leader, followers := c.settle()
		c.slack.Store(int64(4 * time.Second))
		c.net.voteDelay.Store(int64(750 * time.Millisecond))
		if c.kill(leader, followers[0]); !c.save(followers[1], time.Minute) {
			t.Errorf("nobody has been elected:%s", c)
		}
	})
}

// Line 61. The leader is cut off as it meets the entry, so it can tell nobody that it answered no client.
func TestABadEntryIsSkippedThoughItsLeaderDiedOnMeetingIt(t *testing.T) {
	if known.Bug(t, "K46", "may have applied entry") {
		return
	}
	inCluster(t, roomy, func(c *cluster) {
		leader, _ := c.settle()
		c.plant(func(c *cluster) {
			c.net.split(leader)
			panics(c)
		}, everyone...)
		if c.poison(leader) == nil {
			t.Fatal("the poison was confirmed")
		}
		c.kill(leader)
		halt := c.awaitHalt(except(leader)...)
		c.must(c.skip(halt.Index))
	})
}

// Line 221. The snapshot has 12 MB, and the heir's link carries 4 Mbit/s.
func TestTwoNodesMayDieAsASeatPassesOverAThinLink(t *testing.T) {
	if known.Bug(t, "N1002", "the group saves nothing") {
		return
	}
	l := roomy
	l.logEntries, l.trailing = 40, tiny.trailing
	inCluster(t, l, func(c *cluster) {
		c.ballast.Store(12 << 20)
		c.mustSave(1, 80)
		c.await("the leaver's snapshot", time.Minute, func() bool { return c.status(5).Snapshot > 0 })
		c.net.hold(func(m message) bool {
			if m.to == 6 {
				time.Sleep(time.Duration(len(m.body)) * 2 * time.Microsecond)
			}
			return false
		})
		c.stage(topology.Begin)
		c.start(6)
		c.await("the heir to be ready", 2*time.Minute, func() bool { return c.status(6).ReadyFor != 0 })
		c.stage(topology.Pass)
		if c.kill(1, 2); !c.save(3, 12*time.Second) {
			t.Errorf("the group saves nothing for a lease:%s", c)
		}
	})
}

// Promise 4. The leader confirms one report, and sends the other seats another.
func TestALeaderThatLiesCannotChangeASavedReport(t *testing.T) {
	if known.Bug(t, "K30", `is "forged report"`) {
		return
	}
	inCluster(t, roomy, func(c *cluster) {
		leader, followers := c.settle()
		c.misled.Store(true)
		c.net.hold(func(m message) bool {
			if m.from == leader && m.method == methodAppend && !m.reply {
				copy(m.body, bytes.ReplaceAll(m.body, []byte("honest"), []byte("forged")))
			}
			return false
		})
		c.saveEntry(leader, "honest report", 5*time.Second)
		c.kill(leader)
		c.mustSave(followers[0], 1)
		time.Sleep(5 * time.Second)
		c.holds(followers[0], c.promised())
	})
}

// A loss keeps the logs of nodes 4 and 5, which are wiped before anyone is elected. Only node 1's is left, which was given up.
func TestALossIsAcceptedAgainWhenOnlyAGivenUpDiskIsLeft(t *testing.T) {
	if known.Bug(t, "C173", "every disk is empty") {
		return
	}
	inCluster(t, tiny, func(c *cluster) {
		c.misled.Store(true)
		c.mustSave(1, 5)
		c.settle()
		loss := raftstore.Loss{Number: 1 << 30, Decided: 1000, Kept: c.node(4).Replica(group).store.Last()}
		c.kill(4, 5)
		c.mustSave(1, 10)
		c.kill(1)
		c.wipe(2, 3, 4, 5)
		c.start(2, 3, 4, 5)
		time.Sleep(3 * time.Second)
		for _, id := range []NodeID{2, 3} {
			c.must(c.node(id).Replica(group).store.SaveLoss(loss, 0))
		}
		c.start(1)
		time.Sleep(3 * time.Second)
		if c.decide(Decision{AcceptLoss: true, Time: 2000}); !c.save(2, time.Minute) {
			t.Errorf("the group does not go on: %s", c.status(2).Waiting)
		}
	})
}

// Node 5 leaves its note with node 1, though its machine stays up.
func TestACleanStopIsAsSafeAsACrash(t *testing.T) {
	if known.Bug(t, "N3002", "three sound nodes save nothing") {
		return
	}
	inCluster(t, roomy, func(c *cluster) {
		c.settle()
		time.Sleep(time.Second)
		c.stop(5)
		c.kill(1, 2)
		c.start(5)
		if !c.save(3, 10*time.Second) {
			t.Error("three sound nodes save nothing")
		}
	})
}

// Line 52. Node 1 has long been down, and node 2 dies while node 5 stands still for three seconds.
func TestAPauseIsAsSafeAsACrash(t *testing.T) {
	if known.Bug(t, "N5300", "three sound nodes save nothing") {
		return
	}
	inCluster(t, roomy, func(c *cluster) {
		c.settle()
		c.kill(1)
		c.mustSave(5, 1)
		time.Sleep(5 * time.Second)
		c.kill(2)
		c.node(5).clock.slept.Add(int64(3 * time.Second))
		if !c.save(3, 10*time.Second) {
			t.Error("three sound nodes save nothing")
		}
	})
}

// All five lose power, and start with their clocks an hour back. A sixth that was away then tells of their last processes.
func TestWordOfAnEndedProcessStopsNoNode(t *testing.T) {
	if known.Bug(t, "N5302", "a later process of this node") {
		return
	}
	inCluster(t, roomy, func(c *cluster) {
		c.settle()
		ended := c.node(1).Replica(group).lineup()
		c.kill(everyone...)
		c.wrongWall = -time.Hour
		c.start(everyone...)
		c.settle()
		if err := c.node(1).hearOf(ended[:]...); err != nil {
			t.Errorf("the only process of node 1 has stopped: %v", err)
		}
	})
}
