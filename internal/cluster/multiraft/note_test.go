package multiraft

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api/topology"
	"prearm/internal/cluster/locker"
	"prearm/internal/sys/depth"
)

// A boot is one run of a machine: its memory, and its clock.
type boot struct {
	id     uint64
	memory *vfs.MemFS
	lost   time.Duration
}

func newBoot() boot { return boot{id: rand.Uint64(), memory: vfs.NewCrashableMem()} }

// frozen returns a copy that no process writes to.
func (b boot) frozen() boot {
	b.memory = b.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
	return b
}

type lockerMesh struct {
	*port
	c *cluster
}

func (m lockerMesh) Reachable(id NodeID) bool {
	p := m.c.node(m.id)
	return p != nil && p.reaches(id)
}

func (m lockerMesh) Ahead(id NodeID) (uint64, time.Duration, bool) {
	own, peer := m.c.node(m.id), m.c.node(id)
	if own == nil || peer == nil {
		return 0, 0, false
	}
	return peer.boot.id, own.boot.lost - peer.boot.lost, true
}

func (m lockerMesh) WallAhead(NodeID) time.Duration {
	if own := m.c.node(m.id); own != nil {
		return own.boot.lost
	}
	return 0
}

func (c *cluster) openLocker(p *process, disk vfs.FS, layout func() topology.Topology) (err error) {
	c.mu.Lock()
	if p.boot = c.boots[p.port.id]; p.boot.memory == nil {
		p.boot = newBoot()
	}
	c.mu.Unlock()
	p.locker, err = locker.Open(locker.Config{
		Mesh: lockerMesh{p.port, c}, Topology: layout, Disk: Storage{disk, "raft"}.Folder(), Memory: p.boot.memory, Path: "notes",
		Log: slog.New(slog.DiscardHandler), Fatal: func(err error) { p.fatal <- err },
	})
	return err
}

// end kills the nodes' processes, all at once. Their machines stay up.
func (c *cluster) end(ids ...NodeID) {
	for _, id := range ids {
		if p := c.node(id); p != nil && p.port.alive.Err() == nil {
			c.crash(p, vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
			c.setBoot(id, p.boot)
		}
	}
	for _, id := range ids {
		c.reap(id)
	}
}

func (c *cluster) setBoot(id NodeID, b boot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.boots[id] = b.frozen()
}

// stop ends the nodes cleanly, all at once. Their machines stay up.
func (c *cluster) stop(ids ...NodeID) {
	var stopping sync.WaitGroup
	for _, id := range ids {
		if p := c.node(id); p != nil {
			stopping.Go(func() {
				p.Close(group)
				p.locker.Leave()
			})
		}
	}
	stopping.Wait()
	c.end(ids...)
}

// reboot ends the nodes cleanly, and erases their machines' memory.
func (c *cluster) reboot(ids ...NodeID) {
	c.stop(ids...)
	for _, id := range ids {
		c.setBoot(id, newBoot())
	}
}

// Each restart is of node 3 among others, whose disk may come back old or empty at that very moment.
func TestOrdinaryRestartsNeedNobody(t *testing.T) {
	type ending = func(*cluster, ...NodeID)
	plays := map[string]func(c *cluster, end ending, spoil func()){
		"one is dead, and two restart together": func(c *cluster, end ending, spoil func()) {
			c.kill(5)
			c.mustSave(1, 40)
			end(c, 3, 4)
			spoil()
			c.start(3, 4)
		},
		"two are dead, and the rest restart without waiting": func(c *cluster, end ending, spoil func()) {
			c.kill(1, 2)
			c.mustSave(4, 40)
			for _, id := range []NodeID{3, 4, 5} {
				if end(c, id); id == 3 {
					spoil()
				}
				c.start(id)
				time.Sleep(probeInterval / 2)
			}
		},
		"two are dead, and two restarts overlap": func(c *cluster, end ending, spoil func()) {
			c.kill(1, 2)
			c.mustSave(4, 40)
			end(c, 3)
			spoil()
			time.Sleep(5 * time.Second)
			end(c, 4)
			c.start(4)
			time.Sleep(5 * time.Second)
			c.start(3)
		},
		"two die, and a third process with them": func(c *cluster, _ ending, spoil func()) {
			c.end(3)
			c.kill(1, 2)
			spoil()
			c.start(3)
		},
		"all end, and one never returns": func(c *cluster, _ ending, spoil func()) {
			c.stop(everyone...)
			spoil()
			c.start(1, 2, 3, 4)
		},
	}
	for name, play := range plays {
		for how, end := range map[string]ending{"crash": (*cluster).end, "stop": (*cluster).stop, "reboot": (*cluster).reboot} {
			for _, disk := range []string{"sound", "old", "empty"} {
				t.Run(name+"/"+how+"/"+disk, func(t *testing.T) {
					inCluster(t, tiny, func(c *cluster) {
						c.settle()
						old := c.image(3)
						c.mustSave(1, 20)
						play(c, end, func() {
							if disk != "sound" {
								c.disks[3] = map[string]*vfs.MemFS{"old": old, "empty": vfs.NewCrashableMem()}[disk]
							}
						})
						if !c.save(4, quietStartDelay+time.Second) {
							t.Fatalf("the group waits:%s", c)
						}
						c.recover()
					})
				})
			}
		}
	}
}

// cutOff parts nodes from the rest, and drops what an earlier cut has held back.
func (c *cluster) cutOff(side ...NodeID) {
	c.net.drop()
	c.net.hold(func(m message) bool { return among(m.from, side...) != among(m.to, side...) })
}

// mustWait has nodes 1 and 2 die, which alone hold some reports. The other three must then save nothing.
func (c *cluster) mustWait() {
	c.t.Helper()
	c.kill(1, 2)
	c.cutOff()
	c.start(3, 4, 5)
	if c.save(4, 10*time.Second) {
		c.t.Error("a log that lacks saved reports was elected")
	}
	c.recover()
}

// saveBriefly has nodes 1, 2 and 3 save a report that 4 and 5 never get, too quickly for a pledge.
func (c *cluster) saveBriefly() {
	c.t.Helper()
	c.net.drop()
	c.net.hold(func(m message) bool {
		return among(m.from, 4, 5) != among(m.to, 4, 5) && m.method != methodProbe && m.method != "locker.hand"
	})
	c.mustSave(3, 3)
}

// In each history node 3 helps to save reports that 4 and 5 lack, and comes back with a disk from before that.
func TestNoNoteExcusesAnOldDisk(t *testing.T) {
	aside := func(c *cluster) (*vfs.MemFS, boot) {
		c.end(3)
		return c.image(3), c.boots[3].frozen()
	}
	for name, play := range map[string]func(*cluster){
		"the machine stays up": func(c *cluster) {
			disk := c.image(3)
			c.saveBriefly()
			c.end(3)
			c.disks[3] = disk
		},
		"it led": func(c *cluster) {
			c.kill(1, 2)
			c.mustSave(3, 1)
			c.await("node 3 to lead", time.Minute, func() bool {
				c.node(3).Replica(group).campaign(0)
				time.Sleep(time.Second)
				return c.status(3).Phase == Leader
			})
			c.net.hold(func(m message) bool { return m.method == methodTakeOver })
			c.start(1, 2)
			c.settle()
			disk := c.image(3)
			c.saveBriefly()
			c.end(3)
			c.disks[3] = disk
		},
		"a clone ran on another machine": func(c *cluster) {
			disk, machine := aside(c)
			c.setBoot(3, newBoot())
			c.cutOff(5)
			c.start(3)
			c.await("the census", 3*time.Second, func() bool { return c.status(3).CaughtUp })
			c.saveBriefly()
			c.end(3)
			c.disks[3], c.boots[3] = disk, machine
		},
		"a snapshot brings back the memory too": func(c *cluster) {
			disk, machine := c.image(3), c.node(3).boot.frozen()
			c.saveBriefly()
			c.end(3)
			machine.lost += 2 * time.Second
			c.disks[3], c.boots[3] = disk, machine
		},
		"a note that was left with a peer has been used": func(c *cluster) {
			c.stop(3)
			disk, machine := c.image(3), c.boots[3].frozen()
			c.setBoot(3, newBoot())
			c.net.hold(func(m message) bool { return m.method != methodProbe && among(m.from, 4, 5) != among(m.to, 4, 5) })
			c.start(3)
			c.saveBriefly()
			c.end(3)
			c.disks[3], c.boots[3] = disk, machine
		},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, roomy, func(c *cluster) {
				c.settle()
				time.Sleep(time.Second)
				play(c)
				c.mustWait()
			})
		})
	}
}

// All five move to other machines. Three then go back, to notes that vouch for each other, and only node 3 with an old disk.
func TestAVoucherWhoseDiskHasRunElsewhereIsNotTrusted(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.settle()
		time.Sleep(time.Second)
		c.end(everyone...)
		disk, machines := c.image(3), maps.Clone(c.boots)
		for _, id := range everyone {
			c.setBoot(id, newBoot())
		}
		c.start(everyone...)
		c.settle()
		c.saveBriefly()
		c.end(everyone...)
		c.disks[3] = disk
		for _, id := range []NodeID{3, 4, 5} {
			c.boots[id] = machines[id]
		}
		c.mustWait()
	})
}

// Nodes 3 and 4 both go back to old machines and disks. Node 5 knows that of 4, but missed the move of 3.
func TestAVoucherThatIsDoubtedVouchesForNobody(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.settle()
		time.Sleep(time.Second)
		disks, machines := map[NodeID]*vfs.MemFS{}, map[NodeID]boot{}
		for _, id := range []NodeID{4, 3} {
			c.end(id)
			disks[id], machines[id] = c.image(id), c.boots[id].frozen()
			c.setBoot(id, newBoot())
			if id == 3 {
				c.cutOff(5)
			}
			c.start(id)
			c.await("the census", 3*time.Second, func() bool { return c.status(id).CaughtUp })
			time.Sleep(time.Second)
		}
		c.net.hold(func(m message) bool {
			return m.from == 5 || m.to == 5 || m.to == 1 && m.method == methodAppend || m.from == 1 && m.method == methodVote
		})
		if c.status(2).Leader == 1 {
			c.node(2).Replica(group).campaign(0)
			time.Sleep(time.Second)
		}
		c.mustSave(2, 3)
		c.end(3, 4)
		c.kill(2)
		maps.Copy(c.disks, disks)
		maps.Copy(c.boots, machines)
		c.cutOff()
		c.start(3, 4)
		if c.save(5, 10*time.Second) {
			t.Error("a log that lacks saved reports was elected")
		}
		c.recover()
	})
}

// Node 3 pledges to 4 and 5 and crashes. If it then went on with 1 and 2 alone, the pledge would excuse a later run.
func TestANoteDoesNotOutliveAPledge(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.settle()
		c.cutOff(1, 2)
		c.awaitPledges(3)
		c.end(3)
		disk := c.image(3)
		c.net.hold(func(m message) bool { return m.method != methodProbe && (m.from == 3 || m.to == 3) })
		time.Sleep(3 * time.Second)
		c.cutOff(4, 5)
		c.start(3)
		if !c.save(3, 5*time.Second) {
			c.waitsFor(3, "only copy", 4, 5)
			c.recover()
			return
		}
		c.rollBack(3, disk)
		c.mustWait()
	})
}

func TestAClaimThatComesLateIsRefused(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.settle()
		rep := c.node(1).Replica(group)
		before := rep.elector.askPeerStatus(c.t.Context(), 1)
		if !rep.sendClaim(1, before, holders{7}) || rep.sendClaim(1, before, holders{9}) {
			t.Error("a claim undid one that was made after it")
		}
	})
}

// Before each fault, some nodes are ended in any way, and come back on this machine, another, or one that is put back to a snapshot.
func TestRandomRestartsLoseNothing(t *testing.T) {
	for seed := range depth.Choose(2, 24, 1000) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			others, disks := map[NodeID]boot{}, map[NodeID]*vfs.MemFS{}
			sabotage(t, seed, func(s *saboteur) {
				var ids []NodeID
				for _, i := range s.Perm(len(everyone))[:1+s.IntN(3)] {
					ids = append(ids, everyone[i])
				}
				[]func(...NodeID){s.end, s.end, s.stop, s.reboot}[s.IntN(4)](ids...)
				id := ids[0]
				switch mayAge, here := s.damaged[id] || len(s.damaged) < 2, cmp.Or(s.boots[id], newBoot()); s.IntN(6) {
				case 0: // a clone takes over
					others[id], disks[id] = here, s.image(id)
					s.setBoot(id, newBoot())
				case 1: // a snapshot is taken
					here.lost += 2 * time.Second
					others[id], disks[id] = here.frozen(), s.image(id)
				case 2, 3:
					if b, ok := others[id]; ok && mayAge {
						s.rollBack(id, disks[id])
						s.boots[id], s.damaged[id] = b, true
						delete(others, id)
					}
				case 4:
					if mayAge {
						s.rollBack(id, s.old[id])
						s.boots[id], s.damaged[id] = here, true
					}
				}
				s.start(ids...)
				time.Sleep(time.Duration(s.IntN(2500)) * time.Millisecond)
			})
		})
	}
}
