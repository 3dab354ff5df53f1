package raftstore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/protocol/wire"
)

// A replica keeps one snapshot, in one file: a head with the position and the state's length, the state, and a checksum of both.
const (
	snapshotFile = "snapshot"
	headBytes    = 3 * binary.MaxVarintLen64 // at most
)

// A Snapshot reads the state in a snapshot's file, even if a newer one replaces it meanwhile.
// If the file is damaged, an error comes in place of the state's last bytes.
type Snapshot struct {
	At   Position
	Size int

	path      string
	file      vfs.File
	guard     Guard
	next, end int64 // offsets in the file
	sum       uint32
}

// openSnapshot returns nil if there is none.
func (f Folder) openSnapshot() (*Snapshot, error) {
	s := &Snapshot{path: f.path(snapshotFile), guard: Unguarded{}}
	var err error
	if s.file, err = f.FS.Open(s.path); errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if err := s.readHead(); err != nil {
		s.Close()
		return nil, fmt.Errorf("%s: %w", s.path, err)
	}
	return s, nil
}

func (s *Snapshot) readHead() error {
	info, err := s.file.Stat()
	if err != nil {
		return err
	}
	if s.end = info.Size() - crc32.Size; s.end <= 0 {
		return errCorrupt
	}
	head := make([]byte, min(headBytes, s.end))
	if err := s.read(head); err != nil {
		return err
	}
	r := wire.NewReader(head)
	s.At, s.Size = ReadPosition(&r), int(r.UpTo(uint64(s.end)))
	head = head[:len(head)-r.Len()]
	if r.Failed() || int64(len(head)+s.Size) != s.end { // only the checksum can tell damage from another layout
		return cmp.Or(s.read(make([]byte, s.end-s.next)), wire.ErrMalformed)
	}
	s.next, s.sum = int64(len(head)), checksum(head)
	return nil
}

// Read implements [io.Reader]. A failure goes to the guard.
func (s *Snapshot) Read(p []byte) (int, error) {
	if s.next == s.end {
		return 0, io.EOF
	}
	p = p[:min(int64(len(p)), s.end-s.next)]
	if err := s.guard.Background("reading the snapshot", func() error { return s.read(p) }); err != nil {
		return 0, fmt.Errorf("%s: %w", s.path, err)
	}
	return len(p), nil
}

func (s *Snapshot) read(p []byte) error {
	rest := io.NewSectionReader(s.file, s.next, s.end+crc32.Size-s.next)
	if _, err := io.ReadFull(rest, p); err != nil {
		return err
	}
	next, sum := s.next+int64(len(p)), extend(s.sum, p)
	if next == s.end {
		var saved uint32
		if err := binary.Read(rest, binary.BigEndian, &saved); err != nil || saved != sum {
			return cmp.Or(err, errCorrupt)
		}
	}
	s.next, s.sum = next, sum
	return nil
}

// Check reads what is left, to see that the file is sound.
func (s *Snapshot) Check() (err error) {
	for room := make([]byte, min(s.end-s.next, 256<<10)); err == nil && s.next < s.end; {
		_, err = s.Read(room)
	}
	return err
}

// Close closes the file.
func (s *Snapshot) Close() { _ = s.file.Close() } // it was only read

// OpenSnapshot opens a snapshot that must be there. A failure goes to the guard.
func (s *Store) OpenSnapshot() (snapshot *Snapshot, err error) {
	err = s.guard.Background("reading the snapshot", func() (err error) {
		if snapshot, err = s.folder.openSnapshot(); snapshot == nil {
			return cmp.Or(err, errors.New("the file is gone"))
		}
		snapshot.guard = s.guard
		return nil
	})
	return snapshot, err
}

// checkSnapshot learns where the snapshot is, if there is one and it is sound.
func (s *Store) checkSnapshot() error {
	snapshot, err := s.folder.openSnapshot()
	if snapshot == nil {
		return err
	}
	defer snapshot.Close()
	s.snapshot = snapshot.At
	s.snapshotBytes.Store(int64(snapshot.Size))
	return snapshot.Check()
}

// ReadSnapshot reads the whole snapshot, without the guard. The position is zero if there is none.
func (s *Store) ReadSnapshot() (at Position, state []byte, err error) {
	snapshot, err := s.folder.openSnapshot()
	if snapshot == nil {
		return at, nil, err
	}
	defer snapshot.Close()
	state = make([]byte, snapshot.Size)
	if _, err := io.ReadFull(snapshot, state); err != nil {
		return at, nil, err
	}
	return snapshot.At, state, nil
}

// SnapshotBytes returns the size of the snapshot on disk.
func (s *Store) SnapshotBytes() int64 { return s.snapshotBytes.Load() }
