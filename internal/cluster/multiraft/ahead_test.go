package multiraft

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/internal/sys/depth"
)

// These attack the leader's running ahead of its own disk.

// copiesOf counts the disks that would hold an entry if all power failed now.
func (c *cluster) copiesOf(index uint64, entry string) (copies int) {
	var images []*vfs.MemFS
	for _, id := range everyone {
		images = append(images, c.image(id))
	}
	for _, disk := range images {
		err := Storage{disk, "raft"}.Reader().Entries(group, func(at uint64, data []byte) error {
			if at == index && string(data) == entry {
				copies++
			}
			return nil
		})
		if err != nil {
			c.t.Error(err)
		}
	}
	return copies
}

// The disks are read at the very moment of the answer, so a missing sync needs
// no later fault to show. No disk forgets here, and no log is cut.
func TestWhatIsCalledSavedIsOnThreeDisksAlready(t *testing.T) {
	for seed := range depth.Choose(3, 24, 600) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inCluster(t, limits{logBytes: 1 << 30, logEntries: 1 << 30, trailing: 4, segment: 4 << 10}, func(c *cluster) {
				random := rand.New(rand.NewPCG(uint64(seed), 1))
				c.net.jitter.Store(int64(seed%3) * int64(20*time.Millisecond))
				c.settle()
				var judging sync.Mutex
				judged := 0
				c.onSaved = func(index uint64, entry string) {
					copies := c.copiesOf(index, entry)
					judging.Lock()
					defer judging.Unlock()
					judged++
					if copies < 3 {
						t.Errorf("%q was called saved on %d disks", entry, copies)
					}
				}
				stop := c.load(2)
				defer stop()
				for range 20 {
					c.upset(random)
					time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
				}
				stop()
				c.slowDown(0, everyone...)
				c.recover()
				if judged < 10 {
					t.Errorf("only %d reports were saved", judged)
				}
			})
		})
	}
}

// upset gives every disk a new speed, the leader's often the worst, and cuts off or restarts some nodes.
func (c *cluster) upset(random *rand.Rand) {
	order := slices.Clone(everyone)
	random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	leader := c.status(order[4]).Leader
	switch random.IntN(8) {
	case 0, 1, 2:
		c.net.split(order[:2]...)
	case 3:
		c.net.split(leader)
	case 4:
		c.kill(leader)
		c.start(everyone...)
	default:
		c.net.heal()
	}
	for _, id := range everyone {
		c.slowDown(time.Duration(random.IntN([]int{2, 30, 300}[random.IntN(3)]))*time.Millisecond, id)
	}
	c.slowDown(time.Duration(random.IntN(900))*time.Millisecond, leader)
}

// The deposed leader has entries in memory that match its successor's, so the
// library finds nothing to write for them.
func TestADeposedLeaderVouchesForNothingThatItHasNotSynced(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		deposed, f := c.settle()
		c.onSync(deposed, ".wal", func() error { time.Sleep(10 * time.Second); return nil })
		c.mustSave(f[0], 3)
		c.await("another to lead", 3*time.Second, func() bool { return among(c.status(f[0]).Leader, f...) })
		leader := c.status(f[0]).Leader
		c.net.split(except(deposed, leader)[:2]...)
		c.onSaved = func(index uint64, entry string) {
			if copies := c.copiesOf(index, entry); copies < 3 {
				t.Errorf("%q was called saved on %d disks", entry, copies)
			}
		}
		c.save(leader, 5*time.Second)
		c.slowDown(0, deposed)
		c.recover()
	})
}

// Two followers acknowledge an entry and lose their disks. Their census must
// learn of it from the leader's memory, for the leader will count their word.
func TestACensusHearsOfEntriesThatAreNotSyncedYet(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		amnesiacs, late, ignorant := f[:2], f[2], f[3]
		c.slowDown(10*time.Second, leader)
		lengthy := func(m message) bool { return m.method == methodAppend && !m.reply && len(m.body) > 100 }
		c.net.hold(func(m message) bool { return lengthy(m) && among(m.to, late, ignorant) })
		entry := fmt.Sprintf("%100s", "the report")
		proposal := c.node(leader).Replica(group).Propose([]byte(entry))
		time.Sleep(probeInterval / 2)

		c.net.hold(lengthy)
		c.wipe(amnesiacs...)
		c.start(amnesiacs...)
		c.await("the census", 2*time.Second, func() bool { return c.status(f[0]).Phase != Census && c.status(f[1]).Phase != Census })
		c.net.hold(func(m message) bool { return lengthy(m) && m.to != late })
		index, err := proposal.Wait()
		c.must(err)
		c.saved[index.(uint64)] = entry

		c.net.split(leader, late)
		if c.save(ignorant, 5*time.Second) {
			t.Error("a log that lacks a saved report was elected")
		}
		c.slowDown(0, leader)
		c.recover()
	})
}
