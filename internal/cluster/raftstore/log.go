package raftstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hashicorp/raft"
	wal "github.com/hashicorp/raft-wal"

	"prearm/protocol/wire"
)

const (
	// maxCached is how many bytes of the newest entries are kept in memory.
	maxCached = 2 << 20
	// entryOverhead is counted for each entry in memory, so that small ones add up.
	entryOverhead = 1 << 10
)

// A logStore is raft-wal with a checksum on each entry and the newest in memory.
type logStore struct {
	wal     *wal.WAL
	guard   Guard
	writing chan struct{} // held for a write: snapshots cut the log while it grows

	// segmentSyncs counts the syncs that changes of segments have begun, and
	// syncsAtLastWrite is that count as the last write began.
	segmentSyncs     atomic.Uint64
	syncsAtLastWrite uint64

	mu          sync.Mutex
	first       uint64     // zero if the log is empty
	end         Position   // likewise
	recent      []raft.Log // ends at end
	recentBytes int
}

func (l *logStore) FirstIndex() (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.first, nil
}

func (l *logStore) last() Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.end
}

func (l *logStore) has(index uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return index != 0 && l.first <= index && index <= l.end.Index
}

func (l *logStore) GetLog(index uint64, entry *raft.Log) error {
	if l.readCached(index, entry) {
		return nil
	}
	if !l.has(index) {
		return raft.ErrLogNotFound
	}
	if l.read(index, entry) == nil {
		return nil
	}
	// It may have been cut meanwhile. Look again, with no write under way.
	l.writing <- struct{}{}
	defer func() { <-l.writing }()
	if !l.has(index) {
		return raft.ErrLogNotFound
	}
	if err := l.read(index, entry); err != nil {
		// The library would panic on an error. The replica is silenced instead, so
		// this blank is never sent or applied.
		l.guard.Fail(fmt.Errorf("reading entry %d of the log: %w", index, err))
		*entry = raft.Log{Index: index, Type: raft.LogNoop}
	}
	return nil
}

func (l *logStore) readCached(index uint64, entry *raft.Log) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if index > l.end.Index || l.end.Index-index >= uint64(len(l.recent)) {
		return false
	}
	*entry = l.recent[len(l.recent)-1-int(l.end.Index-index)]
	return true
}

// read takes an entry from disk. raft-wal checks only its last batch, and only
// at start, and its decoder can panic on damaged bytes.
func (l *logStore) read(index uint64, entry *raft.Log) (err error) {
	defer func() {
		if recover() != nil {
			err = errCorrupt
		}
	}()
	if err := l.wal.GetLog(index, entry); err != nil {
		return err
	}
	if entry.Index != index || !bytes.Equal(entry.Extensions, entryChecksum(entry)) {
		return errCorrupt
	}
	entry.Extensions = nil
	return nil
}

func entryChecksum(e *raft.Log) []byte {
	head := append(wire.Fixed(wire.Fixed(nil, e.Index), e.Term), byte(e.Type))
	return binary.BigEndian.AppendUint32(nil, checksum(head, e.Data))
}

func (l *logStore) StoreLogs(entries []*raft.Log) error {
	summed := make([]*raft.Log, len(entries))
	for i, e := range entries {
		summed[i] = &raft.Log{Index: e.Index, Term: e.Term, Type: e.Type, Data: e.Data, Extensions: entryChecksum(e)}
	}
	return l.write("writing the log", func() error {
		if err := l.wal.StoreLogs(summed); err != nil {
			return err
		}
		l.cache(entries)
		return nil
	})
}

func (l *logStore) cache(entries []*raft.Log) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range entries {
		l.first = cmp.Or(l.first, e.Index)
		l.end = Position{e.Term, e.Index}
		l.recent = append(l.recent, raft.Log{Index: e.Index, Term: e.Term, Type: e.Type, Data: e.Data})
		l.recentBytes += len(e.Data) + entryOverhead
	}
	for l.recentBytes > maxCached && len(l.recent) > len(entries) {
		l.recentBytes -= len(l.recent[0].Data) + entryOverhead
		l.recent[0] = raft.Log{} // so that its data can be freed
		l.recent = l.recent[1:]
	}
}

// DeleteRange cuts entries from the start or the end of the log.
func (l *logStore) DeleteRange(from, to uint64) error {
	return l.write("cutting the log", func() error {
		if err := l.wal.DeleteRange(from, to); err != nil {
			return err
		}
		return l.readEnds()
	})
}

// readEnds finds the log's ends on disk.
func (l *logStore) readEnds() error {
	var end raft.Log
	first, last, err := l.span()
	if err == nil && last > 0 {
		err = l.read(last, &end)
	}
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.first = first
	l.end = Position{end.Term, end.Index}
	l.recent = nil
	l.recentBytes = 0
	return nil
}

// span returns zeros if the log is empty.
func (l *logStore) span() (first, last uint64, err error) {
	first, errFirst := l.wal.FirstIndex()
	last, errLast := l.wal.LastIndex()
	if first == 0 || last < first {
		first = 0
		last = 0
	}
	return first, last, errors.Join(errFirst, errLast)
}

func (l *logStore) write(what string, f func() error) error {
	l.writing <- struct{}{}
	defer func() { <-l.writing }()
	// raft-wal changes segments in the background, and this write may have to wait for it.
	before := l.syncsAtLastWrite
	l.syncsAtLastWrite = l.segmentSyncs.Load()
	syncs := func() uint64 { return 1 + l.segmentSyncs.Load() - before }
	return l.guard.Foreground(what, syncs, f)
}

// dropDamaged drops the entries that cannot be trusted, at start, and returns how
// many came after the snapshot. Without them the disk is merely old.
func (l *logStore) dropDamaged(snapshot Position) (lost uint64, err error) {
	first, last, err := l.span()
	if err != nil || last == 0 {
		return 0, err
	}
	// Entries before the snapshot's own are only for followers. Checking them
	// would slow every start, so they go.
	if first < snapshot.Index {
		if err := l.wal.DeleteRange(first, snapshot.Index-1); err != nil {
			return 0, err
		}
		first = snapshot.Index
	}
	sound := first
	for ; first <= snapshot.Index+1 && sound <= last; sound++ {
		if valid, err := l.isValid(sound, snapshot); err != nil {
			return 0, fmt.Errorf("reading entry %d of the log: %w", sound, err)
		} else if !valid {
			break
		}
	}
	if sound <= last {
		lost = last + 1 - max(sound, snapshot.Index+1)
		if err := l.wal.DeleteRange(sound, last); err != nil {
			return 0, err
		}
	}
	return lost, l.readEnds()
}

// isValid reports whether an entry is intact, and not of a log that the snapshot overruled.
// It fails if the disk does: that says nothing of the entry, which may be a saved report's last copy.
func (l *logStore) isValid(index uint64, snapshot Position) (bool, error) {
	var entry raft.Log
	err := l.read(index, &entry)
	if _, failed := errors.AsType[syscall.Errno](err); failed {
		return false, err
	}
	return err == nil && (entry.Term == snapshot.Term || entry.Term > snapshot.Term && index > snapshot.Index), nil
}
