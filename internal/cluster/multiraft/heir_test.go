package multiraft

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api/topology"
)

// atEachSyncOfACopy cuts the heir's power at each sync of its copy in turn. Two disks are wiped,
// and only the leaver's has the last reports. All but the leaver are left stopped.
func atEachSyncOfACopy(t *testing.T, then func(*cluster)) {
	for _, chain := range []string{"whole", "broken"} {
		for sync := range int64(6) {
			t.Run(fmt.Sprint(chain, sync), func(t *testing.T) {
				t.Parallel()
				inCluster(t, tiny, func(c *cluster) {
					c.mustSave(1, 40)
					time.Sleep(3 * time.Second)
					c.beginMove()
					leader, _ := c.settle()
					others := except(leader, 5)
					c.net.hold(func(m message) bool {
						return m.method != methodProbe && m.from == leader && among(m.to, others[1:]...)
					})
					c.mustSave(leader, 3)
					heir, syncs := c.node(6), new(atomic.Int64)
					c.onSync(6, "", func() error {
						if syncs.Add(1) > sync {
							c.crash(heir, vfs.CrashCloneCfg{})
						}
						return nil
					})
					if chain == "broken" {
						c.kill(5)
					}
					c.stage(topology.Pass)
					c.wipe(leader, others[0])
					c.start(5)
					time.Sleep(3 * time.Second)
					c.kill(6, others[1], others[2]) // so that the appends that were held are lost
					c.net.heal()
					time.Sleep(time.Second)
					then(c)
				})
			})
		}
	}
}

func TestAnHeirThatLosesPowerCopiesAgain(t *testing.T) {
	atEachSyncOfACopy(t, (*cluster).recover)
}

func TestHalfACopyElectsNoShorterLog(t *testing.T) {
	atEachSyncOfACopy(t, func(c *cluster) {
		c.kill(5)
		c.start(1, 2, 3, 4, 6)
		c.save(6, 5*time.Second)
		c.start(5)
		c.recover()
	})
}

// A wiped heir that has served hears of the move's beginning before it hears of the pass.
func TestAWipedHeirIsNotMarkedAgain(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		c.mustSave(1, 3)
		c.beginMove()
		begun := *c.layout.Load()
		c.stage(topology.Pass)
		c.settle()
		c.wipe(1, 2, 6)
		until := time.Now().Add(2 * time.Second)
		c.must(c.launch(6, func() topology.Topology {
			if time.Now().Before(until) {
				return begun
			}
			return *c.layout.Load()
		}))
		time.Sleep(3 * time.Second)
		c.start(1, 2)
		time.Sleep(5 * time.Second)
		c.waitsFor(1, "3 of the five disks", 1, 2, 6)
	})
}

func TestHalfACopyElectsNoShorterLogOnceTheMoveHasEnded(t *testing.T) {
	atEachSyncOfACopy(t, func(c *cluster) {
		c.stage(topology.End)
		c.kill(5)
		c.start(1, 2, 3, 4, 6)
		if c.save(6, 5*time.Second) {
			c.recover()
		}
	})
}
