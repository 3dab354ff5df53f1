package multiraft

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/internal/cluster/raftstore"
)

type position = raftstore.Position

// Storage is the folder that holds a node's logs, votes and snapshots.
type Storage struct {
	FS  vfs.FS
	Dir string
}

func (s Storage) folder(id GroupID) raftstore.Folder {
	return raftstore.Folder{FS: s.FS, Dir: s.FS.PathJoin(s.Dir, fmt.Sprintf("group-%d", id))}
}

// Seed gives a replica the first entry of a new group. Only init calls it, for
// all five seats: empty folders never form a group, however many there are.
func (s Storage) Seed(id GroupID) error { return s.folder(id).Seed() }

// Entries visits the entries after the snapshot in the log of a node that is
// not running, committed or not. It recovers the log as a start would.
func (s Storage) Entries(id GroupID, visit func(index uint64, entry []byte) error) error {
	r, err := s.Remains(id, nil)
	if r == nil {
		return err
	}
	for _, entry := range r.entries {
		if !isMachineEntry(entry) {
			continue
		}
		if err := visit(entry.Index, entry.Data); err != nil {
			return err
		}
	}
	return nil
}
