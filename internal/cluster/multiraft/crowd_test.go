package multiraft

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/sys/depth"
)

// inCrowd runs a test on a crowded cluster whose followers have just left five entries unapplied.
func inCrowd(t *testing.T, test func(c *cluster, leader NodeID, followers []NodeID, behind func(NodeID) bool)) {
	inCluster(t, roomy, func(c *cluster) {
		leader, followers := c.settle()
		before := c.status(leader).Applied
		c.crowded.Store(true)
		c.mustSave(leader, 5)
		time.Sleep(time.Second)
		for _, id := range followers {
			if s := c.status(id); s.Applied != before || s.Last != before+5 || !s.CaughtUp {
				t.Fatalf("node %d does not hold the entries after %d unapplied:%s", id, before, c)
			}
		}
		test(c, leader, followers, func(id NodeID) bool { return c.status(id).Applied < before+5 })
	})
}

func TestFollowersApplyOnceTheCrowdHasPassed(t *testing.T) {
	inCrowd(t, func(c *cluster, _ NodeID, followers []NodeID, behind func(NodeID) bool) {
		c.crowded.Store(false)
		c.await("the followers to apply", 2*crowdPollInterval, func() bool { return !slices.ContainsFunc(followers, behind) })
	})
}

func TestALeaderCanHurryItsFollowers(t *testing.T) {
	inCrowd(t, func(c *cluster, leader NodeID, followers []NodeID, behind func(NodeID) bool) {
		c.node(leader).Replica(group).HurryFollowers()
		c.await("the followers to apply", 2*probeInterval, func() bool { return !slices.ContainsFunc(followers, behind) })
	})
}

func TestACrowdThatNeverPassesBuildsNoBacklog(t *testing.T) {
	inCrowd(t, func(c *cluster, leader NodeID, followers []NodeID, _ func(NodeID) bool) {
		defer c.load(3)()
		for range 5 {
			committed := c.status(leader).Applied
			time.Sleep(maxApplyDelay + time.Second)
			for _, id := range followers {
				if c.status(id).Applied < committed {
					t.Fatalf("node %d has yet to apply entry %d:%s", id, committed, c)
				}
			}
		}
	})
}

func TestACrowdDelaysNoNewLeader(t *testing.T) {
	inCrowd(t, func(c *cluster, leader NodeID, followers []NodeID, _ func(NodeID) bool) {
		if !c.node(leader).Replica(group).transfer(c.status(followers[0]).Seat) || !c.save(followers[1], probeInterval) {
			t.Fatalf("node %d did not take over at once:%s", followers[0], c)
		}
		time.Sleep(time.Second)
		c.kill(followers[0])
		if !c.save(followers[1], time.Second) {
			t.Fatalf("no leader served within a second:%s", c)
		}
	})
}

func TestRandomFaultsInACrowdLoseNothing(t *testing.T) {
	for seed := range depth.Choose(1, 12, 500) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			sabotage(t, seed, func(s *saboteur) { s.crowded.Store(s.IntN(4) > 0) })
		})
	}
}

// A change of the fleet config is in force only once three seats have applied it.
func TestACrowdHoldsBackNoSeatOfTheFleetGroup(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		layout := *c.layout.Load()
		layout.Groups = slices.Repeat([]topology.Seats{topology.Seats(everyone)}, len(layout.Groups))
		c.layout.Store(&layout)
		for _, id := range everyone {
			c.must(c.node(id).Storage.Seed(topology.Fleet))
			c.openGroups(id, []GroupID{topology.Fleet})
		}
		time.Sleep(3 * time.Second)
		c.crowded.Store(true)
		id, _ := c.node(1).Leader(topology.Fleet)
		leader := c.node(id).Replica(topology.Fleet)
		leader.Propose([]byte("stand down"))
		time.Sleep(time.Second / 2)
		for _, id := range everyone {
			if s := c.node(id).Replica(topology.Fleet).Status(); s.Applied != leader.Status().Last {
				t.Errorf("node %d has yet to apply it: %+v", id, s)
			}
		}
	})
}
