package raftstore

import (
	"slices"
	"sync"

	"github.com/hashicorp/raft"
)

// maxAhead is how many bytes a leader may have yet to sync. Beyond them it waits.
const maxAhead = 16 << 20

// An EagerLog lets a leader's entries run ahead of its disk. Every other write
// waits for them, so a replica that has taken an entry from another has none ahead.
type EagerLog struct {
	*logStore
	flushing chan struct{}

	aheadMu sync.Mutex
	ahead   []*raft.Log // follow the entries on disk, and leave only once there
}

func (l *EagerLog) unsynced() []*raft.Log {
	l.aheadMu.Lock()
	defer l.aheadMu.Unlock()
	return l.ahead
}

// RunAhead takes entries that Flush will write, unless too many wait already.
func (l *EagerLog) RunAhead(entries []*raft.Log) bool {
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

// Flush returns once the entries that were ahead are synced.
func (l *EagerLog) Flush() error {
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

func (l *EagerLog) last() Position {
	if ahead := l.unsynced(); len(ahead) > 0 {
		e := ahead[len(ahead)-1]
		return Position{e.Term, e.Index}
	}
	return l.logStore.last()
}

// LastIndex counts the entries that are not synced yet.
func (l *EagerLog) LastIndex() (uint64, error) { return l.last().Index, nil }

// GetLog reads an entry, synced or not.
func (l *EagerLog) GetLog(index uint64, entry *raft.Log) error {
	if ahead := l.unsynced(); len(ahead) > 0 && index-ahead[0].Index < uint64(len(ahead)) {
		*entry = *ahead[index-ahead[0].Index]
		return nil
	}
	return l.logStore.GetLog(index, entry)
}

// StoreLog is StoreLogs for one entry.
func (l *EagerLog) StoreLog(entry *raft.Log) error { return l.StoreLogs([]*raft.Log{entry}) }

// StoreLogs returns once the entries, and all that were ahead, are synced.
func (l *EagerLog) StoreLogs(entries []*raft.Log) error {
	if err := l.Flush(); err != nil {
		return err
	}
	return l.logStore.StoreLogs(entries)
}

// DeleteRange cuts entries from the start or the end of the log, after a Flush.
func (l *EagerLog) DeleteRange(from, to uint64) error {
	if err := l.Flush(); err != nil {
		return err
	}
	return l.logStore.DeleteRange(from, to)
}
