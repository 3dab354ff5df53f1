package multiraft

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"prearm/internal/cluster/archive"
	"prearm/internal/sys/depth"
)

const poison = "poison"

// A symptom is what a bug does on meeting the poison.
type symptom func(c *cluster)

func panics(*cluster)  { panic("index out of range") }
func hangs(c *cluster) { <-c.net.ctx.Done() }

// plant gives the nodes a bug, and cures the others.
func (c *cluster) plant(s symptom, ids ...NodeID) {
	c.bug.Store(new(func(id NodeID, entry []byte) []byte {
		if string(entry) == poison && among(id, ids...) {
			s(c)
		}
		return entry
	}))
}

// poison sends the poison through a node once, and returns its leader's answer.
func (c *cluster) poison(leader NodeID) error {
	_, err := c.node(leader).Replica(group).Propose([]byte(poison)).Wait()
	return err
}

// awaitHalt returns the entry at which all the nodes have halted.
func (c *cluster) awaitHalt(ids ...NodeID) Halt {
	c.t.Helper()
	c.await("the seats to halt", 20*time.Second, func() bool {
		return !slices.ContainsFunc(ids, func(id NodeID) bool { return c.status(id).Phase != Halted })
	})
	return *c.status(ids[0]).Halt
}

// skip asks every running node, until one that leads has answered.
func (c *cluster) skip(index uint64) (err error) {
	c.t.Helper()
	c.await("a leader to answer", 20*time.Second, func() bool {
		return slices.ContainsFunc(everyone, func(id NodeID) bool {
			if c.node(id) == nil {
				return false
			}
			err = c.node(id).Skip(group, index)
			return !errors.Is(err, ErrNotLeader)
		})
	})
	return err
}

func (c *cluster) refusesToSkip(index uint64, why string) {
	c.t.Helper()
	err := c.skip(index)
	if _, refused := errors.AsType[Refusal](err); !refused || !strings.Contains(err.Error(), why) {
		c.t.Fatalf("skipping entry %d gave %v, not a refusal that says %q:%s", index, err, why, c)
	}
}

// poisoned returns the nodes whose history holds the poison.
func (c *cluster) poisoned() (ids []NodeID) {
	for _, id := range everyone {
		c.must(c.node(id).archive.Shelf(group).Deposits(0, math.MaxUint64, func(b archive.Deposit) error {
			if string(b.Data) == poison {
				ids = append(ids, id)
			}
			return nil
		}))
	}
	return slices.Compact(ids)
}

// The harness fails a test if any node stops, or if two machines differ at any entry.
func TestAnEntryThatNobodyCanApplyIsSkippedByAll(t *testing.T) {
	for name, symptom := range map[string]symptom{"panic": panics, "not finished": hangs} {
		for size, limits := range map[string]limits{"replaying": roomy, "with snapshots": tiny} {
			t.Run(name+"/"+size, func(t *testing.T) {
				inCluster(t, limits, func(c *cluster) {
					c.plant(symptom, everyone...)
					c.mustSave(1, 30)
					leader, followers := c.settle()
					away, running := followers[0], except(followers[0])
					c.kill(away)
					stop := c.load(4)
					if err := c.poison(leader); !errors.Is(err, ErrNotLeader) {
						t.Fatalf("the poison's proposer was told %v", err)
					}
					halt := c.awaitHalt(running...)
					if !strings.Contains(halt.Cause, name) {
						t.Errorf("the cause is %q", halt.Cause)
					}
					time.Sleep(time.Minute) // far longer than a disk may stall

					// Neither a restart nor a change of leader loses the proof.
					c.kill(leader)
					c.start(leader, away)
					c.awaitHalt(everyone...)
					c.kill(away)

					c.refusesToSkip(halt.Index-1, "is halted at entry")
					c.must(c.skip(halt.Index))
					c.mustSave(leader, 3)
					stop()
					c.recover()
					c.kill(everyone...)
					c.recover()
					if ids := c.poisoned(); len(ids) > 0 {
						t.Errorf("nodes %v hold the poison", ids)
					}
				})
			})
		}
	}
}

// It is away while the entry is skipped, and comes back able to apply it.
func TestAMendedNodeSkipsWhatTheOthersDid(t *testing.T) {
	for name, backlog := range map[string]int{"warned by the same append": 0, "warned too late": 100} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, roomy, func(c *cluster) {
				leader, followers := c.settle()
				mended, others := followers[0], except(followers[0])
				c.kill(mended)
				c.plant(hangs, others...)
				rep := c.node(leader).Replica(group)
				rep.Propose([]byte(poison))
				for range backlog {
					rep.Propose(fmt.Appendf(nil, "%*s", maxAppend/64, "queued behind it")) // so that they take two appends
				}
				c.must(c.skip(c.awaitHalt(others...).Index))
				c.mustSave(leader, 3)
				c.recover()
				if ids := c.poisoned(); len(ids) > 0 {
					t.Errorf("nodes %v hold the poison", ids)
				}
			})
		})
	}
}

// Three replicas finish the entry late and take snapshots, just before it is skipped.
// All three must be refilled, though only two others can apply the log.
func TestThreeReplicasThatAppliedASkippedEntryAreRefilled(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.misled.Store(true)
		c.mustSave(1, 5)
		leader, f := c.settle()
		late, finish := f[:3], make(chan struct{})
		c.bug.Store(new(func(id NodeID, entry []byte) []byte {
			switch {
			case string(entry) != poison:
			case among(id, late...):
				<-finish
			default:
				panics(c)
			}
			return entry
		}))
		c.net.hold(func(m message) bool { return m.method == methodPeerStatus }) // so that none of the three campaigns
		c.node(leader).Replica(group).Propose([]byte(poison))
		halt := c.awaitHalt(everyone...)
		close(finish)
		for _, id := range late {
			c.node(id).Replica(group).growth.overdue.Store(true)
			c.await("a snapshot", 5*time.Second, func() bool { return c.status(id).Snapshot >= halt.Index })
		}
		// No leader asks for this skip. It takes seats that were held, and then lost the hold with their disks.
		rep := c.node(leader).Replica(group)
		_, err := rep.proposeRecord(rep.leadership.Load(), record{skip, halt.Index}).Wait()
		c.must(err)
		c.awaitHalt(late...)
		// Two that each counted the other as a copy could be emptied at once (promise 4).
		for i, id := range late {
			a := c.node(id).Replica(group)
			b := c.node(late[(i+1)%len(late)]).Replica(group)
			if !a.heldFor(b.seat).Before(b.store.Last()) && !b.heldFor(a.seat).Before(a.store.Last()) {
				t.Errorf("seats %d and %d each count the other as a copy", a.seat, b.seat)
			}
		}
		c.recover()
		if ids := c.poisoned(); len(ids) > 0 || len(c.refilled()) != len(late) {
			t.Errorf("nodes %v hold the poison, and %v were refilled", ids, c.refilled())
		}
	})
}

func TestAConfirmedEntryIsNeverSkipped(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, followers := c.settle()
		c.plant(panics, followers...)
		c.must(c.poison(leader))
		halt := c.awaitHalt(followers...)
		c.refusesToSkip(halt.Index, "nothing to skip")

		// The only node that could apply it comes back with the bug too.
		c.kill(leader)
		c.plant(panics, everyone...)
		c.start(leader)
		c.awaitHalt(everyone...)
		c.refusesToSkip(halt.Index, "may have applied entry")

		c.kill(everyone...)
		c.plant(panics)
		c.recover()
		if ids := c.poisoned(); len(ids) != len(everyone) {
			t.Errorf("only nodes %v hold the entry", ids)
		}
	})
}

func TestALeaderThatAloneCannotApplyAnEntryIsReplaced(t *testing.T) {
	for name, symptom := range map[string]symptom{"panic": panics, "hang": hangs} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, tiny, func(c *cluster) {
				leader, followers := c.settle()
				c.plant(symptom, leader)
				_ = c.poison(leader)
				if !c.save(leader, time.Second) {
					t.Fatalf("nobody took over:%s", c)
				}
				// The halted seat still makes up a majority.
				c.kill(followers[:2]...)
				c.mustSave(leader, 30)
				c.kill(leader)
				c.plant(symptom)
				c.recover()
			})
		})
	}
}

func TestASlowEntryCostsOnlyTime(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		leader, _ := c.settle()
		c.plant(func(*cluster) { time.Sleep(2 * stuckWriteTicks * probeInterval) }, everyone...)
		defer c.load(4)()
		_ = c.poison(leader)
		c.awaitHalt(everyone...)
		time.Sleep(2 * stuckWriteTicks * probeInterval)
		c.mustSave(leader, 3)
		for _, id := range everyone {
			c.await("every seat to go on", time.Second, func() bool { return c.status(id).CaughtUp })
		}
		if ids := c.poisoned(); len(ids) != len(everyone) {
			t.Errorf("only nodes %v hold the slow entry", ids)
		}
	})
}

func TestAMachineCannotForgeARecord(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, _ := c.settle()
		if _, err := c.node(leader).Replica(group).Propose(record{skip, 2}.encode()).Wait(); !errors.Is(err, errReserved) {
			t.Errorf("it was told %v", err)
		}
	})
}

// The bug comes and goes on any nodes, as versions do, and the operator skips whenever a leader allows it.
func TestNoSkipLosesAConfirmedEntryUnderRandomFaults(t *testing.T) {
	var skips atomic.Int64
	t.Run("seeds", func(t *testing.T) {
		for seed := range depth.Choose(2, 24, 600) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				inCluster(t, tiny, func(c *cluster) {
					c.misled.Store(true) // a node may apply what the others go on to skip
					c.settle()
					stop := c.load(3)
					dice := rand.New(rand.NewPCG(uint64(seed), 0))
					for range 40 {
						c.meddle(dice, &skips)
						time.Sleep(time.Duration(dice.IntN(1500)) * time.Millisecond)
					}
					stop()
					c.plant(panics)
					c.kill(everyone...)
					c.start(everyone...)
					c.awaitAgreement()
					c.recover()
				})
			})
		}
	})
	if skips.Load() == 0 {
		t.Error("nothing was ever skipped")
	}
}

// meddle takes one random step.
func (c *cluster) meddle(dice *rand.Rand, skips *atomic.Int64) {
	id := everyone[dice.IntN(len(everyone))]
	symptom := []symptom{panics, hangs, func(*cluster) { time.Sleep(3 * time.Second) }}[dice.IntN(3)]
	switch dice.IntN(10) {
	case 0:
		c.plant(symptom, everyone...)
	case 1:
		c.plant(symptom, slices.DeleteFunc(slices.Clone(everyone), func(NodeID) bool { return dice.IntN(3) == 0 })...)
	case 2:
		c.kill(id)
	case 3, 4:
		c.start(everyone...)
	case 5:
		c.saveEntry(id, poison, time.Second)
	case 6: // the poison is confirmed, and then every node goes back to a version with the bug
		c.plant(symptom)
		c.saveEntry(id, poison, time.Second)
		c.kill(everyone...)
		c.plant(symptom, everyone...)
		c.start(everyone...)
	default:
		for _, id := range everyone {
			if halt := c.status(id).Halt; halt != nil && c.node(id).Skip(group, halt.Index) == nil {
				skips.Add(1)
			}
		}
	}
}

// One seat is cut off while all five are halted at a slow entry. The others skip it, and on that seat it finishes.
// If the seat is then sent a snapshot, it never meets the skip.
func TestASeatThatMissesASkipKeepsNothingOfTheEntry(t *testing.T) {
	for name, limits := range map[string]limits{"sent a snapshot": tiny, "sent the log": roomy} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, limits, func(c *cluster) {
				c.misled.Store(true)
				c.mustSave(1, 5)
				leader, followers := c.settle()
				away := followers[0]
				c.plant(func(*cluster) { time.Sleep(20 * time.Second) }, everyone...)
				_ = c.poison(leader)
				halt := c.awaitHalt(everyone...)
				c.net.split(away)
				time.Sleep(time.Second) // so that the append which the cut holds back is not the skip's
				c.must(c.skip(halt.Index))
				c.mustSave(leader, 40)
				time.Sleep(30 * time.Second)
				c.mustSave(leader, 40)

				c.net.heal()
				last := c.status(leader).Applied
				c.await("the seat to catch up", 20*time.Second, func() bool { return c.status(away).Applied >= last })
				if ids := c.poisoned(); len(ids) > 0 {
					t.Errorf("nodes %v have caught up, and their history holds the skipped entry", ids)
				}
				c.kill(away) // its shelf must still be whole
				c.recover()
				c.awaitAgreement()
			})
		})
	}
}

// A halted seat takes no snapshots, and goes on copying the log, so that can grow for days. The cure is to
// restart its node. Opening the seat must not need memory in proportion to the log.
func TestASeatThatWasHaltedForLongOpensInBoundedMemory(t *testing.T) {
	depth.SkipUnlessLong(t)
	const entries, size = 1500, 64 << 10
	inCluster(t, roomy, func(c *cluster) {
		leader, followers := c.settle()
		halted := followers[0]
		c.plant(panics, halted)
		c.must(c.poison(leader))
		c.awaitHalt(halted)
		entry := []byte(strings.Repeat("x", size))
		for range entries {
			_, err := c.node(leader).Replica(group).Propose(entry).Wait()
			c.must(err)
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(5 * time.Second)
		c.plant(panics)
		c.kill(except(halted)...)
		p := c.node(halted)
		p.Close(group)

		live := func() int64 {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			return int64(stats.HeapAlloc)
		}
		var reads, peak atomic.Int64
		before := live()
		p.fault.Store(new(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && reads.Add(1)%200 == 0 {
				peak.Store(max(peak.Load(), live()-before))
			}
			return nil
		}))
		_, err := c.open(p)
		p.fault.Store(nil)
		c.must(err)
		if log := int64(entries * size); peak.Load() > log/2 {
			t.Errorf("opening a log of %d MB held %d MB in memory", log>>20, peak.Load()>>20)
		}
	})
}

// Every node loses power before it has taken a snapshot, and comes back with a version that can apply the entry.
func TestASkippedEntryIsNotTriedAgainAfterARestart(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, _ := c.settle()
		c.plant(panics, everyone...)
		_ = c.poison(leader)
		halt := c.awaitHalt(everyone...)
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second + time.Millisecond))) // just after a look for snapshots
		c.must(c.skip(halt.Index))
		time.Sleep(20 * time.Millisecond)
		c.kill(everyone...)
		c.plant(func(*cluster) { t.Error("the skipped entry was tried") }, everyone...)
		c.recover()
	})
}

// A mended seat catches up, and halts for a skip that only it and the leader hold. The others then apply the entry instead.
func TestASkipThatWasNeverCommittedHaltsNoSeatForGood(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, followers := c.settle()
		late, others := followers[0], followers[1:]
		c.plant(panics, except(late)...)
		c.net.hold(func(m message) bool { return m.method == methodPeerStatus }) // so that it does not campaign
		busy := c.node(late).Replica(group).applying
		busy <- struct{}{}
		_ = c.poison(leader)
		halt := c.awaitHalt(except(late)...)
		c.net.hold(func(m message) bool {
			return m.method == methodPeerStatus || m.method == methodAppend && among(m.to, others...)
		})
		rep := c.node(leader).Replica(group)
		rep.proposeRecord(rep.leadership.Load(), record{skip, halt.Index})
		time.Sleep(100 * time.Millisecond)
		<-busy
		if cause := c.awaitHalt(late).Cause; cause != skipAsked {
			t.Fatalf("the late seat halted because %s", cause)
		}

		c.kill(except(late)...)
		c.plant(panics)
		c.net.split(late) // the held appends are delivered to nobody
		time.Sleep(100 * time.Millisecond)
		c.start(others...)
		time.Sleep(2 * time.Second)
		c.decide(Decision{Stopped: []NodeID{leader, late}})
		c.mustSave(others[0], 1)
		c.recover()
		if ids := c.poisoned(); len(ids) != len(everyone) {
			t.Errorf("only nodes %v hold the entry", ids)
		}
	})
}

// A slow entry finishes on three seats just before it is skipped. They have published it by then, and three
// are enough to put a fleet config in force. Were the other two disks lost now, no right state would be left.
func TestNoSkipLeavesOutWhatAMajorityHasApplied(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.misled.Store(true)
		leader, f := c.settle()
		late, finish := f[:3], make(chan struct{})
		c.bug.Store(new(func(id NodeID, entry []byte) []byte {
			if string(entry) == poison && among(id, late...) {
				<-finish
			} else if string(entry) == poison {
				panics(c)
			}
			return entry
		}))
		c.net.hold(func(m message) bool { return m.method == methodPeerStatus }) // so that none of the three campaigns
		c.node(leader).Replica(group).Propose([]byte(poison))
		halt := c.awaitHalt(everyone...)
		close(finish)
		c.await("three to apply it", time.Second, func() bool { return len(c.poisoned()) == len(late) })
		if c.skip(halt.Index) == nil {
			t.Error("the entry was skipped, though three seats had applied it")
		}
	})
}

// haltSlowly halts every seat at the poison. It finishes on the slow ones once the channel is closed, and fails on the rest.
// The seats cannot survey each other afterwards, so the leader stays.
func (c *cluster) haltSlowly(leader NodeID, slow ...NodeID) (Halt, chan struct{}) {
	finish := make(chan struct{})
	c.bug.Store(new(func(id NodeID, entry []byte) []byte {
		if string(entry) == poison && among(id, slow...) {
			<-finish
		} else if string(entry) == poison {
			panics(c)
		}
		return entry
	}))
	c.net.hold(func(m message) bool { return m.method == methodPeerStatus })
	c.node(leader).Replica(group).Propose([]byte(poison))
	halt := c.awaitHalt(everyone...)
	time.Sleep(time.Second)
	return halt, finish
}

// The entry finishes on three seats after they have said that they are held, and before they have the skip.
func TestAHeldSeatPublishesNoSlowEntry(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		halt, finish := c.haltSlowly(leader, f[:3]...)
		rep := c.node(leader).Replica(group)
		c.must(rep.holdMajority(rep.leadership.Load(), halt.Index))
		close(finish)
		time.Sleep(time.Second)
		if ids := c.poisoned(); len(ids) > 0 {
			t.Errorf("nodes %v were held, and have applied the entry", ids)
		}
		c.must(c.skip(halt.Index))
		c.net.heal()
		c.mustSave(leader, 3)
		c.recover()
	})
}

// No skip follows the hold, because the seats' answers do not come, or the leader dies. The entry has finished meanwhile.
func TestAHoldEndsIfNoSkipFollows(t *testing.T) {
	for _, dies := range []bool{false, true} {
		t.Run(fmt.Sprint("the leader dies: ", dies), func(t *testing.T) {
			inCluster(t, roomy, func(c *cluster) {
				leader, followers := c.settle()
				halt, finish := c.haltSlowly(leader, followers...)
				c.net.hold(func(m message) bool { return m.method == methodHeld || m.method == methodPeerStatus })
				time.AfterFunc(time.Second, func() { close(finish) })
				if rep := c.node(leader).Replica(group); dies {
					rep.proposeRecord(rep.leadership.Load(), record{hold, halt.Index})
					time.Sleep(2 * time.Second)
					c.kill(leader)
				} else {
					c.refusesToSkip(halt.Index, "a skip takes three")
				}
				c.net.heal()
				c.await("the seats to go on", 20*time.Second, func() bool { return c.status(followers[0]).CaughtUp })
				c.mustSave(followers[0], 3)
				c.kill(leader)
				c.plant(panics)
				c.recover()
				if ids := c.poisoned(); len(ids) != len(everyone) {
					t.Errorf("only nodes %v hold the entry", ids)
				}
			})
		})
	}
}
