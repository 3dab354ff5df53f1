// Package vfsdisk lets package durable write to one of Pebble's file systems, as a
// node does. It is apart from durable so that the agent holds nothing of Pebble.
package vfsdisk

import (
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/internal/sys/durable"
)

// Of returns the file system as a durable.Disk.
func Of(files vfs.FS) durable.Disk { return disk{files} }

type disk struct{ vfs.FS }

func (d disk) Stat(path string) (fs.FileInfo, error)    { return d.FS.Stat(path) }
func (d disk) OpenDir(dir string) (durable.File, error) { return d.FS.OpenDir(dir) }

func (d disk) Create(path string) (durable.File, error) {
	return d.FS.Create(path, vfs.WriteCategoryUnspecified)
}
