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
