// Package durable changes files and folders so that the change survives a loss
// of power. The disk is an argument, because tests use one that crashes.
package durable

import (
	"errors"
	"io/fs"
	"path/filepath"
)

// MakeDir makes a folder, and those above it, for their owner alone.
func MakeDir(disk Disk, dir string) error {
	if _, err := disk.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(dir)
	if parent != dir && parent != "." {
		if err := MakeDir(disk, parent); err != nil {
			return err
		}
	}
	if err := disk.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(disk, parent)
}

// SyncDir syncs a folder, so that files made, renamed or removed in it stay so after a power cut.
func SyncDir(disk Disk, dir string) error {
	d, err := disk.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// Draft names the file that an interrupted [Replace] may leave behind.
func Draft(path string) string { return path + ".new" }

// Replace makes a file hold the parts, end to end. After a crash it is the old
// file or the new, never a mixture.
func Replace(disk Disk, path string, parts ...[]byte) error {
	draft := Draft(path)
	file, err := disk.Create(draft)
	if err != nil {
		return err
	}
	var size int64
	for _, p := range parts {
		// Use WriteAt, because Write on one of Pebble's files may modify its argument.
		if _, err = file.WriteAt(p, size); err != nil {
			return errors.Join(err, file.Close())
		}
		size += int64(len(p))
	}
	return ReplaceWith(disk, path, draft, file)
}

// ReplaceWith is [Replace] for a draft that the caller has written, in the same folder. It closes the draft's file.
func ReplaceWith(disk Disk, path, draft string, file File) error {
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := disk.Rename(draft, path); err != nil {
		return err
	}
	return SyncDir(disk, filepath.Dir(path))
}
