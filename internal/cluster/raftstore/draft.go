package raftstore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"prearm/internal/sys/durable"
	"prearm/internal/sys/vfsdisk"
)

// A Draft is a snapshot that is being written. It counts for nothing until [Store.SaveSnapshot] takes it.
type Draft struct {
	store *Store
	path  string
	file  durable.File // nil once it is saved or discarded
	size  int
	sum   uint32
}

const draftPrefix = snapshotFile + "."

// NewDraft begins a snapshot. The caller must Discard it in the end.
func (s *Store) NewDraft() (*Draft, error) {
	d := &Draft{store: s, path: s.folder.path(fmt.Sprint(draftPrefix, s.drafts.Add(1)))}
	return d, d.guarded(func() error {
		file, err := vfsdisk.Of(s.folder.FS).Create(d.path)
		if err == nil {
			d.file = file
		}
		return err
	})
}

func (d *Draft) guarded(write func() error) error {
	return d.store.guard.Background("saving a snapshot", write)
}

// Write adds to the state, with no sync. A failure goes to the guard.
func (d *Draft) Write(p []byte) (n int, err error) {
	err = d.guarded(func() (err error) {
		n, err = d.file.WriteAt(p, int64(headBytes+d.size))
		return err
	})
	d.size, d.sum = d.size+n, extend(d.sum, p[:n])
	return n, err
}

// Len returns how much has been written.
func (d *Draft) Len() int { return d.size }

// Discard removes the draft, unless it is nil or has been saved. If that fails, the next start does it.
func (d *Draft) Discard() {
	if d != nil && d.file != nil {
		_, _ = d.file.Close(), d.store.folder.FS.Remove(d.path)
		d.file = nil
	}
}

// SaveSnapshot is the only way to a shorter log, so it syncs the history first.
// It does nothing if one as new is saved already.
func (s *Store) SaveSnapshot(at Position, d *Draft) error {
	s.saving <- struct{}{}
	defer func() { <-s.saving }()
	if at.Index <= s.SnapshotPosition().Index {
		return nil
	}
	if err := s.Log.Unsynced().Wait(context.Background()); err != nil { // a leader may have applied more than it has synced
		return err
	}
	err := d.guarded(func() error {
		if s.Shelf != nil {
			if err := s.Shelf.Sync(at.Index); err != nil {
				return err
			}
		}
		return d.finish(at)
	})
	if err != nil {
		return err
	}
	s.snapshotBytes.Store(int64(d.size))
	s.mu.Lock()
	s.snapshot = at
	s.mu.Unlock()
	return nil
}

// SaveState is SaveSnapshot for a state that is in memory.
func (s *Store) SaveState(at Position, state []byte) error {
	d, err := s.NewDraft()
	if err != nil {
		return err
	}
	defer d.Discard()
	if _, err := d.Write(state); err != nil {
		return err
	}
	return s.SaveSnapshot(at, d)
}

func (d *Draft) finish(at Position) error {
	head := appendPadded(appendPadded(appendPadded(nil, at.Term), at.Index), uint64(d.size))
	sum := binary.BigEndian.AppendUint32(nil, join(checksum(head), d.sum, d.size))
	_, headErr := d.file.WriteAt(head, 0)
	_, sumErr := d.file.WriteAt(sum, int64(headBytes+d.size))
	if err := errors.Join(headErr, sumErr); err != nil {
		return err
	}
	file, f := d.file, d.store.folder
	d.file = nil
	return durable.ReplaceWith(vfsdisk.Of(f.FS), f.path(snapshotFile), d.path, file)
}

// appendPadded appends a varint of the greatest length, so that room can be left for it before it is known.
func appendPadded(b []byte, v uint64) []byte {
	for range binary.MaxVarintLen64 - 1 {
		b, v = append(b, byte(v)|0x80), v>>7
	}
	return append(b, byte(v))
}

// join returns the checksum of two parts, from their own and the second's length. A CRC is linear,
// so the first part counts as it would if only zeros followed it.
func join(first, second uint32, length int) uint32 {
	zeros := make([]byte, min(length, 32<<10))
	for first = ^first; length > 0; length -= len(zeros) {
		first = extend(first, zeros[:min(length, len(zeros))])
	}
	return ^first ^ second
}

// removeDrafts removes those that an earlier process left.
func (f Folder) removeDrafts() error {
	names, err := f.FS.List(f.Dir)
	for _, name := range names {
		if strings.HasPrefix(name, draftPrefix) {
			err = errors.Join(err, f.FS.Remove(f.path(name)))
		}
	}
	return err
}
