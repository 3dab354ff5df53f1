package multiraft

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/sys/depth"
)

// stage takes a step in the move of node 5's seat to node 6.
func (c *cluster) stage(stage topology.Stage) {
	c.t.Helper()
	layout, err := c.layout.Load().Take(topology.Step{Group: group, Seat: 4, From: 5, To: 6, Stage: stage})
	c.must(err)
	c.layout.Store(&layout)
}

func (c *cluster) beginMove() {
	c.t.Helper()
	c.stage(topology.Begin)
	c.start(6)
	c.await("the heir to be ready", 5*time.Second, func() bool { return c.status(6).ReadyFor != 0 })
}

// restartWith starts a node again, which never hears of a later topology.
func (c *cluster) restartWith(id NodeID, stale topology.Topology) {
	c.kill(id)
	c.must(c.launch(id, func() topology.Topology { return stale }))
}

// Of the nodes that are left, only the leaver has the last reports.
func TestTwoNodesMayDieJustAsASeatPasses(t *testing.T) {
	for name, l := range map[string]limits{"with a snapshot": tiny, "with only a log": roomy} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, l, func(c *cluster) {
				c.mustSave(1, 40)
				c.beginMove()
				leader, _ := c.settle()
				others := except(leader, 5)
				c.net.hold(func(m message) bool {
					return m.method == methodAppend && m.from == leader && among(m.to, others[1:]...)
				})
				c.mustSave(1, 40)
				c.stage(topology.Pass)
				c.kill(leader, others[0])
				c.mustSave(6, 1)
				c.stage(topology.End)
				c.wipe(5)
				c.recover()
			})
		})
	}
}

// Three peers have not heard that the seat has passed, and would take the leaver's vote as well.
func TestALeaverThatIsRolledBackNeverVotesAgain(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.mustSave(1, 3)
		before, old := *c.layout.Load(), c.image(5)
		c.beginMove()
		c.rollBack(5, old)
		c.restartWith(5, before)
		time.Sleep(5 * time.Second)
		c.waitsFor(5, "while its seat was moving")
		c.stage(topology.End) // which calls it off
		c.recover()
	})
}

// The heir saves reports with two others alone, and loses its disk. The leaver's estate lacks them.
func TestAnEstateIsGivenOnlyToTheRunThatItWasPromisedTo(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.mustSave(1, 3)
		c.beginMove()
		c.stage(topology.Pass)
		leader, _ := c.settle()
		others := except(leader, 5)
		c.net.hold(func(m message) bool {
			return m.method == methodAppend && m.from == leader && among(m.to, others[1:]...)
		})
		c.mustSave(leader, 3)
		c.kill(leader, others[0])
		c.wipe(6)
		c.start(6)
		if c.save(6, 10*time.Second) {
			t.Error("a log that lacks saved reports was elected")
		}
		c.recover()
	})
}

// Of the disks that are left, only the leaver's has the last reports.
func TestARestartAsASeatPassesLosesNoDisk(t *testing.T) {
	for name, restarted := range map[string][]NodeID{"the leaver": {5}, "the heir": {6}, "both": {5, 6}} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, tiny, func(c *cluster) {
				c.mustSave(1, 40)
				c.beginMove()
				leader, _ := c.settle()
				others := except(leader, 5)
				c.net.hold(func(m message) bool {
					return m.method != methodProbe && m.from == leader && among(m.to, others[1:]...)
				})
				c.mustSave(leader, 3)
				c.kill(restarted...)
				c.stage(topology.Pass)
				c.wipe(leader)
				c.wipe(others[0])
				c.start(5)
				c.recover()
			})
		})
	}
}

// The leaver's disk lacks what the heir saved with the other two, and must not hide that three disks are gone.
func TestAnHeirThatIsWipedDoesNotCopyTheLeaversDisk(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.mustSave(1, 3)
		c.beginMove()
		c.stage(topology.Pass)
		c.settle()
		for _, id := range []NodeID{1, 2, 6} {
			c.wipe(id)
		}
		c.start(1, 2, 6)
		time.Sleep(5 * time.Second)
		c.waitsFor(1, "3 of the five disks", 1, 2, 6)
	})
}

// The leaver may only be cut off, and one holder, which does not answer, may still heed it.
func TestAnHeirTakesNoCensusUntilTheLeaverIsStoppedOrFenced(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.mustSave(1, 3)
		c.beginMove()
		leader, _ := c.settle()
		loyal := except(leader, 5)[0]
		c.net.split(5, loyal)
		time.Sleep(time.Second)
		c.stage(topology.Pass)
		time.Sleep(3 * time.Second)
		c.waitsFor(6, "taking over", 5)
		c.net.split(5)
		c.settle()
		c.recover()
	})
}

func TestALeaverThatIsGivenItsSeatAgainStartsAfresh(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.misled.Store(true) // it is to be refilled
		c.mustSave(1, 3)
		before, leaver := c.layout.Load(), c.node(5).Replica(group)
		c.beginMove()
		c.stage(topology.Pass)
		c.settle()
		c.layout.Store(before)
		c.recover()
		if c.node(5).Replica(group) == leaver {
			t.Error("it went on as if it remembered all that the heir did")
		}
	})
}

func TestRandomFaultsWhileASeatMovesLoseNothing(t *testing.T) {
	for seed := range depth.Choose[uint64](3, 40, 1000) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inCluster(t, tiny, func(c *cluster) {
				dice, six := rand.New(rand.NewPCG(seed, 0)), []NodeID{1, 2, 3, 4, 5, 6}
				c.mustSave(1, 20)
				stop := c.load(4)
				defer stop()
				c.beginMove()
				passAt, wipes := dice.IntN(3), maxFaults
				for step := range 8 {
					if step == passAt {
						c.stage(topology.Pass)
					}
					time.Sleep(time.Duration(dice.IntN(40)*dice.IntN(40)) * time.Millisecond)
					switch a, b := six[dice.IntN(6)], six[dice.IntN(6)]; dice.IntN(4) {
					case 0:
						c.kill(a)
					case 1:
						if wipes--; wipes >= 0 {
							c.wipe(a)
						}
					case 2:
						c.net.split(a, b)
					default:
						c.net.heal()
					}
					c.start(six...)
				}
				stop()
				c.recover()
			})
		})
	}
}
