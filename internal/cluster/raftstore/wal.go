package raftstore

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api/topology"
	"prearm/internal/sys/overlap"
)

const (
	// maxSyncs may be under way at once. On a slow disk they begin up to maxSyncGap apart.
	maxSyncs   = 32
	maxSyncGap = 100 * time.Millisecond
	// maxUnsynced is how many bytes leaders may run ahead of their own disk.
	maxUnsynced = 64 << 20
)

var errClosed = errors.New("the log is closed")

// A WAL is a node's write-ahead log: one series of files for the entries and votes of all
// its groups, so that one sync serves them all. Each group sees its own part as a [Log].
type WAL struct {
	// Damaged says that this start found records to be bad or gone that may have been acknowledged.
	Damaged bool

	era uint64   // is drawn again whenever that happens
	tip vfs.File // see tipFile

	folder      Folder
	guard       WALGuard
	segmentSize int

	ctx     context.Context // nil if it is only read
	stop    context.CancelFunc
	work    sync.WaitGroup
	wake    chan struct{}
	spare   chan *segment // the next file, made ahead so that no write waits for that
	filled  chan rotation
	buffers sync.Pool

	mu       sync.Mutex // also guards every Log
	logs     map[topology.GroupID]*Log
	unopened map[topology.GroupID]map[uint64]scanned // by life
	sealed   []*segment
	current  *segment
	open     *Batch // takes new records
	latest   *Batch // the last that was begun
	unsynced int
}

// A Batch is the records of one write and one sync. Batches end in order.
type Batch struct {
	wal     *WAL
	records []byte
	segment *segment // nil until it is begun
	offset  int

	written, done chan struct{}
	err           error
}

// A place is where a record is.
type place struct {
	batch        *Batch
	offset, size int
}

// ReadWAL reads the log of a node that is not running. Nothing on the disk is changed, by it
// or by the stores that are opened on it, and it need not be closed.
func ReadWAL(f Folder) (*WAL, error) {
	w := newWAL(f)
	return w, w.scan()
}

func newWAL(f Folder) *WAL {
	w := &WAL{folder: f, logs: map[topology.GroupID]*Log{}, unopened: map[topology.GroupID]map[uint64]scanned{}}
	w.buffers.New = func() any { return new([]byte) }
	return w
}

// OpenWAL reads a node's log, or creates it. A file takes no more once it has segmentSize bytes.
func OpenWAL(f Folder, guard WALGuard, segmentSize int) (*WAL, error) {
	if err := f.create(); err != nil {
		return nil, err
	}
	w, err := ReadWAL(f)
	if err == nil {
		err = f.parent().sync() // a killed process may have only made this folder, or a replica's beside it
	}
	if err == nil {
		err = w.resume()
	}
	if err != nil {
		return nil, err
	}
	w.guard, w.segmentSize = guard, segmentSize
	w.wake, w.spare, w.filled = make(chan struct{}, 1), make(chan *segment, 1), make(chan rotation, 1)
	w.ctx, w.stop = context.WithCancel(context.Background())
	next := w.current.number + 1
	w.work.Go(func() { w.runUpkeep(next) })
	w.work.Go(func() { overlap.Run(w.ctx, w.wake, overlap.Limits{Running: maxSyncs, Gap: maxSyncGap}, w.begin) })
	return w, nil
}

func (w *WAL) readOnly() bool { return w.ctx == nil }

// Close waits for the writes under way. Records that nobody has waited for may be left out.
func (w *WAL) Close() error {
	w.stop()
	w.work.Wait()
	err := errors.Join(w.current.file.Close(), w.tip.Close())
	select {
	case s := <-w.spare:
		return errors.Join(err, s.file.Close())
	case r := <-w.filled:
		return errors.Join(err, r.full.file.Close())
	default:
		return err
	}
}

// Forget frees the records of a group whose folder has been removed.
func (w *WAL) Forget(group topology.GroupID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.logs, group)
	delete(w.unopened, group)
}

// add puts a record in the next batch. The caller holds w.mu.
func (w *WAL) add(r record) place {
	if w.open == nil {
		w.open = &Batch{wal: w, records: *w.buffers.Get().(*[]byte), written: make(chan struct{}), done: make(chan struct{})}
	}
	b := w.open
	offset := len(b.records)
	b.records = r.append(b.records)
	w.unsynced += len(b.records) - offset
	return place{b, offset, len(b.records) - offset}
}

// begin closes the open batch, and returns the work of saving it.
func (w *WAL) begin() func() {
	w.mu.Lock()
	defer w.mu.Unlock()
	b, before := w.open, w.latest
	if b == nil {
		return nil
	}
	w.open, w.latest = nil, b
	if w.current.size >= w.segmentSize && len(w.spare) > 0 {
		w.filled <- rotation{w.current, b}
		w.current = <-w.spare
	}
	b.segment, b.offset = w.current, w.current.size
	w.current.size += len(b.records)
	return func() { w.save(b, before) }
}

func (w *WAL) save(b, before *Batch) {
	defer close(b.done)
	b.err = w.guard.Foreground("writing the log", func() error {
		if before != nil {
			<-before.written
		}
		_, err := b.segment.file.WriteAt(b.records, int64(b.offset))
		close(b.written)
		if err != nil {
			return err
		}
		return b.segment.sync()
	})
	if before != nil {
		// The kernel reports a lost page to one sync only, so no batch counts after one has failed.
		<-before.done
		b.err = cmp.Or(before.err, b.err)
	}
	if b.err == nil {
		b.err = w.guard.Background("writing the log", func() error { return w.saveTip(b) })
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.unsynced -= len(b.records)
	w.buffers.Put(new(b.records[:0]))
	b.records = nil
}

// Wait has the batch written, and returns once it and all before it are synced. A nil batch is.
func (b *Batch) Wait(ctx context.Context) error {
	if b.synced() {
		return nil
	}
	select {
	case b.wal.wake <- struct{}{}:
	default:
	}
	select {
	case <-b.done:
		return b.err
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-b.wal.ctx.Done():
		return errClosed
	}
}

func (b *Batch) synced() bool {
	if b == nil || b.done == nil { // the latter was read at the start
		return true
	}
	select {
	case <-b.done:
		return b.err == nil
	default:
		return false
	}
}

// flush returns once every record so far is synced.
func (w *WAL) flush(ctx context.Context) error {
	if w.readOnly() {
		return nil
	}
	w.mu.Lock()
	last := cmp.Or(w.open, w.latest)
	w.mu.Unlock()
	return last.Wait(ctx)
}

// AwaitRoom waits for the disk, if it is far behind.
func (l *Log) AwaitRoom(ctx context.Context) error {
	w := l.wal
	w.mu.Lock()
	full := w.unsynced > maxUnsynced
	w.mu.Unlock()
	if full {
		return w.flush(ctx)
	}
	return nil
}
