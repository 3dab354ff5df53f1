package multiraft

import (
	"slices"
	"testing"
	"time"
)

func (c *cluster) awaitPledges(ids ...NodeID) {
	c.t.Helper()
	c.await("the pledges", (pledgeTicks+2*renewalTicks)*probeInterval, func() bool {
		return !slices.ContainsFunc(ids, func(id NodeID) bool { return !c.status(id).Pledged })
	})
}

func TestWithTwoNodesDownTheOthersMayRestartInTurn(t *testing.T) {
	for _, disk := range []string{"sound", "old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			inCluster(t, tiny, func(c *cluster) {
				c.settle()
				c.kill(4, 5)
				for _, id := range []NodeID{1, 2, 3, 3} {
					old := c.image(id)
					c.awaitPledges(1, 2, 3)
					c.mustSave(id, 20)
					switch c.kill(id); disk {
					case "old":
						c.rollBack(id, old)
					case "empty":
						c.wipe(id)
					}
					c.start(id)
					if !c.save(id, quietStartDelay+time.Second) {
						t.Fatalf("the group waits after node %d's restart:%s", id, c)
					}
				}
				c.recover()
			})
		})
	}
}

// Node 3 pledges to 1 and 2, saves reports with 4 and 5 alone, and comes back with its disk from before that.
func TestAPledgeThatHasEndedExcusesNoCensus(t *testing.T) {
	for _, how := range []string{"taken back from one witness", "made by the run before last", "renewed to a witness that was declared stopped"} {
		t.Run(how, func(t *testing.T) {
			inCluster(t, roomy, func(c *cluster) {
				c.settle()
				c.net.split(4, 5)
				c.awaitPledges(3)
				old := c.image(3)
				switch how {
				case "made by the run before last":
					c.kill(3)
					c.start(3)
				case "renewed to a witness that was declared stopped":
					c.kill(1)
					c.decide(Decision{Stopped: []NodeID{1}})
					time.Sleep(3 * time.Second)
					c.start(1)
					c.awaitPledges(3)
				default:
					c.breakLinks([2]NodeID{3, 2})
					time.Sleep(2 * time.Second)
				}
				c.recover()
				c.net.split(1, 2)
				time.Sleep(time.Second)
				c.mustSave(3, 3)

				c.rollBack(3, old)
				c.net.hold(func(m message) bool { return m.method == methodAppend || among(m.from, 4, 5) || among(m.to, 4, 5) })
				c.start(3)
				time.Sleep(5 * time.Second)
				c.waitsFor(3, "only copy", 4, 5)
				c.recover()
			})
		})
	}
}

// The cut moves from one pair to the other with no moment between, so the pledge cannot be taken back.
func TestAPledgedSeatSavesNothingWithoutItsWitnesses(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.moveTheCut()
		if c.save(3, 10*time.Second) {
			t.Error("a report was saved that neither witness knows of")
		}
		c.waitsFor(3, "declare one stopped", 1, 2)
		c.kill(1, 2)
		c.decide(Decision{Stopped: []NodeID{1, 2}})
		c.mustSave(3, 1)
		c.recover()
	})
}

// The witnesses never get the reports that the seat saved before it pledged.
func TestAPledgeTellsOfWhatTheWitnessesLack(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		holder, forgetful, ignorant := f[0], f[1], f[2:]
		c.net.hold(func(m message) bool {
			return m.method == methodVote && m.from == forgetful && !m.reply || m.method == methodAppend && m.from == leader && among(m.to, ignorant...)
		})
		c.mustSave(leader, 3)
		c.kill(leader, holder)
		c.awaitPledges(forgetful)
		c.wipe(forgetful)
		c.start(forgetful)
		if c.save(ignorant[0], 15*time.Second) {
			t.Error("a log that lacks saved reports was elected")
		}
		c.waitsFor(forgetful, "votes only for a log that reaches", leader, holder)
		c.recover()
	})
}

func TestAPledgeThatComesLateIsNotHeld(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.settle()
		rep := c.node(1).Replica(group)
		token, _, err := rep.tellWitness(2, 0, pledge{})
		c.must(err)
		_, _, err = rep.tellWitness(2, 0, pledge{}) // it is taken back
		c.must(err)
		if _, held, err := rep.tellWitness(2, token, pledge{id: 1}); held || err != nil {
			t.Errorf("the witness holds it: %v, %v", held, err)
		}
	})
}

// For a moment each node hears only from the next two, and pledges to them. So each is shunned by both of its witnesses (N270).
func TestPledgesInARingAreTakenBack(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.settle()
		c.net.hold(func(m message) bool { return m.method == methodProbe && !m.reply && (m.to+5-m.from)%5 > 2 })
		time.Sleep(2 * time.Second)
		for id := NodeID(1); id <= 5; id++ {
			if c.node(id).Replica(group).bond.Load() == nil {
				t.Fatalf("node %d has not pledged", id)
			}
		}
		c.recover()
	})
}

// moveTheCut cuts off nodes 4 and 5 until node 3 has pledged, and then 1 and 2 in their place.
func (c *cluster) moveTheCut() {
	c.settle()
	c.net.split(4, 5)
	c.awaitPledges(3)
	c.net.split(1, 2)
}
