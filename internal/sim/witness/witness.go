// Package witness records when a node's disk synced each report. It sits between the node and its file
// system, sees only writes and syncs, and trusts nothing that the node says. The same code serves real
// and virtual time.
//
// Every report is committed through Raft's log, so only the log's segment files
// are watched. While the node runs, the witness only copies bytes; [Read] finds
// the reports in them afterwards.
package witness

import (
	"encoding/binary"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/internal/sim/history"
)

// A sync log has one block for each sync: the time at which the sync returned
// (8 bytes, nanoseconds since 1970), a length (8 bytes), and the bytes that had
// been written to the file since its previous sync.
const blockHeader = 16

// Watch returns fs with a witness that appends a block to log before each sync
// returns. So a node cannot act on a sync that the log lacks, even if it is
// killed. The log must take concurrent writes whole, as a file does.
func Watch(fs vfs.FS, log io.Writer) vfs.FS {
	return watchedFS{fs, &syncLog{log, time.Now()}}
}

type syncLog struct {
	io.Writer
	opened time.Time
}

// now is time as a history keeps it: one reading of the wall clock, carried on by the monotonic one.
func (l *syncLog) now() history.Time { return history.At(l.opened).Add(time.Since(l.opened)) }

type watchedFS struct {
	vfs.FS
	log *syncLog
}

func isSegment(name string) bool { return strings.HasSuffix(name, ".wal") }

func (fs watchedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !isSegment(name) {
		return file, err
	}
	return &watchedFile{File: file, log: fs.log, block: make([]byte, blockHeader)}, nil
}

// OpenReadWrite counts all that the file holds as written and not yet synced,
// because a process that was killed leaves its writes in the page cache.
func (fs watchedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, opts...)
	if err != nil || !isSegment(name) {
		return file, err
	}
	held, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<62))
	if err != nil {
		_ = file.Close() // the read's error says more
		return nil, err
	}
	return &watchedFile{File: file, log: fs.log, block: append(make([]byte, blockHeader), held...)}, nil
}

type watchedFile struct {
	vfs.File
	log *syncLog

	mu     sync.Mutex
	block  []byte // room for the header, and then what is not yet synced
	logged int    // bytes that have left the block
}

func (f *watchedFile) WriteAt(p []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(p, offset)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.block = append(f.block, p[:n]...)
	return n, err
}

func (f *watchedFile) Sync() error     { return f.witness(f.File.Sync) }
func (f *watchedFile) SyncData() error { return f.witness(f.File.SyncData) }

// witness logs the bytes that were written before the sync began.
func (f *watchedFile) witness(sync func() error) error {
	f.mu.Lock()
	written := f.logged + len(f.block)
	f.mu.Unlock()
	if err := sync(); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	end := written - f.logged // another sync may have taken them
	if end <= blockHeader {
		return nil
	}
	f.logged += end - blockHeader
	binary.BigEndian.PutUint64(f.block, uint64(f.log.now()))
	binary.BigEndian.PutUint64(f.block[8:], uint64(end-blockHeader))
	_, err := f.log.Write(f.block[:end])
	f.block = append(f.block[:blockHeader], f.block[end:]...)
	return err
}
