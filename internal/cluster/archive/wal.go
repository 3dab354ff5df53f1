package archive

import (
	"context"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble panics, beyond recovery, when its write-ahead log cannot be written. So
// it is not told: the archive breaks instead, which fails the call in progress
// and every later one, and the log on disk ends there as at a power cut.
// It panics too when it cannot finish a blob file, so those are shielded alike. Once the
// archive is broken no other file takes a write, so that no manifest names a file that is not whole.
type shieldedFS struct {
	vfs.FS
	archive *Archive
}

func (fs shieldedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.shield(name, func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs shieldedFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.shield(name, func() (vfs.File, error) { return fs.FS.ReuseForWrite(old, name, category) })
}

// Open checks a blob file first. Pebble panics if it finds one missing, or its footer damaged, so the
// error that it is given says neither.
func (fs shieldedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(name, ".blob") {
		if err := checkFooter(fs.FS, name); err != nil {
			return nil, fs.archive.fail(errors.New(err.Error()))
		}
	}
	return fs.FS.Open(name, options...)
}

func checkFooter(fs vfs.FS, name string) error {
	file, err := fs.Open(name)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	return errors.Join(err, file.Close())
}

// OpenDir is shielded because each new log's directory entry is synced.
func (fs shieldedFS) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return shieldedFile{dir, fs.archive}, nil
}

// Remove keeps a file whose replacement Pebble may wrongly think is durable.
func (fs shieldedFS) Remove(name string) error {
	if err := fs.archive.failure(); err != nil {
		return err
	}
	return fs.FS.Remove(name)
}

// optionsDraft ends the name of the last file that Pebble writes as it opens. If
// told that this has failed, it would close what a compaction is already using.
const optionsDraft = ".dbtmp"

func (fs shieldedFS) Rename(old, name string) error {
	rename := func() error { return fs.FS.Rename(old, name) }
	if !strings.HasSuffix(old, optionsDraft) {
		return rename()
	}
	shieldedFile{archive: fs.archive}.try(rename)
	return nil
}

func (fs shieldedFS) shield(name string, open func() (vfs.File, error)) (vfs.File, error) {
	if !strings.HasSuffix(name, ".log") && !strings.HasSuffix(name, ".blob") && !strings.HasSuffix(name, optionsDraft) {
		if err := fs.archive.failure(); err != nil {
			return nil, err
		}
		file, err := open()
		if err != nil {
			return nil, err
		}
		return gatedFile{file, fs.archive}, nil
	}
	f := shieldedFile{vfs.NewMemFile(nil), fs.archive}
	f.try(func() error {
		file, err := open()
		if err == nil {
			f.File = file
		}
		return err
	})
	return f, nil
}

// A gatedFile takes no writes once the archive is broken.
type gatedFile struct {
	vfs.File
	archive *Archive
}

func (f gatedFile) Write(p []byte) (int, error) {
	if err := f.archive.failure(); err != nil {
		return 0, err
	}
	return f.File.Write(p)
}

type shieldedFile struct {
	vfs.File
	archive *Archive
}

func (f shieldedFile) try(write func() error) {
	if f.archive.failure() != nil {
		return
	}
	if err := write(); err != nil {
		_ = f.archive.fail(err)
	}
}

func (f shieldedFile) Write(p []byte) (int, error) {
	f.try(func() error { _, err := f.File.Write(p); return err })
	return len(p), nil
}

// Preallocate declines. Pebble would reserve 18 MB for each new log, which it opens
// in mid-storm, and some file systems fill that with zeros before they return.
func (shieldedFile) Preallocate(_, _ int64) error { return nil }

func (f shieldedFile) Sync() error     { f.try(f.File.Sync); return nil }
func (f shieldedFile) SyncData() error { f.try(f.File.SyncData); return nil }
