package multiraft

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestEntriesOnASlowLineAreSentOnce(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		if !c.saveEntry(leader, strings.Repeat("x", 4*maxSmallCall), time.Second) {
			t.Fatalf("could not save:%s", c)
		}
		c.settle()
		c.kill(f[0])
		c.wipe(f[0])
		var copies atomic.Int32
		c.net.hold(func(m message) bool {
			large := m.to == f[0] && m.method == methodAppend && len(m.body) > maxSmallCall
			if large {
				copies.Add(1)
			}
			return large
		})
		c.start(f[0])
		time.Sleep(appendTimeout / 2)
		if n := copies.Load(); n != 1 {
			t.Errorf("the entry was sent %d times, want once", n)
		}
		c.recover()
	})
}

// The leader ignores a follower's pleas while a large call is on its way. That must end with the call, and hold up nobody else.
func TestEntriesInALargeCallThatNeverArrivesAreSentAgain(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		leader, f := c.settle()
		var first atomic.Pointer[byte]
		c.net.hold(func(m message) bool {
			large := m.to == f[0] && m.method == methodAppend && len(m.body) > maxSmallCall
			return large && (first.CompareAndSwap(nil, &m.body[0]) || first.Load() == &m.body[0])
		})
		const size = 2 * maxSmallCall
		for _, entry := range []string{strings.Repeat("x", size), "small"} {
			if !c.saveEntry(leader, entry, time.Second) {
				t.Fatalf("could not save:%s", c)
			}
			time.Sleep(2 * reorderTimeout)
		}
		c.kill(f[1])
		c.kill(f[2])
		if !c.saveEntry(leader, "needs that follower", appendTimeout+transferTime(size)) || first.Load() == nil {
			t.Errorf("the follower never got the entry:%s", c)
		}
		c.recover()
	})
}
