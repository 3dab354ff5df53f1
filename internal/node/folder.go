package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api/topology"
	"prearm/internal/cluster/archive"
	"prearm/internal/cluster/mesh"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/sys/durable"
)

// What a data folder holds.
const (
	lockFile        = "LOCK"
	ownerFile       = "owner.json"
	fleetConfigFile = "fleet-config.json"
	secretsFile     = "secrets.json"
	raftDir         = "raft"
	archiveDir      = "archive"
)

// An owner says whose a data folder is.
type owner struct {
	Format  int             `json:"format"`
	Cluster string          `json:"cluster"`
	Node    topology.NodeID `json:"node"`
	Name    string          `json:"name"`
}

func ownerOf(cluster string, n topology.Node) owner {
	return owner{Format: mesh.Format, Cluster: cluster, Node: n.ID, Name: n.Name}
}

// A folder is a data folder that this process has locked.
type folder struct {
	disk vfs.FS
	dir  string
	lock io.Closer
}

// openFolder locks a node's data folder, and claims it if it is empty.
func openFolder(disk vfs.FS, dir string, self owner) (*folder, error) {
	f := &folder{disk: disk, dir: dir}
	if err := durable.MakeDir(disk, dir); err != nil {
		return nil, fmt.Errorf("making the data folder: %w", err)
	}
	// Once before the lock, to leave no lock file in a folder that is not ours.
	if _, err := f.belongsTo(self); err != nil {
		return nil, err
	}
	if err := f.takeLock(); err != nil {
		return nil, err
	}
	claimed, err := f.belongsTo(self)
	if err == nil && !claimed {
		err = explain(writeJSON(disk, f.path(ownerFile), self))
	}
	if err != nil {
		return nil, errors.Join(err, f.close())
	}
	return f, nil
}

func (f *folder) takeLock() (err error) {
	if f.lock, err = f.disk.Lock(f.path(lockFile)); err != nil {
		return fmt.Errorf("the data folder %s is in use or cannot be written (%w); stop the node that has it, or give another", f.dir, err)
	}
	return nil
}

// belongsTo returns false for an empty folder, and an error for another's.
func (f *folder) belongsTo(self owner) (bool, error) {
	const remedy = "give this node's own data folder, or an empty one for it to fill from its peers"
	var found owner
	switch err := readJSON(f.disk, f.path(ownerFile), &found); {
	case errors.Is(err, fs.ErrNotExist):
		names, err := f.disk.List(f.dir)
		names = slices.DeleteFunc(names, func(name string) bool {
			return name == lockFile || name == ownerFile+".new" || name == "lost+found"
		})
		if len(names) > 0 {
			return false, fmt.Errorf("%s holds %s, and is no data folder; %s", f.dir, names[0], remedy)
		}
		return false, err
	case err != nil:
		return false, fmt.Errorf("%w; %s", err, remedy)
	case found.Format != self.Format:
		return false, fmt.Errorf("the data folder %s has format %d, and this program reads %d; "+
			"run the version that wrote it, and see \"Upgrading\" in operating.md", f.dir, found.Format, self.Format)
	case found.Cluster != self.Cluster:
		return false, fmt.Errorf("the data folder %s belongs to another cluster (%s, not %s); %s", f.dir, found.Cluster, self.Cluster, remedy)
	case found.Node != self.Node:
		return false, fmt.Errorf("the data folder %s belongs to node %d (%s), not node %d (%s); %s", f.dir, found.Node, found.Name, self.Node, self.Name, remedy)
	}
	return true, nil
}

// explain adds the remedy to a failure of the disk, if err is not nil.
func explain(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w; make room on the disk or replace it, "+
		"and if it is damaged start the node on an empty data folder, which the others refill", err)
}

func (f *folder) path(name string) string { return f.disk.PathJoin(f.dir, name) }

func (f *folder) storage() multiraft.Storage {
	return multiraft.Storage{FS: f.disk, Dir: f.path(raftDir)}
}

func (f *folder) close() error { return f.lock.Close() }

// withArchive opens the archive of a node that is not running.
func (f *folder) withArchive(use func(*archive.Archive) error) error {
	fault, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	history, err := archive.Open(f.disk, f.path(archiveDir), fail)
	if err != nil {
		return err
	}
	return errors.Join(use(history), history.Close(), context.Cause(fault))
}
