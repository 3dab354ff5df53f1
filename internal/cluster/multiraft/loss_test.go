package multiraft

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/internal/cluster/archive"
	"prearm/internal/cluster/raftstore"
)

// The survivors keep running, so no decision reaches them, and one of them will lead.
func TestAMachineHearsOfALossBeforeAnyNewEntry(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		c.mustSave(1, 30)
		c.settle()
		var earlier uint64
		for _, decided := range []Decision{{AcceptLoss: true, Time: 5000}, {AcceptLoss: true, Time: 1000}} { // a clock may go back
			c.wipe(1, 2, 3)
			c.start(1, 2, 3)
			c.save(4, 5*time.Second)
			c.decide(decided)
			c.mustSave(4, 1)
			loss := c.node(c.status(4).Leader).loss.Load()
			if loss <= earlier {
				t.Fatalf("the leader knows of loss %d, and the one before was %d", loss, earlier)
			}
			earlier = loss
			c.recover()
		}
	})
}

func TestALossIsRememberedUntilItIsInTheLog(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		c.settle()
		store := c.node(1).Replica(group).store
		c.must(store.SaveLoss(raftstore.Loss{Number: 7, Kept: store.Last()}, 0)) // and then every node lost power
		c.kill(everyone...)
		c.recover()
		for _, id := range everyone {
			if loss := c.node(id).loss.Load(); loss != 7 {
				t.Errorf("node %d knows of loss %d", id, loss)
			}
		}
	})
}

func TestADecisionThatIsNotNeededIsNoLoss(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		c.mustSave(1, 3)
		c.kill(everyone...)
		c.wipe(1, 2)
		c.start(everyone...)
		c.decide(Decision{AcceptLoss: true, Time: 1000})
		c.recover()
		if loss := c.node(3).loss.Load(); loss != 0 {
			t.Errorf("the machine was told of loss %d", loss)
		}
	})
}

// giveUp has nodes 1 to 3 save entries that 4 and 5 never see. It then wipes 2 and 3, takes node 1
// away, and accepts the loss.
func (c *cluster) giveUp(entries int, takeAway func()) {
	c.mustSave(1, 5)
	c.settle()
	kept := c.promised()
	c.kill(4, 5)
	c.mustSave(1, entries)
	takeAway()
	c.wipe(2, 3)
	c.mu.Lock()
	c.saved, c.digests = kept, map[uint64]uint64{}
	c.mu.Unlock()
	c.start(2, 3, 4, 5)
	time.Sleep(3 * time.Second)
	c.decide(Decision{Stopped: []NodeID{1}, AcceptLoss: true, Time: 1000})
}

func TestEntriesThatWereGivenUpNeverComeBack(t *testing.T) {
	for _, lost := range []int{2, 80} { // in the log alone, or in a snapshot too
		for _, since := range []int{0, 3, 40, 160} {
			for _, how := range []string{"stopped", "cut off"} {
				t.Run(fmt.Sprintf("%d lost, %d since, %s", lost, since, how), func(t *testing.T) {
					inCluster(t, tiny, func(c *cluster) {
						c.misled.Store(true) // node 1 is to be refilled
						c.giveUp(lost, func() {
							if how == "stopped" {
								c.kill(1)
							} else {
								c.net.split(1)
							}
						})
						time.Sleep(100 * time.Millisecond)
						c.mustSave(4, since)
						c.recover()
						if !slices.Equal(c.refilled(), []NodeID{1}) {
							t.Errorf("%v were refilled:%s", c.refilled(), c)
						}
						c.holdsOnly(1, c.promised())
					})
				})
			}
		}
	}
}

// Node 1's log ends before the one that was kept at the second loss, but was given up at the first.
func TestADiskThatMissedTwoLossesIsEmptied(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		c.misled.Store(true)
		c.giveUp(80, func() { c.kill(1) })
		c.mustSave(4, 5)
		c.wipe(2, 3)
		c.start(2, 3)
		time.Sleep(3 * time.Second)
		c.decide(Decision{Stopped: []NodeID{1}, AcceptLoss: true, Time: 2000})
		c.mustSave(4, 160)
		c.recover()
		c.holdsOnly(1, c.promised())
	})
}

// holdsOnly fails the test if a node's history has any entry but the given ones.
func (c *cluster) holdsOnly(id NodeID, want map[uint64]string) {
	c.t.Helper()
	c.must(c.node(id).archive.Shelf(group).Deposits(0, math.MaxUint64, func(b archive.Deposit) error {
		if want[b.Index] != string(b.Data) {
			return fmt.Errorf("node %d holds %q as entry %d", id, b.Data, b.Index)
		}
		return nil
	}))
}

// Three nodes boot without their volumes, and the loss is accepted. Then the volumes are found.
func TestThreeDisksThatWereGivenUpAreEmptiedWhenTheyComeBackTogether(t *testing.T) {
	for _, how := range []string{"the others run", "the others restart", "one other is dead"} {
		t.Run(how, func(t *testing.T) {
			inCluster(t, tiny, func(c *cluster) {
				c.misled.Store(true)
				var volume *vfs.MemFS
				c.giveUp(30, func() { c.kill(1); volume = c.image(1) })
				c.mustSave(4, 5)
				for _, id := range []NodeID{1, 2, 3} {
					c.rollBack(id, volume)
				}
				again := Decision{AcceptLoss: true, Time: 2000}
				switch how {
				case "the others restart":
					c.kill(4, 5)
					c.start(4, 5)
				case "one other is dead":
					c.kill(5)
					again.Stopped = []NodeID{5}
				}
				c.start(1, 2, 3)
				time.Sleep(10 * time.Second)
				if how == "one other is dead" {
					if c.status(1).Last == 0 {
						t.Error("node 1 was emptied on one peer's word")
					}
					c.decide(again)
					time.Sleep(10 * time.Second)
				}
				c.decide(again)
				c.mustSave(4, 1)
				c.recover()
				for _, id := range everyone {
					c.holdsOnly(id, c.promised())
				}
			})
		})
	}
}

// Two nodes are no majority, so their giving up the other three could only destroy what those hold.
func TestALossThatTwoNodesCannotActOnCondemnsNoDisk(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		c.settle()
		c.kill(4, 5)
		c.mustSave(1, 10)
		c.kill(everyone...)
		c.start(4, 5)
		time.Sleep(3 * time.Second)
		c.decide(Decision{Stopped: []NodeID{1, 2, 3}, AcceptLoss: true, Time: 1000})
		time.Sleep(3 * time.Second)
		c.recover()
	})
}

// The loss is saved, and node 1 is back before anyone has been elected. It keeps its longer log until the
// group has gone on, so nobody may wait for a candidate whose log is as long.
func TestADiskThatWasGivenUpHoldsUpNoElection(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		c.misled.Store(true)
		c.mustSave(1, 5)
		c.settle()
		kept := c.promised()
		loss := raftstore.Loss{Number: 1 << 30, Decided: 1000, Kept: c.node(4).Replica(group).store.Last()}
		c.kill(4, 5)
		c.mustSave(1, 10)
		c.kill(1)
		c.wipe(2, 3)
		c.mu.Lock()
		c.saved, c.digests = kept, map[uint64]uint64{}
		c.mu.Unlock()
		c.start(2, 3, 4, 5)
		time.Sleep(3 * time.Second)
		for _, id := range everyone[1:] {
			c.must(c.node(id).Replica(group).store.SaveLoss(loss, 0))
		}
		c.start(1)
		time.Sleep(3 * time.Second)
		for _, id := range everyone[1:] { // node 1 was away when this was decided
			c.node(id).Decide(Decision{Stopped: []NodeID{1}, AcceptLoss: true, Time: 1000})
		}
		c.mustSave(4, 1)
		c.recover()
		c.holdsOnly(1, c.promised())
	})
}
