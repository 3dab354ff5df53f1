package multiraft

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/sys/depth"
)

// The times are virtual: a message takes 0.5 to 10 ms, and the disk none.
func TestALostLeaderIsSoonReplaced(t *testing.T) {
	faults := []struct {
		name   string
		within time.Duration
		strike func(*cluster, NodeID)
	}{
		{"killed", 200 * time.Millisecond, func(c *cluster, id NodeID) { c.kill(id) }},
		{"cut off", 700 * time.Millisecond, func(c *cluster, id NodeID) { c.net.split(id) }},
		{"deaf", 700 * time.Millisecond, func(c *cluster, id NodeID) { c.net.hold(func(m message) bool { return m.to == id }) }},
		{"mute", 700 * time.Millisecond, func(c *cluster, id NodeID) { c.net.hold(func(m message) bool { return m.from == id }) }},
	}
	for _, fault := range faults {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			inCluster(t, roomy, func(c *cluster) {
				c.net.jitter.Store(int64(10 * time.Millisecond))
				var took []time.Duration
				for range depth.Choose(4, 40, 200) {
					leader, followers := c.settle()
					stop := c.load(10)
					time.Sleep(rand.N(time.Second))
					began := time.Now()
					fault.strike(c, leader)
					c.save(followers[0], time.Minute)
					took = append(took, time.Since(began))
					stop()
					c.kill(leader) // so that the nodes' probes fall out of step
					time.Sleep(rand.N(probeInterval))
					c.recover()
				}
				judge(t, took, fault.within)
			})
		})
	}
}

func TestASplitVoteIsNotWaitedOut(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		term := c.status(leader).Term
		time.Sleep(time.Second) // for all the logs to be equal
		c.net.hold(func(m message) bool { return m.method == methodVote })
		began := time.Now()
		c.kill(leader)
		c.first(f, func(s Status) bool { return s.Term > term })
		c.node(f[1]).Replica(group).campaign(term)
		c.net.hold(func(m message) bool {
			return m.method == methodVote && among(m.from, f[0], f[2]) != among(m.to, f[0], f[2])
		})
		time.Sleep(5 * time.Millisecond) // each gets one vote
		c.net.heal()
		c.mustLeadAgain(f[0], term+2, began)
	})
}

func TestAWinnerThatALateRivalDeposesCampaignsAgainAtOnce(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		term := c.status(leader).Term
		c.net.hold(func(m message) bool { return m.method == methodAppend })
		began := time.Now()
		c.kill(leader)
		c.first(f, func(s Status) bool { return s.Phase == Leader })
		c.net.hold(func(m message) bool { return m.method == methodAppend && m.to == f[1] })
		time.Sleep(3 * time.Millisecond) // the rival's log falls behind, so it cannot win
		c.node(f[1]).Replica(group).campaign(term + 1)
		time.Sleep(2 * time.Millisecond)
		c.net.heal()
		c.mustLeadAgain(f[0], term+3, began)
	})
}

func TestVotesOnFullLinksAreWaitedFor(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		term := c.status(leader).Term
		time.Sleep(time.Second) // for all the logs to be equal
		c.slack.Store(int64(4 * time.Second))
		c.net.hold(func(m message) bool { return m.method == methodVote })
		c.kill(leader)
		c.first(f, func(s Status) bool { return s.Term > term })
		time.Sleep(voteTimeout * 8 / 10)
		c.net.heal()
		c.first(f, func(s Status) bool { return s.Phase == Leader })
		if won := c.status(f[0]).Term; won != term+1 {
			t.Errorf("it took %d elections:%s", won-term, c)
		}
	})
}

// first waits until one of the nodes is as wanted, and moves it to the front.
func (c *cluster) first(ids []NodeID, wanted func(Status) bool) {
	for ; ; time.Sleep(time.Millisecond) {
		if i := slices.IndexFunc(ids, func(id NodeID) bool { return wanted(c.status(id)) }); i >= 0 {
			ids[0], ids[i] = ids[i], ids[0]
			return
		}
	}
}

func (c *cluster) mustLeadAgain(via NodeID, leastTerm uint64, began time.Time) {
	c.mustSave(via, 1)
	if took, term := time.Since(began), c.status(via).Term; term < leastTerm || took >= yieldDelay {
		c.t.Errorf("a commit after %v in term %d; want one within %v, in term %d or later:%s", took, term, yieldDelay, leastTerm, c)
	}
}

func TestAReturningNodeLeavesTheLeaderAlone(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		term := c.status(leader).Term
		c.net.split(f[0], f[1])
		c.mustSave(leader, 3)
		time.Sleep(20 * time.Second)
		c.recover()
		c.kill(f[2])
		c.recover()
		// Two of the four cannot hear it, which is not a majority. Every node has lost two links, so none could do better.
		c.breakLinks([2]NodeID{leader, f[0]}, [2]NodeID{leader, f[1]}, [2]NodeID{f[2], f[3]}, [2]NodeID{f[2], f[1]}, [2]NodeID{f[3], f[0]})
		time.Sleep(20 * time.Second)
		c.recover()
		if s := c.status(leader); s.Phase != Leader || s.Term != term {
			t.Errorf("node %d should still lead in term %d:%s", leader, term, c)
		}
	})
}

func TestTwoThatCannotHearTheLeaderDoNotDeposeItButItMakesWay(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		term := c.status(leader).Term
		c.net.hold(func(m message) bool { return m.from == leader && among(m.to, f[0], f[1]) })
		time.Sleep(brokenLinkTicks * probeInterval)
		if s := c.status(leader); s.Phase != Leader || s.Term != term {
			t.Errorf("node %d should still lead in term %d:%s", leader, term, c)
		}
		time.Sleep(18 * time.Second)
		if s := c.status(f[0]); !among(s.Leader, f[2], f[3]) || s.Term != term+1 {
			t.Errorf("one election should have given the lead to a node that all can hear:%s", c)
		}
		c.recover()
	})
}

func TestASurvivorLeadsAfterAMajorityRestarts(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		for range 5 {
			c.mustSave(1, 2)
			leader, f := c.settle()
			c.kill(leader, f[0], f[1])
			c.recover()
			leader, _ = c.settle()
			if !among(leader, f[2:]...) {
				t.Fatalf("a node that has restarted leads:%s", c)
			}
		}
	})
}

func TestALongAbsenceDoesNotSlowTheReturn(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		for range 3 {
			c.kill(f[0])
			c.mustSave(leader, 3)
			time.Sleep(30*time.Second + rand.N(10*time.Second))
			c.start(f[0])
			c.await("it to catch up", quietStartDelay+5*probeInterval, func() bool { return c.status(f[0]).CaughtUp })
		}
	})
}

func TestANodeWithNoSeatFindsTheLeader(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.start(6)
		c.mustSave(6, 1)
		leader, _ := c.settle()
		c.net.split(leader)
		if !c.save(6, 700*time.Millisecond) {
			t.Error("it stayed with a leader that was cut off")
		}
	})
}

func TestAHandlersErrorComesBackOnce(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		_, f := c.settle()
		_, err := c.node(f[0]).AskLeader(c.t.Context(), group, methodBackupHistory, nil)
		if _, ok := errors.AsType[Refusal](err); !ok {
			t.Errorf("got %v, want a refusal", err)
		}
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
		defer cancel()
		if _, err := c.node(f[0]).AskLeader(ctx, 9, "save", nil); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("asking a group that has no leader gave %v", err)
		}
	})
}

func TestProposalsAreBoundedAndNeverHang(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, _ := c.settle()
		c.net.split(leader)
		rep := c.node(leader).Replica(group)
		var waiting []Future
		for range maxPending {
			waiting = append(waiting, rep.Propose([]byte("x")))
		}
		if _, err := rep.Propose([]byte("x")).Wait(); !errors.Is(err, ErrBusy) || rep.Status().Refused != 1 {
			t.Errorf("one too many gave %v, and %d were counted", err, rep.Status().Refused)
		}
		c.node(leader).Close(group)
		for _, f := range append(waiting, rep.Propose(nil)) {
			if _, err := f.Wait(); !errors.Is(err, ErrNotLeader) {
				t.Fatalf("got %v, want %v", err, ErrNotLeader)
			}
		}
	})
}

func TestLeadersAreSpread(t *testing.T) {
	led := map[[2]NodeID]int{} // by first and second choice
	var layout topology.Topology
	for id := range GroupID(20) {
		seats := topology.Seats(slices.Concat(everyone[id%5:], everyone[:id%5]))
		layout.Groups = append(layout.Groups, seats)
		var order [topology.Voters]NodeID
		for seat, node := range seats {
			order[ranks(layout, id)[seat]] = node
		}
		led[[2]NodeID(order[:2])]++
	}
	if len(led) != 20 {
		t.Errorf("twenty groups should make each choice of two nodes once: %v", led)
	}
}

func TestLeadersAreSpreadOverZones(t *testing.T) {
	for _, zones := range []string{"aabbc", "aaabbbccc", "aaaaabbbbbccccc", "abcabcabcabcabc", "aaaaaabbbbccc"} {
		var sites []topology.Site
		for i, zone := range zones {
			name := fmt.Sprint("node", i)
			sites = append(sites, topology.Site{Name: name, Mesh: name + ":1", Gateway: name + ":2", API: name + ":3", Zone: string(zone)})
		}
		layout, err := topology.New(sites, []topology.Region{{Name: "north", Devices: 2_400_000}})
		if err != nil {
			t.Fatal(err)
		}
		led := make([]int, len(sites))
		for id, seats := range layout.Groups {
			for seat, node := range seats {
				if ranks(layout, GroupID(id))[seat] == 0 {
					led[node-1]++
				}
			}
		}
		if slices.Max(led)-slices.Min(led) > 2 {
			t.Errorf("the nodes in %s are the first choice of %v groups", zones, led)
		}
	}
}

func TestLeadersAreSpreadOverAnyNumberOfNodes(t *testing.T) {
	for nodes := 5; nodes <= 30; nodes++ {
		var sites []topology.Site
		for n := range nodes {
			sites = append(sites, topology.Site{Name: fmt.Sprint("n", n), Mesh: fmt.Sprint("h:1", n), Gateway: fmt.Sprint("h:2", n), API: fmt.Sprint("h:3", n)})
		}
		layout, err := topology.New(sites, []topology.Region{{Name: "north", Devices: 100_000 * nodes}})
		if err != nil {
			t.Fatal(err)
		}
		led := map[NodeID]int{}
		for id, seats := range layout.Groups {
			rank := ranks(layout, GroupID(id))
			led[seats[slices.Index(rank[:], 0)]]++
		}
		if most := slices.Max(slices.Collect(maps.Values(led))); most > 3 {
			t.Errorf("of %d nodes with two shards each, one leads %d groups", nodes, most)
		}
	}
}

// By then every seat is ready to campaign as a last resort.
func TestAGroupLongWithoutAMajoritySoonResumes(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.net.jitter.Store(int64(10 * time.Millisecond))
		var took []time.Duration
		for range depth.Choose(4, 40, 200) {
			c.settle()
			c.net.hold(func(message) bool { return true })
			time.Sleep(7*time.Second + rand.N(3*time.Second))
			c.net.heal()
			began := time.Now()
			c.save(1, time.Minute)
			took = append(took, time.Since(began))
		}
		judge(t, took, 700*time.Millisecond)
	})
}

func judge(t *testing.T, took []time.Duration, limit time.Duration) {
	slices.Sort(took)
	t.Logf("to the next commit: median %v, p99 %v, worst %v", took[len(took)/2], took[len(took)*99/100], slices.Max(took))
	if slices.Max(took) > limit {
		t.Errorf("that is over %v", limit)
	}
}

func TestALeaderThatIsCutOffStepsDownInTime(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, _ := c.settle()
		c.net.split(leader)
		c.await("it to resign", leaderTimeout+probeInterval, func() bool { return c.status(leader).Phase != Leader })
	})
}

// breakLinks holds every message between the two nodes of each pair.
func (c *cluster) breakLinks(pairs ...[2]NodeID) {
	c.net.hold(func(m message) bool {
		return slices.Contains(pairs, [2]NodeID{m.from, m.to}) || slices.Contains(pairs, [2]NodeID{m.to, m.from})
	})
}

func TestALeaderWithABrokenLinkMakesWayForOneThatEveryNodeReaches(t *testing.T) {
	for _, clients := range []int{0, 4} {
		for second := range 4 { // which follower is left whole when two links break; or only one does
			t.Run(fmt.Sprint(clients, "-", second), func(t *testing.T) {
				inCluster(t, roomy, func(c *cluster) {
					leader, f := c.settle()
					stop := c.load(clients)
					broken := [][2]NodeID{{leader, f[0]}}
					if second > 0 {
						broken = append(broken, [2]NodeID(slices.Delete(slices.Clone(f[1:]), second-1, second)))
					}
					c.breakLinks(broken...)
					time.Sleep(10 * time.Second)
					term := c.status(f[1]).Term
					time.Sleep(10 * time.Second)
					for _, via := range append(f, leader) {
						if !c.save(via, time.Second) || c.status(via).Term != term {
							t.Errorf("node %d has no lasting leader:%s", via, c)
						}
					}
					stop()
					c.recover()
				})
			})
		}
	}
}

func TestALeaderWithABrokenLinkStaysIfNoOtherCouldDoBetter(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		term := c.status(leader).Term
		c.kill(f[3])
		c.breakLinks([2]NodeID{leader, f[0]}, [2]NodeID{f[1], f[2]})
		for range 20 {
			time.Sleep(time.Second)
			if !c.save(leader, probeInterval) || c.status(leader).Term != term {
				t.Fatalf("it did not stay:%s", c)
			}
		}
		c.recover()
	})
}
