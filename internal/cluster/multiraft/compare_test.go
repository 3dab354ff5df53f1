package multiraft

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// mislead has each of the nodes apply the poison as something else: the same
// thing, or each a thing of its own.
func (c *cluster) mislead(alike bool, ids ...NodeID) {
	c.misled.Store(true)
	c.bug.Store(new(func(id NodeID, entry []byte) []byte {
		switch {
		case string(entry) != poison || !among(id, ids...):
			return entry
		case alike:
			return []byte("wrong")
		}
		return fmt.Append(nil, "wrong on ", id)
	}))
}

func (c *cluster) refilled() (ids []NodeID) {
	return slices.DeleteFunc(slices.Clone(everyone), func(id NodeID) bool { return c.status(id).Divergence.Count == 0 })
}

// awaitAgreement waits until all five have agreed at a comparison that is yet to come.
func (c *cluster) awaitAgreement() {
	c.t.Helper()
	var last uint64
	for _, id := range everyone {
		last = max(last, c.status(id).Last)
	}
	c.await("all to agree", 3*time.Minute, func() bool {
		return !slices.ContainsFunc(everyone, func(id NodeID) bool { return c.status(id).Agreed <= last })
	})
}

func TestSeatsThatAreOutvotedAreRefilled(t *testing.T) {
	for name, wrong := range map[string][]int{"a follower": {1}, "the leader": {0}, "the leader and a follower": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, tiny, func(c *cluster) {
				c.mustSave(1, 30)
				leader, followers := c.settle()
				var misled []NodeID
				for _, i := range wrong {
					misled = append(misled, append([]NodeID{leader}, followers...)[i])
				}
				slices.Sort(misled)
				stop := c.load(4)
				c.mislead(true, misled...)
				c.must(c.poison(leader))
				c.await("the refills", 20*time.Second, func() bool { return len(c.refilled()) == len(misled) })
				c.mislead(true)
				c.awaitAgreement()
				stop()
				c.recover()
				if !slices.Equal(c.refilled(), misled) || len(c.poisoned()) != len(everyone) {
					t.Errorf("%v were misled, %v were refilled, and %v hold the true entry", misled, c.refilled(), c.poisoned())
				}
			})
		})
	}
}

func TestAHistoryThatDiffersIsFoundThoughTheStatesAreEqual(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.misled.Store(true)
		c.mustSave(1, 3)
		_, followers := c.settle()
		for index := range c.promised() {
			c.must(c.node(followers[0]).archive.Shelf(group).Put(index, []byte("rot"), nil))
		}
		c.awaitAgreement()
		c.recover()
		if !slices.Equal(c.refilled(), followers[:1]) {
			t.Errorf("node %d was damaged, and %v were refilled", followers[0], c.refilled())
		}
	})
}

func TestOldHistoryIsComparedToo(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.mustSave(1, 3)
		_, followers := c.settle()
		c.awaitAgreement()
		c.misled.Store(true)
		for index := range c.promised() {
			c.must(c.node(followers[0]).archive.Shelf(group).Put(index, []byte("rot"), nil))
		}
		c.awaitAgreement()
		c.recover()
	})
}

// Were the two empty seats filled from the leader, the three would outvote the two that are right.
func TestNoSeatIsFilledFromALeaderThatIsWrong(t *testing.T) {
	seldom := tiny
	seldom.compareInterval = time.Minute
	inCluster(t, seldom, func(c *cluster) {
		leader, followers := c.settle()
		c.mislead(true, leader)
		c.must(c.poison(leader))
		c.mustSave(leader, 100)
		c.wipe(followers[:2]...)
		c.start(followers[:2]...)
		time.Sleep(2 * time.Minute)
		c.mislead(true)
		c.kill(leader) // as the alarm's remedy says
		c.mustSave(followers[2], 1)
		c.recover()
		c.awaitAgreement()
		if len(c.poisoned()) != len(everyone) {
			t.Errorf("only %v hold the true entry", c.poisoned())
		}
	})
}

func TestWithNoMajorityNothingIsThrownAway(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		leader, followers := c.settle()
		c.kill(followers[:2]...)
		c.mislead(false, followers[2])
		c.must(c.poison(leader))
		time.Sleep(time.Minute)
		c.mustSave(leader, 3)
		for _, id := range except(followers[:2]...) {
			if s := c.status(id); s.Disputed == 0 || s.Divergence.Count > 0 || !s.CaughtUp {
				t.Fatalf("node %d is not simply in dispute:%s", id, c)
			}
		}

		c.start(followers[:2]...) // which breaks the tie
		c.awaitAgreement()
		if !slices.Equal(c.refilled(), followers[2:3]) || c.status(leader).Disputed != 0 {
			t.Errorf("node %d was misled:%s", followers[2], c)
		}
	})
}

// An entry is saved on the outvoted seat and two others, and the last two lag.
func TestASeatIsNotEmptiedWhileItHoldsAThirdCopy(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.misled.Store(true)
		leader, followers := c.settle()
		c.kill(followers[:2]...)
		c.mustSave(leader, 1)
		outvoted := c.node(followers[2]).Replica(group)
		outvoted.stepAside(1, "it is told to")
		time.Sleep(time.Minute)
		c.mustSave(leader, 1)
		if c.node(followers[2]).Replica(group) != outvoted {
			t.Fatal("it was emptied while only two others held the entry")
		}
		c.start(everyone...)
		c.awaitAgreement()
		c.recover()
	})
}

func TestNoStateIsHashedInAStorm(t *testing.T) {
	small := roomy
	small.logBytes /= 10 // what counts as a storm shrinks with it
	inCluster(t, small, func(c *cluster) {
		leader, _ := c.settle()
		rep := c.node(leader).Replica(group)
		entry := slices.Repeat([]byte("report"), 5000)
		time.Sleep(roomy.compareInterval - 5*time.Second)
		for range 30 {
			_, err := rep.Propose(entry).Wait()
			c.must(err)
			time.Sleep(500 * time.Millisecond)
		}
		if index := rep.comparison.newest.Load(); index != 0 {
			t.Fatalf("entry %d is a comparison", index)
		}
		time.Sleep(calmWait + 2*time.Second)
		if c.status(leader).Agreed == 0 {
			t.Errorf("there was no comparison after the storm:%s", c)
		}
	})
}
