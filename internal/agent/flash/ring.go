// Package flash keeps one small value that changes often, so that a power cut
// at any instant leaves either the last value saved or the one being saved.
//
// The file is a ring buffer of fixed size, and each value is written after the last. So a save of a
// small value writes one page and no metadata, needs no free space, and never touches the page that
// holds the previous value. See journal/agent-state-on-flash.md.
package flash

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

const (
	pageSize = 4096
	ringSize = 256 * pageSize

	// A record is a checksum of all that follows it, a sequence number, a length and the value.
	headerSize = 4 + 8 + 4

	// MaxValue is the largest value, in bytes. At a quarter of the ring, a new record always fits
	// before or after the last good one.
	MaxValue = ringSize/4 - headerSize
)

// ErrInUse says that another process has the file open.
var ErrInUse = errors.New("in use by another process")

// A file's writes are on the medium once they have returned.
type file interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// A Ring is for one goroutine at a time.
type Ring struct {
	file     file
	sequence uint64
	good     extent // the last record known to be whole
	next     int
}

type extent struct{ start, end int }

// Open returns the ring at path, which it makes if need be, and the newest
// value in it, which is nil if there is none.
func Open(path string) (*Ring, []byte, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_DSYNC, 0o600)
	if err != nil {
		return nil, nil, err
	}
	if err := prepare(f); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("%s: %w", path, err), f.Close())
	}
	ring, value, err := load(f)
	if err != nil {
		return nil, nil, errors.Join(err, f.Close())
	}
	return ring, value, nil
}

// Read returns the newest value in the ring at path, which it neither locks nor writes.
func Read(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	_, value, err := load(f)
	return value, errors.Join(err, f.Close())
}

// prepare locks the file and gives it its full size, in blocks that really exist.
func prepare(f *os.File) error {
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		return ErrInUse
	} else if err != nil {
		return err
	}
	size, err := f.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	if _, err := f.WriteAt(make([]byte, max(ringSize-size, 0)), size); err != nil {
		return err
	}
	folder, err := os.Open(filepath.Dir(f.Name()))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// load fails if any page is unreadable, for that page may hold the newest value.
func load(f file) (*Ring, []byte, error) {
	all := make([]byte, ringSize)
	if _, err := f.ReadAt(all, 0); err != nil {
		return nil, nil, err
	}
	r := &Ring{file: f}
	var newest []byte
	for at := 0; at < ringSize; at += pageSize {
		if sequence, value, ok := decode(all[at:]); ok && sequence > r.sequence {
			r.sequence = sequence
			newest = value
			r.good = extent{at, at + recordSize(value)}
		}
	}
	r.next = r.good.end
	return r, append([]byte(nil), newest...), nil
}

// Save returns nil once value is on the medium. After an error, the next save tries other pages.
func (r *Ring) Save(value []byte) error {
	if len(value) > MaxValue {
		return fmt.Errorf("a value of %d bytes is over the limit of %d", len(value), MaxValue)
	}
	r.sequence++
	record := encode(r.sequence, value)
	place := r.place(len(record))
	r.next = place.end
	if _, err := r.file.WriteAt(record, int64(place.start)); err != nil {
		return err
	}
	r.good = place
	return nil
}

// Close releases the file.
func (r *Ring) Close() error { return r.file.Close() }

func (r *Ring) place(size int) extent {
	for at := r.next; ; {
		switch {
		case at+size > ringSize:
			at = 0
		case at < r.good.end && at+size > r.good.start:
			at = r.good.end
		default:
			return extent{at, at + size}
		}
	}
}

func recordSize(value []byte) int {
	return (headerSize + len(value) + pageSize - 1) / pageSize * pageSize
}

func encode(sequence uint64, value []byte) []byte {
	record := make([]byte, recordSize(value))
	binary.BigEndian.PutUint64(record[4:], sequence)
	binary.BigEndian.PutUint32(record[12:], uint32(len(value)))
	copy(record[headerSize:], value)
	binary.BigEndian.PutUint32(record, crc32.ChecksumIEEE(record[4:headerSize+len(value)]))
	return record
}

func decode(b []byte) (sequence uint64, value []byte, ok bool) {
	length := binary.BigEndian.Uint32(b[12:])
	if length > uint32(min(MaxValue, len(b)-headerSize)) {
		return 0, nil, false
	}
	end := headerSize + int(length)
	return binary.BigEndian.Uint64(b[4:]), b[headerSize:end], binary.BigEndian.Uint32(b) == crc32.ChecksumIEEE(b[4:end])
}
