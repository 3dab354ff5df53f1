package raftstore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const segmentName = "%012d.wal"

// A segment is one file of the [WAL]. Only the process that made it writes to it.
type segment struct {
	number  uint64
	size    int
	unsound int      // bytes that the start passed over
	file    vfs.File // while it is written
}

func (s *segment) name() string { return fmt.Sprintf(segmentName, s.number) }

func (s *segment) sync() error { return s.file.SyncData() }

// scanned is the last record that was written for each index of one log. Its vote is at zero.
type scanned map[uint64]scannedRecord

type scannedRecord struct {
	place
	term, link uint64
	length     int // of its data
}

// scan notes where every record is. It fails if the disk does: that says nothing
// of the records, one of which may be a saved report's last copy.
func (w *WAL) scan() error {
	names, err := w.folder.FS.List(w.folder.Dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	owed, err := w.readExtents()
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		s := new(segment)
		if _, err := fmt.Sscanf(name, segmentName, &s.number); err != nil || name != s.name() {
			continue
		}
		b, err := w.folder.readRaw(name)
		if err == nil {
			err = w.scanSegment(s, b, owed[s.number])
		}
		if err != nil {
			return fmt.Errorf("reading %s of the log: %w", name, err)
		}
		w.sealed = append(w.sealed, s)
		delete(owed, s.number)
	}
	if w.Damaged = w.Damaged || len(owed) > 0; w.Damaged {
		w.era = rand.Uint64()
	}
	return nil
}

func (w *WAL) scanSegment(s *segment, b []byte, owed extent) error {
	torn := false // if so, nothing from there on was acknowledged
	for whole := (&Batch{segment: s}); s.size < len(b); {
		r, size, err := readRecord(b[s.size:])
		at := place{whole, s.size, size}
		s.size += size
		if errors.Is(err, errCorrupt) {
			s.unsound += size
			if at.offset >= owed.size && !torn {
				torn = isTorn(b, at.offset, size)
				w.Damaged = w.Damaged || !torn
			}
			continue
		} else if err != nil {
			return err
		}
		if s.size <= owed.size {
			owed.sound -= size
		}
		if w.unopened[r.group] == nil {
			w.unopened[r.group] = map[uint64]scanned{}
		}
		lives := w.unopened[r.group]
		if lives[r.life] == nil {
			lives[r.life] = scanned{}
		}
		lives[r.life][r.Index] = scannedRecord{at, r.Term, r.link, len(r.Data)}
	}
	w.Damaged = w.Damaged || owed.sound > 0
	return nil
}

// resume starts a new segment. A killed process may have left writes in the page cache, which are
// about to be taken for acknowledged entries. So it first syncs the two segments that can have any.
func (w *WAL) resume() (err error) {
	var last uint64
	synced := 0
	for _, s := range slices.Backward(w.sealed) {
		last = max(last, s.number)
		if s.size == 0 || synced == 2 {
			continue
		}
		synced++
		if s.file, err = w.folder.FS.OpenReadWrite(w.folder.path(s.name()), vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
		if err := errors.Join(s.sync(), s.file.Close()); err != nil {
			return err
		}
	}
	if w.current, err = w.createSegment(last + 1); err != nil {
		return err
	}
	if err = w.saveManifest(); err == nil {
		w.tip, err = w.folder.FS.Create(w.folder.path(tipFile), vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return errors.Join(err, w.current.file.Close())
	}
	return nil
}

func (w *WAL) createSegment(number uint64) (s *segment, err error) {
	s = &segment{number: number}
	if s.file, err = w.folder.FS.Create(w.folder.path(s.name()), vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	if err := w.folder.sync(); err != nil {
		return nil, errors.Join(err, s.file.Close())
	}
	return s, nil
}

// A recordReader reads synced records, and keeps the last one's file open.
type recordReader struct {
	folder  Folder
	segment *segment
	file    vfs.File
}

func (r *recordReader) read(at place) (record, error) {
	if s := at.batch.segment; s != r.segment {
		r.close()
		file, err := r.folder.FS.Open(r.folder.path(s.name()))
		if err != nil {
			return record{}, err
		}
		r.segment, r.file = s, file
	}
	b := make([]byte, at.size)
	if n, err := r.file.ReadAt(b, int64(at.batch.offset+at.offset)); n < len(b) {
		return record{}, err
	}
	rec, _, err := readRecord(b)
	return rec, err
}

func (r *recordReader) close() {
	if r.file != nil {
		_ = r.file.Close() // it was only read
		r.segment, r.file = nil, nil
	}
}
