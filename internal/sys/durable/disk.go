package durable

import (
	"io"
	"io/fs"
	"os"
)

// A Disk is what this package needs of a file system.
type Disk interface {
	Stat(path string) (fs.FileInfo, error)
	MkdirAll(dir string, perm fs.FileMode) error
	OpenDir(dir string) (File, error)
	// Create makes an empty file, in place of any that is there.
	Create(path string) (File, error)
	Rename(from, to string) error
}

// A File is an open file or folder.
type File interface {
	io.WriterAt
	io.Closer
	Sync() error
}

// OS is the operating system's file system.
var OS Disk = osDisk{}

type osDisk struct{}

func (osDisk) Stat(path string) (fs.FileInfo, error)       { return os.Stat(path) }
func (osDisk) MkdirAll(dir string, perm fs.FileMode) error { return os.MkdirAll(dir, perm) }
func (osDisk) OpenDir(dir string) (File, error)            { return os.Open(dir) }
func (osDisk) Create(path string) (File, error)            { return os.Create(path) }
func (osDisk) Rename(from, to string) error                { return os.Rename(from, to) }
