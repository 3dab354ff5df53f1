package multiraft

import (
	"sync/atomic"
	"testing"
	"time"

	"prearm/protocol/wire"
)

// appended reports whether a message is a leader's append, and whether that is only a heartbeat.
func (m message) appended() (ok, heartbeat bool) {
	if m.method != methodAppend || m.reply {
		return false, false
	}
	r := wire.NewReader(m.body)
	return true, isHeartbeat(readEntries(&r, readAddress(&r).from))
}

func TestHeartbeatsGoOnlyToAFollowerThatTakesNoAppends(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		c.mustSave(leader, 1)
		starved := f[0]
		var toStarved, toOthers atomic.Int64
		c.net.hold(func(m message) bool {
			ok, heartbeat := m.appended()
			if heartbeat && m.to == starved {
				toStarved.Add(1)
			} else if heartbeat {
				toOthers.Add(1)
			}
			return ok && !heartbeat && m.to == starved
		})
		time.Sleep(4 * raftTimeout)
		if n := toOthers.Load(); n > 0 {
			t.Errorf("%d heartbeats went to followers that took appends", n)
		}
		if n := toStarved.Load(); n < 8 {
			t.Errorf("in four of its timeouts, a follower that took no appends had %d heartbeats", n)
		}
	})
}

// The library is told that a skipped heartbeat was answered.
func TestSkippedHeartbeatsKeepNoLeaderInOffice(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, _ := c.settle()
		c.net.split(leader)
		c.await("it to resign", heartbeatSkipInterval+raftTimeout+probeInterval, func() bool { return c.status(leader).Phase != Leader })
	})
}
