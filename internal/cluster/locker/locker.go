// Package locker keeps a short note for each of a node's groups from one run of the node to the next, and
// not on its disk. So a disk that is put back does not take the notes back with it (promise 6).
//
// A note is in one place at a time. That is the machine's memory, which outlasts a crash of the process (memory.go).
// A node that stops cleanly hands its notes to a peer, which returns them, so they also outlast a reboot (handover.go).
// A note may be lost, but is never copied, and never comes back as it was earlier. journal/notes.md has the argument.
package locker

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api/topology"
	"prearm/internal/cluster/raftstore"
	"prearm/internal/sys/clock"
)

const (
	// MaxNote is the size of the longest note.
	MaxNote = 224
	// maxNotes bounds a locker. One that would pass it refuses to be handed more.
	maxNotes = 8192
	// tick is how often a locker compares clocks, and tries to return its peers' notes.
	tick = 100 * time.Millisecond
)

// Mesh carries calls between nodes.
type Mesh interface {
	Self() topology.NodeID
	Handle(method string, handler func(ctx context.Context, from topology.NodeID, req []byte) ([]byte, error))
	Call(ctx context.Context, to topology.NodeID, method string, req []byte) ([]byte, error)
	Reachable(topology.NodeID) bool
	// Ahead names a peer's monotonic clock, and says how far that is ahead of this node's, if it has been heard in this run.
	Ahead(topology.NodeID) (clockID uint64, by time.Duration, heard bool)
	// WallAhead says how far a peer's wall clock is ahead of this node's monotonic one.
	WallAhead(topology.NodeID) time.Duration
}

// Config is what a Locker needs.
type Config struct {
	Mesh Mesh
	// Topology returns the newest known.
	Topology func() topology.Topology
	// Disk is a folder on the node's disk, in which its starts are counted.
	Disk raftstore.Folder
	// Memory, unless nil, is a file system in the machine's memory. Path is this node's file there, and Boot names the machine's boot.
	Memory vfs.FS
	Path   string
	Boot   []byte
	Log    *slog.Logger
	// Fatal is called if the file can be neither written nor removed. Nothing more is then kept.
	Fatal func(error)
}

type key struct {
	owner topology.NodeID
	group topology.GroupID
}

type item struct {
	key
	start uint64 // the count of its owner's starts, when that last had it
	note  []byte
}

// A Locker holds a node's notes, and those of peers that have stopped. It is safe for concurrent use.
type Locker struct {
	cfg     Config
	self    topology.NodeID
	start   uint64 // this run's number, by the disk
	stop    context.CancelFunc
	work    sync.WaitGroup
	handing chan struct{} // a lock

	mu      sync.Mutex
	items   map[key]item
	written map[topology.GroupID]bool // by this run, which so has no use for an earlier one's note
	memory  *memory                   // nil if there is none
	// doubted is how peers' clocks stood when the notes in memory were written. It is nil once those are trusted.
	doubted   []reading
	readings  []reading // as last recorded
	leaving   bool
	stayUntil time.Time
}

// Open counts a start on the disk, and takes up what the machine's memory holds.
func Open(cfg Config) (*Locker, error) {
	before, err := cfg.Disk.Starts()
	if err != nil {
		return nil, err
	}
	l := &Locker{cfg: cfg, self: cfg.Mesh.Self(), start: before + 1, handing: make(chan struct{}, 1), items: map[key]item{}, written: map[topology.GroupID]bool{}}
	// The notes take the new count first, so that a node which dies here, as on a full disk, loses none.
	if err := errors.Join(l.recall(), cfg.Disk.SaveStarts(l.start)); err != nil {
		l.closeMemory()
		return nil, err
	}
	cfg.Mesh.Handle(methodHand, l.serveHand)
	ctx, stop := context.WithCancel(context.Background())
	l.stop = stop
	l.work.Go(func() {
		for clock.Sleep(ctx, tick) {
			l.compareClocks()
			l.returnNotes(ctx)
		}
	})
	return l, nil
}

// Close stops the locker, and leaves its notes in the machine's memory.
func (l *Locker) Close() {
	l.stop()
	l.work.Wait()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.leaving = true
	l.closeMemory()
}

// Note returns this node's note for a group, or nil. One that is on its way from a peer may come later.
func (l *Locker) Note(group topology.GroupID) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.doubted != nil {
		return nil
	}
	return l.items[key{l.self, group}].note
}

// Keep replaces this node's note for a group, or with nil destroys it. If it fails, a later run may find the older note.
func (l *Locker) Keep(group topology.GroupID, note []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.doubted != nil && note != nil { // a new note cannot share the file with ones that may be from a snapshot
		if err := l.dropAll(); err != nil {
			return err
		}
	}
	l.written[group] = true
	return l.put(item{key{l.self, group}, l.start, note})
}

// accept takes an item from an earlier run or from a peer. The caller holds l.mu.
func (l *Locker) accept(it item) error {
	if it.owner != l.self {
		return l.put(it)
	}
	if l.written[it.group] {
		return nil
	}
	if it.start < l.start-1 { // the disk has had a run since, which the note knows nothing of
		return l.put(item{key: it.key})
	}
	return l.put(item{it.key, l.start, it.note})
}

// put stores an item, or removes it if it has no note. The caller holds l.mu.
func (l *Locker) put(it item) error {
	if l.items[it.key] = it; it.note == nil {
		delete(l.items, it.key)
	}
	if l.memory == nil {
		return nil
	}
	return l.mustWrite(l.memory.put(it))
}

func (l *Locker) dropAll() (err error) {
	for k := range l.items {
		err = errors.Join(err, l.put(item{key: k}))
	}
	l.doubted = nil
	return err
}
