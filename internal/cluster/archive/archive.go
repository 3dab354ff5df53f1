// Package archive keeps a node's saved reports on disk, for years.
//
// History is a sequence of opaque deposits, at most one for each entry of a
// group's log, and can be looked up by the minutes that a deposit concerns. It is
// no part of a snapshot, so it is written once, and is never all in memory.
package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api/topology"
)

// ErrClosed is returned by the shelves of a closed archive.
var ErrClosed = errors.New("the archive is closed")

// An Archive holds the shelves of all of one node's groups.
type Archive struct {
	db    *pebble.DB
	dir   string
	fatal func(error)
	// broken is the first failure. It is for good: a deposit may be missing, so
	// no later Sync may succeed and let the log that holds it be cut.
	broken atomic.Pointer[error]
	broke  chan struct{} // closed once broken is set

	shelves sync.Map // group to *Shelf

	mu     sync.Mutex
	closed bool
	users  sync.WaitGroup
}

// Open opens or creates the archive in dir. If the disk later fails or proves
// corrupt, fatal is called once, on a goroutine of its own.
func Open(fs vfs.FS, dir string, fatal func(error)) (*Archive, error) {
	a := &Archive{dir: dir, fatal: fatal, broke: make(chan struct{})}
	options := &pebble.Options{
		FS:                 shieldedFS{fs, a},
		FormatMajorVersion: pebble.FormatValueSeparation,
		CacheSize:          8 << 20,
		MemTableSize:       16 << 20,
		MaxOpenFiles:       500,
		Logger:             logger{a},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { _ = a.fail(err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = a.fail(info.Details) },
		},
	}
	// Reports are packed already.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	// Deposits go into files of their own, which compactions do not rewrite.
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: 1 << 10, MaxBlobReferenceDepth: 100,
			RewriteMinimumAge: time.Hour, TargetGarbageRatio: 0.2,
		}
	}
	db, err := a.open(options)
	if err != nil {
		return nil, err
	}
	a.db = db
	if err := a.checkBlobFiles(fs); err != nil {
		return nil, errors.Join(a.explain(err), db.Close())
	}
	if err := a.verify(); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return a, nil
}

// checkBlobFiles fails if a file of deposits is gone. Pebble would open without it, and panic at the first read.
func (a *Archive) checkBlobFiles(fs vfs.FS) error {
	for file := range a.db.DebugCurrentVersion().BlobFiles.All() {
		_, err := fs.Stat(fs.PathJoin(a.dir, file.Physical.FileNum.String()+".blob"))
		// A compaction may have deleted it meanwhile.
		if now, live := a.db.DebugCurrentVersion().BlobFiles.Lookup(file.FileID); err != nil && live && now == file.Physical.FileNum {
			return err
		}
	}
	return nil
}

// verify loads the mark of every shelf and counts its deposits, which reads only their keys.
func (a *Archive) verify() error {
	it, err := a.db.NewIter(nil)
	if err != nil {
		return a.explain(err)
	}
	for ok := it.First(); ok && err == nil; {
		s := a.Shelf(topology.GroupID(binary.BigEndian.Uint16(it.Key())))
		err = s.verify(a.db)
		ok = it.SeekGE(s.key(kindSynced + 1))
	}
	if err := errors.Join(err, it.Close()); err != nil {
		return a.explain(err)
	}
	return a.failure()
}

// open gives up at the first failure. Pebble does not: it flushes what it has
// recovered before it returns, and on a full disk tries that for ever.
func (a *Archive) open(options *pebble.Options) (*pebble.DB, error) {
	var db *pebble.DB
	opened := make(chan error)
	go func() {
		var err error
		db, err = pebble.Open(a.dir, options)
		select {
		case opened <- err:
		case <-a.broke:
			if err == nil {
				_ = db.Close() // its failure has been told
			}
		}
	}()
	select {
	case err := <-opened:
		if err != nil {
			return nil, a.explain(err)
		}
		return db, nil
	case <-a.broke:
		return nil, a.failure()
	}
}

// Shelf returns one group's history.
func (a *Archive) Shelf(group topology.GroupID) *Shelf {
	s, _ := a.shelves.LoadOrStore(group, &Shelf{archive: a, group: group, markLock: make(chan struct{}, 1)})
	return s.(*Shelf)
}

// Close waits for calls in progress, and closes the archive.
func (a *Archive) Close() error {
	a.mu.Lock()
	again := a.closed
	a.closed = true
	a.mu.Unlock()
	if again {
		return nil
	}
	a.users.Wait()
	return a.db.Close()
}

// use runs f while the store is open and sound. Any error of f's breaks it.
func (a *Archive) use(f func(*pebble.DB) error) error {
	if err := a.enter(); err != nil {
		return err
	}
	defer a.users.Done()
	if err := f(a.db); err != nil {
		return a.fail(err)
	}
	return a.failure() // see shieldedFS
}

func (a *Archive) enter() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.closed {
		return ErrClosed
	}
	if err := a.failure(); err != nil {
		return err
	}
	a.users.Add(1)
	return nil
}

func (a *Archive) failure() error {
	if err := a.broken.Load(); err != nil {
		return *err
	}
	return nil
}

func (a *Archive) fail(err error) error {
	err = a.explain(err)
	if a.broken.CompareAndSwap(nil, &err) {
		close(a.broke)
		go a.fatal(err)
	}
	return a.failure()
}

func (a *Archive) explain(err error) error {
	return fmt.Errorf("report history in %s: %w; make room on the disk or replace it, "+
		"and if it is damaged start the node on an empty data folder, which the others refill", a.dir, err)
}

// logger keeps Pebble quiet, and from ending the process unannounced.
type logger struct{ a *Archive }

func (logger) Infof(string, ...any)  {}
func (logger) Errorf(string, ...any) {}
func (l logger) Fatalf(format string, args ...any) {
	_ = l.a.fail(fmt.Errorf(format, args...))
}
