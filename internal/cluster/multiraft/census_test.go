package multiraft

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api/topology"
)

func (c *cluster) waitsFor(id NodeID, words string, nodes ...NodeID) {
	c.t.Helper()
	s := c.status(id)
	slices.Sort(nodes)
	if s.CaughtUp || !strings.Contains(s.Waiting, words) || !slices.Equal(s.WaitingFor, nodes) {
		c.t.Fatalf("node %d should wait for %v and say %q:%s", id, nodes, words, c)
	}
}

func (c *cluster) decide(d Decision) {
	for _, id := range append(except(), 6) {
		if p := c.node(id); p != nil {
			p.Decide(d)
		}
	}
}

// bareMajority has three nodes save some reports that the other two never hear of.
func (c *cluster) bareMajority() (leader, holder, forgetful NodeID, ignorant []NodeID) {
	leader, f := c.settle()
	c.net.split(f[2:]...)
	c.mustSave(leader, 3)
	c.kill(f[2:]...) // or what is in flight would reach them
	c.start(f[2:]...)
	return leader, f[0], f[1], f[2:]
}

func TestAWipedVoterWaitsForThoseWhoRemember(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, holder, forgetful, ignorant := c.bareMajority()
		c.kill(leader, holder)
		c.wipe(forgetful)
		c.start(forgetful)
		c.net.heal()
		c.save(ignorant[0], 15*time.Second)
		c.waitsFor(forgetful, "only copy", leader, holder)
		c.recover()
	})
}

func TestAWipedVoterVotesAsIfItRemembered(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		holder, forgetful, ignorant := f[0], f[1], f[2:]
		c.net.hold(func(m message) bool { return m.method == methodAppend && among(m.to, ignorant...) })
		c.mustSave(leader, 3)
		c.net.hold(func(m message) bool { return m.method == methodAppend && m.to != holder })
		c.wipe(forgetful)
		c.start(forgetful)
		c.await("the census", 2*time.Second, func() bool { return c.status(forgetful).Phase == Follower })

		c.kill(leader, holder)
		c.net.split(leader, holder)
		if c.save(ignorant[0], 15*time.Second) {
			t.Error("a log that lacks saved reports was elected")
		}
		c.waitsFor(forgetful, "votes only for a log that reaches", leader, holder)
		c.recover()
	})
}

func TestAnOldDiskDoesNotServeADeposedLeader(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		deposed, f := c.settle()
		loyal, rest := f[0], f[1:]
		old := map[NodeID]*vfs.MemFS{}
		c.mustSave(deposed, 1)
		for _, id := range rest {
			old[id] = c.image(id)
		}
		c.net.split(deposed, loyal)
		c.await("an election", time.Second, func() bool { return among(c.status(rest[0]).Leader, rest...) })
		c.mustSave(rest[0], 1)
		leader := c.status(rest[0]).Leader
		turncoat := except(deposed, loyal, leader)[0]

		c.rollBack(turncoat, old[turncoat])
		c.net.hold(func(m message) bool {
			if m.from == turncoat || m.to == turncoat {
				return m.method == methodAppend && m.from == leader
			}
			return among(m.from, deposed, loyal) != among(m.to, deposed, loyal)
		})
		proposal := c.node(deposed).Replica(group).Propose([]byte("in the old term"))
		c.start(turncoat)
		if _, err := proposal.Wait(); err == nil {
			t.Error("the deposed leader committed an entry")
		}
		c.recover()
	})
}

// A node votes, loses its disk, and takes a census that misses the election
// because the deciding vote is still on its way. It then helps the old leader
// to save a report which the new one would erase. Two rules stop this: a vote
// that comes soon finds the node still quiet, and a late one is not counted.
func TestAVoteDoesNotOutliveTheDiskThatCastIt(t *testing.T) {
	for name, delay := range map[string]time.Duration{"soon": voteTimeout / 2, "late": quietStartDelay + 3*probeInterval} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, roomy, func(c *cluster) {
				leader, f := c.settle()
				candidate, amnesiac, decider, loyal := f[0], f[1], f[2], f[3]
				old := c.image(amnesiac)
				apart := func(m message) bool { return (m.from == candidate) != (m.to == candidate) }
				c.net.hold(func(m message) bool {
					if m.from == amnesiac || m.to == amnesiac {
						return m.method == methodAppend
					}
					return apart(m)
				})
				c.node(candidate).Replica(group).campaign(0)
				time.Sleep(5 * time.Millisecond)

				c.rollBack(amnesiac, old)
				c.net.hold(apart)
				c.start(amnesiac)
				time.Sleep(delay)

				c.net.split(candidate, decider)
				c.save(leader, 3*probeInterval)
				c.kill(leader, loyal)
				c.net.heal()
				c.save(candidate, time.Second)
				c.recover()
			})
		})
	}
}

func TestNoSecondVoteInATermThatTheCensusSaw(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		_, f := c.settle()
		ask := func() {
			rep := c.node(f[1]).Replica(group)
			q := voteRequest{term: rep.term(), last: rep.store.Last()}
			if v, err := rep.askForVote(c.t.Context(), int(f[0]-1), q); err == nil && v.granted {
				t.Error("it voted in a term in which it had voted before")
			}
		}
		c.wipe(f[0])
		c.net.hold(func(m message) bool { return m.method == methodAppend && m.to == f[0] })
		c.start(f[0])
		c.await("the census", 2*time.Second, func() bool { return c.status(f[0]).Phase == Follower })
		ask() // before it has heard from the term's leader
		c.net.heal()
		c.settle()
		ask()
	})
}

func TestACensusThatSpansASuspendIsThrownAway(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		_, f := c.settle()
		c.wipe(f[0])
		c.net.hold(func(m message) bool { return m.method == methodPeerStatus && m.reply })
		c.start(f[0])
		time.Sleep(quietStartDelay + probeInterval)
		c.node(f[0]).clock.slept.Add(int64(time.Minute))
		c.net.hold(func(m message) bool { return m.method == methodPeerStatus && !m.reply })
		time.Sleep(time.Second)
		if c.status(f[0]).Phase != Census {
			t.Error("it went by answers that were a minute old")
		}
		c.recover()
	})
}

func TestTheClusterComesBackFromAPowerCut(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		c.mustSave(1, 60)
		c.kill(everyone...)
		c.start(everyone...)
		if !c.save(1, quietStartDelay+3*probeInterval) {
			t.Errorf("it was slow to come back:%s", c)
		}
		c.recover()
	})
}

func TestTwoEmptyDisksAreRefilled(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		c.mustSave(1, 60)
		c.kill(everyone...)
		c.wipe(1, 2)
		c.recover()
	})
}

func TestThreeEmptyDisksWaitForTheOperator(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		c.mustSave(1, 60)
		c.settle()
		c.kill(everyone...)
		c.wipe(1, 2, 3)
		c.start(everyone...)
		c.decide(Decision{Stopped: []NodeID{1}}) // beside the point
		c.save(4, 15*time.Second)
		c.waitsFor(4, "accept the loss", 1, 2, 3)
		c.decide(Decision{AcceptLoss: true})
		c.recover()
	})
}

func TestEmptyDisksNeverFormAGroup(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.wipe(everyone...)
		c.start(everyone...)
		c.decide(Decision{AcceptLoss: true})
		c.save(1, 15*time.Second)
		c.waitsFor(1, "every disk is empty", everyone...)
	})
}

func TestADeadMachineIsWaitedForUntilDeclaredStopped(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		c.mustSave(1, 30)
		c.kill(everyone...)
		c.start(1, 2, 3, 4)
		c.save(1, 15*time.Second)
		c.waitsFor(1, "declare it stopped", 5)
		c.decide(Decision{Stopped: []NodeID{5}})
		c.mustSave(1, 1)
		c.recover()
	})
}

// The leader's last entry reaches nobody, sets the others' barriers in a cold
// start, and is then lost with its disk.
func TestABarrierThatNoLogPassesIsSetAgain(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		c.net.split(leader)
		c.node(leader).Replica(group).Propose([]byte("never saved"))
		time.Sleep(probeInterval)
		c.kill(everyone...)
		c.net.hold(func(m message) bool { return m.method == methodVote })
		c.start(everyone...)
		time.Sleep(quietStartDelay + 3*probeInterval)
		c.wipe(leader)
		c.kill(f[0]) // and with it the vote in flight
		c.recover()
	})
}

func TestAPowerCutWhileASeatIsVacant(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.mustSave(1, 3)
		c.seat(topology.Seats{1, 2, 3, 4, topology.Nobody})
		c.kill(everyone...)
		c.start(1, 2, 3, 4)
		c.mustSave(1, 1)
		c.seat(topology.Seats{1, 2, 3, 4, 6})
		c.recover()
	})
}

func TestASeatsFormerHolderIsFencedOff(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.mustSave(1, 1)
		c.kill(everyone...)
		stale := *c.layout.Load()
		c.must(c.launch(2, func() topology.Topology { return stale })) // it will never hear of the move
		c.start(everyone...)
		if leader, _ := c.settle(); leader != 2 {
			t.Fatalf("node 2 should lead group 1 after a cold start:%s", c)
		}
		c.seat(topology.Seats{1, 6, 3, 4, 5})
		if _, err := c.node(2).Replica(group).Propose([]byte("from outside")).Wait(); err == nil {
			t.Error("a node with no seat committed an entry")
		}
		c.recover()
	})
}

// A group without a leader needs all five for a census, so two that restart must soon have passed theirs.
func TestReadingTheDiskCountsTowardsTheQuietStart(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		c.kill(f[0], f[1])
		c.reading.Store(int64(time.Second))
		var starting sync.WaitGroup
		for _, id := range f[:2] {
			starting.Go(func() { c.start(id) })
		}
		time.Sleep(quietStartDelay + 4*probeInterval)
		starting.Wait()
		c.kill(leader)
		c.mustSave(f[0], 1)
		c.recover()
	})
}

func TestASeatThatIsOpenedAgainIsQuietAgain(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		_, f := c.settle()
		c.node(f[0]).Close(group)
		rep, err := c.open(c.node(f[0]))
		c.must(err)
		if time.Sleep(voteTimeout); rep.started() {
			t.Error("it takes part while its last vote may still be counted")
		}
		c.recover()
	})
}
