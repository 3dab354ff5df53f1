package multiraft

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestAFollowerHearsOfACommitFromTheNextEntryOrSoonAfter(t *testing.T) {
	inCluster(t, roomy, func(c *cluster) {
		const entries, beat = 50, 2 * probeInterval
		group := c.addGroups(1)[0]
		leader, _ := c.node(1).Leader(group)
		var calls atomic.Int64
		c.net.hold(func(m message) bool { return !m.reply && m.method == methodAppend && calls.Add(1) < 0 })
		for range entries {
			_, err := c.node(leader).Replica(group).Propose([]byte("entry")).Wait()
			c.must(err)
			time.Sleep(beat)
		}
		const rollCalls = entries * beat / (rollCallTicks * probeInterval) // of the other group, which is idle
		if got, most := calls.Load(), 4*int64(entries+rollCalls+1); got > most {
			t.Errorf("%d entries took %d calls, want at most %d", entries, got, most)
		}
		time.Sleep(busyTicks*probeInterval - beat + probeInterval/2)
		for _, id := range everyone {
			if got, want := c.node(id).Replica(group).lastApplied(), c.node(leader).Replica(group).lastApplied(); got != want {
				t.Errorf("node %d has applied %v, and the leader %v", id, got, want)
			}
		}
	})
}
