package multiraft

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/sys/clock"
	"prearm/internal/sys/depth"
)

// A counter's result is how many entries it has applied.
type counter struct{ applied uint64 }

func (m *counter) Apply(_, _ uint64, _ []byte) (Applied, error) {
	m.applied++
	return Applied{Result: m.applied}, nil
}

func (*counter) NoteLoss(uint64)      {}
func (*counter) Snapshot() []byte     { return nil }
func (*counter) Restore([]byte) error { return nil }

// addGroups founds more groups on the five running nodes.
func (c *cluster) addGroups(n int) (groups []GroupID) {
	layout := *c.layout.Load()
	for range n {
		groups = append(groups, GroupID(len(layout.Groups)))
		layout.Groups = append(layout.Groups, topology.Seats(everyone))
	}
	c.layout.Store(&layout)
	for _, id := range everyone {
		for _, g := range groups {
			c.must(c.node(id).Storage.Seed(g))
		}
		c.openGroups(id, groups)
	}
	time.Sleep(2*time.Second + probeInterval/2) // to between two ticks
	return groups
}

func (c *cluster) openGroups(id NodeID, groups []GroupID) {
	for _, g := range groups {
		_, err := c.node(id).Open(g, func() Machine { return new(counter) }, nil)
		c.must(err)
	}
}

// addNodes grows the cluster to so many running nodes.
func (c *cluster) addNodes(total int) (stop func()) {
	layout := *c.layout.Load()
	layout.Nodes = nil
	var all []NodeID
	for id := range NodeID(total) {
		all = append(all, id+1)
		layout.Nodes = append(layout.Nodes, topology.Node{ID: id + 1, State: topology.Active})
	}
	c.layout.Store(&layout)
	c.wipe(all[len(everyone):]...)
	c.start(all...)
	time.Sleep(2 * alertTicks * probeInterval)
	return func() { c.kill(all...) }
}

// cost counts the calls and the syncs of logs, by all nodes, while f runs.
func (c *cluster) cost(f func()) (calls, syncs int64) {
	var called, synced atomic.Int64
	c.net.hold(func(m message) bool { return !m.reply && called.Add(1) < 0 })
	for _, id := range everyone {
		c.onSync(id, ".wal", func() error { synced.Add(1); return nil })
	}
	f()
	c.net.heal()
	return called.Load(), synced.Load()
}

// led returns how many groups each of the five leads, and the sum of their terms.
func (c *cluster) led() (groups []int, terms uint64) {
	for _, id := range everyone {
		leading := slices.DeleteFunc(c.node(id).Status(), func(s Status) bool { return s.Phase != Leader })
		groups = append(groups, len(leading))
		for _, s := range leading {
			terms += s.Term
		}
	}
	return groups, terms
}

func TestCallsAndSyncsGoByNodesAndNotByGroups(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		groups := c.addGroups(100)
		const pairs, probes = 5 * 4, 5 * 4 * 10
		if calls, syncs := c.cost(func() { time.Sleep(time.Second) }); calls > probes+3*pairs || syncs > 0 {
			t.Errorf("an idle second took %d calls and %d syncs", calls, syncs)
		}
		calls, syncs := c.cost(func() {
			var waiting []Future
			for _, g := range groups {
				leader, _ := c.node(1).Leader(g)
				waiting = append(waiting, c.node(leader).Replica(g).Propose([]byte("entry")))
			}
			for _, f := range waiting {
				_, err := f.Wait()
				c.must(err)
			}
		})
		if calls > 4*pairs || syncs > 4*5 {
			t.Errorf("an entry in each of %d groups took %d calls and %d syncs", len(groups), calls, syncs)
		}
	})
}

func TestAnIdleNodesCallsDoNotGrowWithTheCluster(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.settle()
		few, _ := c.cost(func() { time.Sleep(time.Second) })
		nodes := depth.Choose(15, 60, 60)
		defer c.addNodes(nodes)()
		many, _ := c.cost(func() { time.Sleep(time.Second) })
		t.Logf("a node makes %d calls a second among 5, and %d among %d", few/5, many/int64(nodes), nodes)
		if many/int64(nodes) > 2*few/5 {
			t.Error("that is over twice")
		}
	})
}

func TestEveryNodeOfManySoonLeavesALeaderThatIsCutOff(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		nodes := depth.Choose(12, 30, 60)
		defer c.addNodes(nodes)()
		leader, _ := c.settle()
		c.net.split(leader)
		began := time.Now()
		c.await("all to know the next", time.Second, func() bool {
			for id := range NodeID(nodes) {
				if next, led := c.node(id + 1).Leader(group); id+1 != leader && (!led || next == leader) {
					return false
				}
			}
			return true
		})
		t.Logf("that took %v", time.Since(began))
	})
}

func TestANodeThatReturnsIsGivenItsShareOfTheLeading(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		groups := c.addGroups(14)
		c.kill(1)
		time.Sleep(time.Second)
		c.start(1, 6)
		c.openGroups(1, groups)
		c.slowDown(10*time.Millisecond, everyone...)
		_, termsBefore := c.led()
		ctx, stop := context.WithTimeout(c.t.Context(), 20*time.Second)
		defer stop()
		var clients sync.WaitGroup
		for _, g := range groups {
			clients.Go(func() {
				for sent := 1; clock.Sleep(ctx, 170*time.Millisecond); sent++ {
					began := time.Now()
					reply, err := c.node(6).AskLeader(c.t.Context(), g, "save", []byte("entry"))
					if took := time.Since(began); err != nil || took > 2*probeInterval || int(reply[0]) != sent {
						t.Errorf("entry %d of %v took %v, and gave %v, %v", sent, g, took, reply, err)
					}
				}
			})
		}
		clients.Wait()
		if led, terms := c.led(); fmt.Sprint(led) != "[3 3 3 3 3]" || terms > termsBefore+5 {
			t.Errorf("after %d elections the nodes lead %v groups", terms-termsBefore, led)
		}
	})
}

func TestOnlyANodeThatIsFarLaterThanTheOthersShedsItsLeading(t *testing.T) {
	for name, test := range map[string]struct {
		late  []NodeID
		lasts time.Duration
		want  int
	}{
		"one is starved": {[]NodeID{1}, time.Minute, 0},
		"all are busy":   {everyone, time.Minute, 2},
		"one was paused": {[]NodeID{1}, probeInterval, 2},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, roomy, func(c *cluster) {
				c.addGroups(9)
				time.Sleep(wellPeerTicks * probeInterval)
				began := time.Now()
				c.starved.Store(new(func(id NodeID) bool { return among(id, test.late...) && time.Since(began) < test.lasts }))
				for second := 2; second <= 10; second++ {
					time.Sleep(time.Until(began.Add(time.Duration(second) * time.Second)))
					if led, _ := c.led(); led[0] != test.want {
						t.Fatalf("after %d s the nodes lead %v groups", second, led)
					}
				}
			})
		})
	}
}

// The others would elect another if they could. They must not leave the group without the one that it has.
func TestASlowLeaderGoesOnIfTheOthersCannotDoWithoutIt(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, others := c.settle()
		c.kill(others[0], others[1])
		term := c.status(leader).Term
		c.starved.Store(new(func(id NodeID) bool { return id == leader }))
		time.Sleep(10 * time.Second)
		if slow, s := c.node(others[2]).Slow(leader), c.status(leader); !slow || s.Term != term || s.Phase != Leader {
			t.Errorf("slow: %v. It led in term %d, and now is %+v", slow, term, s)
		}
		c.mustSave(others[2], 3)
	})
}
