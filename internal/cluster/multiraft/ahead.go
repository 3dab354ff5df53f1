package multiraft

import (
	"context"
	"slices"
	"sync"

	"github.com/hashicorp/raft"

	"prearm/api/topology"
	"prearm/internal/cluster/raftstore"
)

// The library has a leader sync an entry before sending it, so a commit would
// wait for two syncs in turn, one of them always the leader's. Here the leader
// syncs while its followers do, and any three disks are enough (Ongaro's thesis,
// 10.2.1). The library takes the leader's copy for synced, so it is told of no
// follower's until that is true, or three followers have theirs (promise 4).

// leaderLog is the library's view of the log.
type leaderLog struct {
	*raftstore.EagerLog
	rep *Replica
}

var _ raft.LogStore = leaderLog{}

func (l leaderLog) StoreLog(entry *raft.Log) error { return l.StoreLogs([]*raft.Log{entry}) }

func (l leaderLog) StoreLogs(entries []*raft.Log) error {
	lead := l.rep.leadership.Load()
	if lead == nil {
		return l.EagerLog.StoreLogs(entries)
	}
	for !l.RunAhead(entries) {
		if err := l.Flush(); err != nil {
			return err
		}
	}
	last := entries[len(entries)-1].Index
	l.rep.work.Go(func() {
		if l.Flush() == nil { // or else the replica has been silenced
			lead.copies.note(l.rep.seat, last)
		}
	})
	return nil
}

// syncedCopies says how far each seat has synced a leader's log.
type syncedCopies struct {
	mu      sync.Mutex
	through [topology.Voters]uint64
	changed chan struct{} // nil if nobody waits
}

func (c *syncedCopies) note(seat int, index uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.through[seat] = max(c.through[seat], index)
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

// await returns once the leader has synced an entry, or three replicas have.
func (c *syncedCopies) await(ctx context.Context, leader int, index uint64) error {
	for {
		c.mu.Lock()
		sorted := c.through
		slices.Sort(sorted[:])
		if c.through[leader] >= index || sorted[maxFaults] >= index {
			c.mu.Unlock()
			return nil
		}
		if c.changed == nil {
			c.changed = make(chan struct{})
		}
		changed := c.changed
		c.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return ErrNotLeader
		}
	}
}
