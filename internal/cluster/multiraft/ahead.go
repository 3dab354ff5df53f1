package multiraft

import (
	"context"
	"slices"
	"sync"

	"github.com/hashicorp/raft"

	"prearm/api/topology"
)

// The library has a leader sync an entry before sending it, so a commit would
// wait for two syncs in turn, one of them always the leader's. Here the leader
// syncs while its followers do, and any three disks are enough (Ongaro's thesis,
// 10.2.1). The library takes the leader's copy for synced, so it is told of no
// follower's until that is true, or three followers have theirs (promise 4).

// An eagerLog lets a leader's entries run ahead of its disk. Every other write
// waits for them, so a seat that has taken an entry from another has none ahead.
type eagerLog struct {
	*logStore
	flushing chan struct{}

	aheadMu sync.Mutex
	ahead   []*raft.Log // follow the entries on disk, and leave only once there
}

func (l *eagerLog) unsynced() []*raft.Log {
	l.aheadMu.Lock()
	defer l.aheadMu.Unlock()
	return l.ahead
}

// runAhead takes entries that flush will write, unless too many wait already.
func (l *eagerLog) runAhead(entries []*raft.Log) bool {
	l.aheadMu.Lock()
	defer l.aheadMu.Unlock()
	size := 0
	for _, e := range l.ahead {
		size += len(e.Data) + entryOverhead
	}
	if size > maxAhead {
		return false
	}
	for _, e := range entries {
		l.ahead = append(l.ahead, &raft.Log{Index: e.Index, Term: e.Term, Type: e.Type, Data: e.Data})
	}
	return true
}

// flush returns once the entries that were ahead are synced.
func (l *eagerLog) flush() error {
	l.flushing <- struct{}{}
	defer func() { <-l.flushing }()
	entries := l.unsynced()
	if len(entries) == 0 {
		return nil
	}
	if err := l.logStore.StoreLogs(entries); err != nil {
		return err
	}
	l.aheadMu.Lock()
	defer l.aheadMu.Unlock()
	l.ahead = slices.Clone(l.ahead[len(entries):])
	return nil
}

func (l *eagerLog) last() position {
	if ahead := l.unsynced(); len(ahead) > 0 {
		e := ahead[len(ahead)-1]
		return position{e.Term, e.Index}
	}
	return l.logStore.last()
}

func (l *eagerLog) LastIndex() (uint64, error) { return l.last().index, nil }

func (l *eagerLog) GetLog(index uint64, entry *raft.Log) error {
	if ahead := l.unsynced(); len(ahead) > 0 && index-ahead[0].Index < uint64(len(ahead)) {
		*entry = *ahead[index-ahead[0].Index]
		return nil
	}
	return l.logStore.GetLog(index, entry)
}

func (l *eagerLog) StoreLog(entry *raft.Log) error { return l.StoreLogs([]*raft.Log{entry}) }

func (l *eagerLog) StoreLogs(entries []*raft.Log) error {
	if err := l.flush(); err != nil {
		return err
	}
	return l.logStore.StoreLogs(entries)
}

func (l *eagerLog) DeleteRange(from, to uint64) error {
	if err := l.flush(); err != nil {
		return err
	}
	return l.logStore.DeleteRange(from, to)
}

// leaderLog is the library's view of the log.
type leaderLog struct {
	*eagerLog
	g *Replica
}

var _ raft.LogStore = leaderLog{}

func (s leaderLog) StoreLog(entry *raft.Log) error { return s.StoreLogs([]*raft.Log{entry}) }

func (s leaderLog) StoreLogs(entries []*raft.Log) error {
	r, last := s.g.reign.Load(), entries[len(entries)-1].Index
	if r == nil {
		return s.eagerLog.StoreLogs(entries)
	}
	for !s.runAhead(entries) {
		if err := s.flush(); err != nil {
			return err
		}
	}
	s.g.work.Go(func() {
		if s.flush() == nil { // or else the seat has been silenced
			r.copies.note(s.g.seat, last)
		}
	})
	return nil
}

// copies says how far each seat has synced a leader's log.
type copies struct {
	mu      sync.Mutex
	through [topology.Voters]uint64
	changed chan struct{} // nil if nobody waits
}

func (c *copies) note(seat int, index uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.through[seat] = max(c.through[seat], index)
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

// await returns once the leader has synced an entry, or three seats have.
func (c *copies) await(ctx context.Context, leader int, index uint64) error {
	for {
		c.mu.Lock()
		sorted := c.through
		slices.Sort(sorted[:])
		if c.through[leader] >= index || sorted[tolerated] >= index {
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
