package multiraft

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"sync/atomic"

	"prearm/internal/sys/durable"
	"prearm/internal/sys/vfsdisk"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/raft-wal/types"
)

var errCorrupt = errors.New("the checksum does not match")

func checksum(parts ...[]byte) (sum uint32) {
	table := crc32.MakeTable(crc32.Castagnoli) // made once, by the library
	for _, p := range parts {
		sum = crc32.Update(sum, table, p)
	}
	return sum
}

func withChecksum(b []byte) []byte { return binary.BigEndian.AppendUint32(b, checksum(b)) }

func verify(b []byte) ([]byte, error) {
	n := len(b) - crc32.Size
	if n < 0 || checksum(b[:n]) != binary.BigEndian.Uint32(b[n:]) {
		return nil, errCorrupt
	}
	return b[:n], nil
}

// A folder is a directory on a file system that may be a simulated one.
type folder struct {
	fs  vfs.FS
	dir string
}

func (f folder) path(name string) string { return f.fs.PathJoin(f.dir, name) }

func (f folder) sync() error { return durable.SyncDir(vfsdisk.Of(f.fs), f.dir) }

// replace durably swaps a file for one that holds the parts and a checksum.
func (f folder) replace(name string, parts ...[]byte) error {
	sum := binary.BigEndian.AppendUint32(nil, checksum(parts...))
	return durable.Replace(vfsdisk.Of(f.fs), f.path(name), append(parts, sum)...)
}

// read returns the contents of a file that ends in a checksum, or nil if the
// file is absent.
func (f folder) read(name string) ([]byte, error) {
	file, err := f.fs.Open(f.path(name))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	b := make([]byte, info.Size())
	if _, err = io.ReadFull(file, b); err == nil {
		b, err = verify(b)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.path(name), err)
	}
	return b, nil
}

// segmentFiles lets raft-wal keep its segments in a folder.
type segmentFiles struct {
	folder
	tail  *tail
	syncs *atomic.Uint64
}

func (s segmentFiles) ListDir(string) ([]string, error) { return s.fs.List(s.dir) }

func (s segmentFiles) Create(_, name string, _ uint64) (types.WritableFile, error) {
	file, err := s.fs.Create(s.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	s.syncs.Add(1)
	if err := s.sync(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	s.tail.Store(segmentHeader)
	return segmentFile{file, s.tail}, nil
}

// Delete need not sync: raft-wal removes segments that it does not list.
func (s segmentFiles) Delete(_, name string) error { return s.fs.Remove(s.path(name)) }

func (s segmentFiles) OpenReader(_, name string) (types.ReadableFile, error) {
	return s.fs.Open(s.path(name))
}

func (s segmentFiles) OpenWriter(_, name string) (types.WritableFile, error) {
	if _, err := s.fs.Stat(s.path(name)); err != nil {
		return nil, err
	}
	file, err := s.fs.OpenReadWrite(s.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	// A killed process may have left writes in the page cache. They are about
	// to be taken for acknowledged entries.
	if err := errors.Join(file.Sync(), s.sync()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return segmentFile{file, s.tail}, nil
}

type segmentFile struct {
	vfs.File
	tail *tail
}

func (f segmentFile) WriteAt(p []byte, offset int64) (int, error) {
	f.tail.Store(offset + int64(len(p)))
	return f.File.WriteAt(p, offset)
}

func (f segmentFile) Sync() error { return f.SyncData() }
