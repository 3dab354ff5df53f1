package multiraft

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"prearm/internal/sys/depth"
)

// A seed fixes the faults but not the order of goroutines, so a failure may
// need -count to show again.
func TestRandomFaultsLoseNothing(t *testing.T) {
	for seed := range depth.Choose(4, 48, 2000) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			sabotage(t, seed, func(*saboteur) {})
		})
	}
}

// Slow disks let leaders die with entries sent but not synced.
func TestRandomFaultsOnSlowDisksLoseNothing(t *testing.T) {
	for seed := range depth.Choose(2, 24, 1000) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			sabotage(t, seed, func(s *saboteur) {
				s.slowDown(time.Duration(s.IntN(100))*time.Millisecond, everyone...)
				s.slowDown(time.Duration(s.IntN(2000))*time.Millisecond, s.status(everyone[s.IntN(5)]).Leader)
				time.Sleep(time.Second)
			})
		})
	}
}

// Before half of the faults, two nodes have been cut off for about as long as it takes the others to pledge.
func TestRandomFaultsAmongPledgedSeatsLoseNothing(t *testing.T) {
	for seed := range depth.Choose(0, 12, 500) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			sabotage(t, seed, func(s *saboteur) {
				if s.IntN(2) == 0 {
					order := s.Perm(len(everyone))
					s.start(everyone...)
					s.net.split(everyone[order[0]], everyone[order[1]])
					time.Sleep(time.Duration(pledgeTicks-5+s.IntN(20)) * probeInterval)
				}
			})
		})
	}
}

func sabotage(t *testing.T, seed int, prepare func(*saboteur)) {
	t.Parallel()
	inCluster(t, tiny, func(c *cluster) {
		s := &saboteur{cluster: c, Rand: rand.New(rand.NewPCG(uint64(seed), 0)), damaged: map[NodeID]bool{}, old: map[NodeID]*vfs.MemFS{}}
		c.net.jitter.Store(int64(seed%4) * int64(40*time.Millisecond))
		c.settle()
		for _, id := range everyone {
			s.old[id] = c.image(id)
		}
		stop := c.load(3)
		defer stop()
		for range 25 {
			prepare(s)
			s.strike()
			time.Sleep(time.Duration(s.IntN(2500)) * time.Millisecond)
			s.review()
		}
		stop()
		s.disarm()
		c.recover()
	})
}

// A saboteur does all that the promise allows: anything, so long as no more
// than two disks are old or empty at once.
type saboteur struct {
	*cluster
	*rand.Rand
	damaged map[NodeID]bool
	old     map[NodeID]*vfs.MemFS
}

func (s *saboteur) strike() {
	order := s.Perm(len(everyone))
	a, b := everyone[order[0]], everyone[order[1]]
	if leader := s.status(b).Leader; s.IntN(3) == 0 && !nobody(leader) {
		a = leader
	}
	switch s.IntN(14) {
	case 0:
		s.kill(a)
	case 1:
		s.kill(everyone...)
		s.start(everyone...)
	case 2:
		s.crashInAWrite(a)
	case 3:
		s.net.split(a) // as the others see a pause
	case 4:
		s.net.split(a, b)
	case 5:
		var cut [7][7]bool
		for range 6 {
			cut[1+s.IntN(5)][1+s.IntN(5)] = true
		}
		s.net.hold(func(m message) bool { return cut[m.from][m.to] })
	case 6, 7:
		s.damage(a)
	case 8, 9:
		s.forget(a, b)
	case 10:
		if !s.damaged[a] {
			s.old[a] = s.image(a)
		}
	default:
		s.net.heal()
		s.start(everyone...)
	}
}

// forget lets a bare majority save something, damages one of the three, and
// puts it with the two that missed it.
func (s *saboteur) forget(a, b NodeID) {
	s.net.split(a, b)
	time.Sleep(1500 * time.Millisecond)
	forgetful := except(a, b)[s.IntN(3)]
	s.review()
	s.net.split(a, b, forgetful)
	s.damage(forgetful)
}

func (s *saboteur) damage(id NodeID) {
	wipe := s.IntN(2) == 0
	if !s.damaged[id] && len(s.damaged) == 2 {
		return
	}
	s.damaged[id] = true
	if wipe {
		s.wipe(id)
	} else {
		s.rollBack(id, s.old[id])
	}
	s.start(id)
}

// crashInAWrite cuts the power some writes from now, and keeps a random part
// of what was not synced.
func (s *saboteur) crashInAWrite(id NodeID) {
	var countdown atomic.Int64
	countdown.Store(1 + s.Int64N(60))
	survives := vfs.CrashCloneCfg{UnsyncedDataPercent: s.IntN(3) * 50, RNG: rand.New(rand.NewPCG(s.Uint64(), 0))}
	if p := s.node(id); p != nil {
		p.fault.Store(new(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && countdown.Add(-1) == 0 {
				s.crash(p, survives)
			}
			return nil
		}))
	}
}

func (s *saboteur) disarm() {
	for _, id := range everyone {
		if p := s.node(id); p != nil {
			p.fault.Store(nil)
		}
		s.reap(id)
	}
}

// review takes a node that says it has caught up at its word, and checks it.
func (s *saboteur) review() {
	for _, id := range everyone {
		s.reap(id)
		if s.status(id).CaughtUp {
			s.holds(id, s.node(id).owed)
			delete(s.damaged, id)
		}
	}
}
