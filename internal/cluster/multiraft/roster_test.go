package multiraft

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/protocol/unit"
)

// unplug takes a node's process off the network and out of the cluster's hands. The node's next start
// is on a copy of its machine, with the same disk and notes.
func (c *cluster) unplug(id NodeID) *process {
	p := c.node(id)
	p.port.unplugged.Store(true)
	time.Sleep(10 * time.Millisecond) // for what is in flight
	c.setBoot(id, p.boot)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.disks[id] = p.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
	delete(c.nodes, id)
	return p
}

// plugIn ends any other process of the node, and puts this one in its place.
func (c *cluster) plugIn(p *process) {
	c.kill(p.self)
	c.mu.Lock()
	c.nodes[p.self], c.disks[p.self] = p, p.disk
	c.mu.Unlock()
	p.port.unplugged.Store(false)
	p.port.listen()
}

func (c *cluster) mustBeReplaced(p *process) {
	c.t.Helper()
	select {
	case err := <-p.fatal:
		if !errors.Is(err, errReplaced) {
			c.t.Errorf("it stopped with %v", err)
		}
	case <-time.After(3 * time.Second):
		c.t.Errorf("the earlier process runs on:%s", c)
	}
	c.kill(p.self)
}

// The earlier process was only cut off, so its clock shows nothing. It then meets just the two that lack the newest reports.
func TestAnEarlierProcessStopsAndElectsNobody(t *testing.T) {
	for name, meanwhile := range map[string]func(c *cluster, others []NodeID){
		"nothing else happens": func(*cluster, []NodeID) {},
		"those two crash":      func(c *cluster, o []NodeID) { c.end(o[:2]...); c.start(o[:2]...) },
		"those two are wiped":  func(c *cluster, o []NodeID) { c.wipe(o[:2]...); c.start(o[:2]...) },
		"all lose power":       func(c *cluster, _ []NodeID) { c.kill(everyone...); c.start(everyone...) },
	} {
		for _, led := range []bool{false, true} {
			for _, disk := range []string{"copied", "empty"} {
				t.Run(fmt.Sprintf("%s/led=%t/%s", name, led, disk), func(t *testing.T) {
					inCluster(t, roomy, func(c *cluster) {
						id, followers := c.settle()
						if !led {
							id = followers[0]
						}
						earlier, others := c.unplug(id), except(id)
						if disk == "empty" {
							c.wipe(id)
						}
						c.start(id)
						c.mustSave(id, 1)
						c.settle()
						meanwhile(c, others)
						c.settle()
						c.cutOff(others[:2]...)
						c.mustSave(id, 3)
						c.plugIn(earlier)
						c.cutOff(others[2:]...)
						if c.save(others[0], 10*time.Second) {
							t.Error("a log that lacks saved reports was elected")
						}
						c.mustBeReplaced(earlier)
						c.recover()
					})
				})
			}
		}
	}
}

func TestAProcessWhoseClockIsBehindStillReplacesTheLast(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.settle()
		earlier := c.unplug(5)
		c.start(5)
		r := c.node(5).roster
		r.mu.Lock()
		r.latest[5] = 1
		r.mu.Unlock()
		c.mustSave(5, 1)
		c.settle()
		c.plugIn(earlier)
		c.mustBeReplaced(earlier)
		c.recover()
	})
}

// Probes would soon tell everyone. Safety must not wait for them.
func TestAnEarlierProcessIsRefusedBeforeItHearsOfALater(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		c.net.hold(func(m message) bool { return m.method == methodProbe || m.method == methodAppend })
		time.Sleep(10 * time.Millisecond)
		voter, seat := c.node(f[0]), int(f[0])-1
		later := voter.roster.of(f[1])
		later.generation++
		c.must(voter.hearOf(later))
		if c.node(f[1]).Replica(group).elector.askPeerStatus(c.t.Context(), seat) != nil || c.status(f[1]).Phase == Stopped {
			t.Error("the earlier process was answered, or has heard")
		}
		candidate := c.node(f[2]).Replica(group)
		q := voteRequest{term: c.status(leader).Term + 1, last: candidate.store.Last()}
		if _, err := candidate.askForVote(c.t.Context(), seat, q); !errors.Is(err, errRosterBehind) {
			t.Errorf("a candidate that could count the earlier process's vote got %v", err)
		}
	})
}

func TestTheVoteOfAReplacedProcessIsDropped(t *testing.T) {
	tally := &voteTally{asked: map[int]unit.Instant{}, end: func() {}}
	latest := lineup{{1, 1}, {2, 1}, {3, 1}, {4, 1}, {5, 1}}
	tally.count(1, latest[1], latest, 0, 0)
	latest[1].generation++
	if tally.count(2, latest[2], latest, 0, 0); tally.won {
		t.Error("it counted")
	}
	if tally.count(1, latest[1], latest, 0, 0); !tally.won {
		t.Error("the later process's did not")
	}
}

// goOnFromSnapshot returns a node's process as a snapshot. The node goes on as a copy that its peers take for the same process.
func (c *cluster) goOnFromSnapshot(id NodeID) *process {
	snapshot := c.unplug(id)
	c.start(id)
	r := c.node(id).roster
	r.mu.Lock()
	defer r.mu.Unlock()
	r.latest[id] = snapshot.roster.of(id).generation
	return snapshot
}

var lapseKinds = map[string]func(*process){
	"its clock leaps":         func(p *process) { p.clock.slept.Add(int64(2 * time.Second)) },
	"its clock has lost time": func(p *process) { p.lost.Add(1) },
}

// Nodes 1 and 2 hear nothing after the snapshot, so neither can say that node 5 has moved on.
func TestAnOldMemoryElectsNobody(t *testing.T) {
	for name, lapse := range lapseKinds {
		for how, goOn := range map[string]func(*cluster, NodeID) *process{
			"it had run on":    (*cluster).goOnFromSnapshot,
			"it had restarted": func(c *cluster, id NodeID) *process { defer c.start(id); return c.unplug(id) },
		} {
			t.Run(name+"/"+how, func(t *testing.T) {
				inCluster(t, roomy, func(c *cluster) {
					c.settle()
					time.Sleep(time.Second)
					c.cutOff(1, 2)
					snapshot := goOn(c, 5)
					c.mustSave(3, 3)
					lapse(snapshot)
					c.plugIn(snapshot)
					c.cutOff(3, 4)
					if c.save(1, 10*time.Second) {
						t.Error("a log that lacks saved reports was elected")
					}
					c.waitsFor(5, "stood still", 3, 4)
					if c.cutOff(4); how == "it had restarted" {
						c.mustBeReplaced(snapshot)
					} else {
						c.await("three peers to do", 5*time.Second, func() bool { return c.status(5).CaughtUp })
					}
					c.recover()
				})
			})
		}
	}
}

// Nodes 4 and 5 are both put back, and only node 3 has what they helped to save.
func TestTwoOldMemoriesDoNotVouchForEachOther(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.settle()
		time.Sleep(time.Second)
		c.cutOff(1, 2)
		snapshots := []*process{c.goOnFromSnapshot(4), c.goOnFromSnapshot(5)}
		c.mustSave(3, 3)
		for _, p := range snapshots {
			p.lost.Add(1)
			c.plugIn(p)
		}
		c.cutOff(3)
		if c.save(1, 10*time.Second) {
			t.Error("a log that lacks saved reports was elected")
		}
		c.recover()
	})
}

func TestWhatAResumedLeaderWroteUnawaresIsThrownAway(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.misled.Store(true)
		leader, f := c.settle()
		snapshot := c.goOnFromSnapshot(leader)
		snapshot.Replica(group).Propose([]byte("unawares"))
		c.mustSave(f[0], 3)
		snapshot.lost.Add(1)
		c.plugIn(snapshot)
		c.recover()
		if c.status(leader).Divergence.Count != 1 {
			t.Errorf("it kept its log:%s", c)
		}
	})
}

func TestStandingStillNeedsNobody(t *testing.T) {
	for name, lapse := range lapseKinds {
		for down := range 3 {
			for still := 1; still <= len(everyone)-down; still++ {
				if name == "its clock has lost time" && down > 0 && still > 1 {
					continue // they must wait: see TestTwoOldMemoriesDoNotVouchForEachOther
				}
				t.Run(fmt.Sprintf("%s/%d down/%d stand still", name, down, still), func(t *testing.T) {
					inCluster(t, roomy, func(c *cluster) {
						c.settle()
						c.kill(everyone[:down]...)
						c.mustSave(5, 60)
						for range 3 {
							for _, id := range everyone[len(everyone)-still:] {
								lapse(c.node(id))
							}
							if !c.save(5, time.Second) {
								t.Fatalf("the group waits:%s", c)
							}
							time.Sleep(time.Second)
						}
						c.recover()
					})
				})
			}
		}
	}
}

func TestANodeThatStoodStillWhileTwoDiedGoesOnOnceTheyAreDeclaredStopped(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.settle()
		c.kill(1, 2)
		c.node(5).clock.slept.Add(int64(time.Minute))
		time.Sleep(3 * time.Second)
		c.waitsFor(5, "stood still", 1, 2)
		c.decide(Decision{Stopped: []NodeID{1, 2}})
		c.mustSave(5, 1)
		c.recover()
	})
}
