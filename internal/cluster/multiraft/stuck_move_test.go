package multiraft

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api/topology"
	"prearm/internal/sys/depth"
)

// In these tests a move stays open, as when the group that stops is the one that would have to end it.

func (c *cluster) remove(id NodeID) {
	c.kill(id)
	layout := *c.layout.Load()
	layout.Nodes = slices.Clone(layout.Nodes)
	layout.Nodes[id-1].State = topology.Removed
	c.layout.Store(&layout)
}

func TestALeaverMayRestartWhileTwoNodesAreDown(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.beginMove()
		c.kill(1, 2)
		c.awaitPledges(3, 4, 5)
		c.mustSave(5, 3)
		c.kill(5)
		c.start(5)
		c.mustSave(5, 3)

		c.awaitPledges(5)
		c.kill(6)
		if time.Sleep(time.Second); c.status(5).Pledged {
			t.Error("it says that it could restart without its heir")
		}
		c.kill(5)
		c.start(5)
		time.Sleep(3 * time.Second)
		c.waitsFor(5, "declare it stopped", 6)
		c.decide(Decision{Stopped: []NodeID{6}})
		c.mustSave(5, 3)
		c.start(6)
		c.stage(topology.Pass)
		c.recover()
	})
}

func TestAnHeirMayRestartWithoutItsLeaverWhileTwoNodesAreDown(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.beginMove()
		c.stage(topology.Pass)
		c.settle()
		c.kill(1, 2)
		c.remove(5)
		c.awaitPledges(3, 4, 6)
		c.kill(6)
		c.start(6)
		c.mustSave(6, 3)

		c.awaitPledges(6)
		c.wipe(6)
		c.start(6)
		c.decide(Decision{Stopped: []NodeID{1, 2}})
		c.mustSave(6, 3)
		c.recover()
	})
}

func TestAnyTwoNodesMayBeDeclaredStoppedAfterAPowerCutInAMove(t *testing.T) {
	for _, when := range []string{"before the pass", "at the pass", "after the pass"} {
		for _, down := range [][]NodeID{{1, 2}, {1, 5}, {1, 6}, {5, 6}} {
			t.Run(fmt.Sprint(when, down), func(t *testing.T) {
				inCluster(t, tiny, func(c *cluster) {
					c.mustSave(1, 20)
					c.beginMove()
					if when == "after the pass" {
						c.stage(topology.Pass)
						c.mustSave(6, 3)
					}
					if c.kill(1, 2, 3, 4, 5, 6); when == "at the pass" {
						c.stage(topology.Pass)
					}
					c.start(1, 2, 3, 4, 5, 6)
					c.kill(down...)
					c.decide(Decision{Stopped: down})
					c.mustSave(3, 3)
					if when == "before the pass" {
						c.stage(topology.End) // which a group that saves can do
					}
					for _, id := range c.layout.Load().Seats(group) {
						c.await("each holder that runs to catch up", 5*time.Second, func() bool { return among(id, down...) || c.status(id).CaughtUp })
					}
					c.start(down...)
					c.recover()
				})
			})
		}
	}
}

// The heir saves reports with 1 and 2. Nodes 3 and 4 never hear of the pass, and the leaver forgets it.
func TestALeaverNeverServesBesideItsHeir(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.mustSave(1, 3)
		c.beginMove()
		begun, old := *c.layout.Load(), c.image(5)
		for _, id := range []NodeID{3, 4} {
			c.restartWith(id, begun)
			c.settle()
		}
		c.net.split(3, 4)
		c.stage(topology.Pass)
		c.mustSave(6, 3)
		c.kill(1, 2)
		c.rollBack(5, old)
		for _, id := range []NodeID{3, 4, 5} {
			c.restartWith(id, begun)
		}
		c.net.heal()
		for _, stopped := range [][]NodeID{{1, 2}, {1, 2, 6}} {
			c.kill(stopped...)
			if c.decide(Decision{Stopped: stopped}); c.save(3, 5*time.Second) {
				t.Fatalf("with %v stopped, a log that lacks saved reports was elected", stopped)
			}
		}
		c.kill(3, 4, 5)
		c.recover()
	})
}

// Its disk is the third that the group needs.
func TestALeaverThatComesBackLateStillGivesItsDisk(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		c.mustSave(1, 40)
		c.beginMove()
		c.kill(5)
		c.stage(topology.Pass)
		c.wipe(1, 2)
		c.start(1, 2)
		time.Sleep(10 * time.Second)
		c.start(5)
		c.recover()
	})
}

// A vacant seat is filled only once the move has ended, which waits for the heir.
func TestAnHeirWaitsForNoVacantSeat(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.beginMove()
		c.kill(1, 5)
		c.stage(topology.Pass)
		layout := *c.layout.Load()
		layout.Groups = []topology.Seats{group: {topology.Nobody, 2, 3, 4, 6}}
		c.layout.Store(&layout)
		c.await("the heir to catch up", 5*time.Second, func() bool { return c.status(6).CaughtUp })
	})
}

func TestAPledgeToWitnessesThatAreRemovedEnds(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.settle()
		c.net.split(4, 5)
		c.awaitPledges(3)
		c.mustSave(3, 3)
		c.remove(1)
		c.remove(2)
		c.net.heal()
		c.mustSave(3, 1)
	})
}

// Each node hears of the pass in its own time, and forgets it if its disk is rolled back.
func TestRandomRestartsInAMoveThatNeverEndsLoseNothing(t *testing.T) {
	for seed := range depth.Choose[uint64](3, 40, 1000) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inCluster(t, tiny, func(c *cluster) {
				dice, six := rand.New(rand.NewPCG(seed, 0)), []NodeID{1, 2, 3, 4, 5, 6}
				c.mustSave(1, 20)
				c.beginMove()
				begun, old := *c.layout.Load(), map[NodeID]*vfs.MemFS{5: c.image(5), 6: c.image(6)}
				var heard [7]atomic.Bool
				restart := func(ids ...NodeID) {
					c.kill(ids...)
					for _, id := range ids {
						c.must(c.launch(id, func() topology.Topology {
							if heard[id].Load() {
								return *c.layout.Load()
							}
							return begun
						}))
					}
				}
				restart(six...)
				c.stage(topology.Pass)
				stop := c.load(4)
				defer stop()
				for range 20 {
					time.Sleep(time.Duration(dice.IntN(2500)) * time.Millisecond)
					switch a, b, party := six[dice.IntN(6)], six[dice.IntN(6)], six[4+dice.IntN(2)]; dice.IntN(7) {
					case 0:
						restart(party)
					case 1:
						restart(six...)
					case 2:
						c.rollBack(party, old[party])
						heard[party].Store(false)
						restart(party)
					case 3:
						c.net.split(a, b)
					case 4:
						c.net.heal()
					default:
						heard[a].Store(true)
						heard[party].Store(true)
					}
				}
				stop()
				for _, id := range six {
					heard[id].Store(true)
				}
				c.recover()
			})
		})
	}
}
