package multiraft

import (
	"testing"
	"time"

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
