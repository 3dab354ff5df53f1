package bootstrap

import (
	"fmt"
	"io"
	"slices"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/cluster/archive"
	"prearm/internal/core/fleet"
	"prearm/internal/core/format"
	"prearm/internal/node/backup"
	"prearm/internal/node/nodedir"
	"prearm/protocol/unit"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Backup is a backup file whose signature and digest have been checked.
type Backup struct{ *backup.Contents }

// OpenBackup checks a backup's signature, and opens it with the authority's key.
func OpenBackup(file io.ReaderAt, size int64, authority Authority) (*Backup, error) {
	contents, err := backup.OpenContents(file, size, authority.Root.Certificate, authority.BackupKey)
	if err != nil {
		return nil, err
	}
	return &Backup{contents}, nil
}

// Sites returns the nodes that the cluster had.
func (b *Backup) Sites() []topology.Site { return b.FleetConfig.Topology.Sites() }

// NoteTheft makes the restored cluster tell homes that a node was stolen, as
// [Authority.Admit] does, and ends its tokens. A backup from before the theft knows nothing of it.
func (b *Backup) NoteTheft(authority Authority) error {
	before, err := b.FleetConfig.Keys.OpenDirectory()
	if err != nil {
		return err
	}
	next := successor(before, before.Nodes)
	next.Serial = authority.refounding(before)
	next.LastTheft = next.Serial
	b.FleetConfig.Keys.Directory = authority.sign(next)
	b.FleetConfig.Tokens = nil // the thief may have seen any of them
	return nil
}

// Restore makes a new cluster under dir, as Init does, that starts from the
// backup. Its nodes need not be those of the old one, nor as many.
//
// It keeps the authority's keys, so the devices need no change. It has a new cluster id, so no node of
// the old cluster can join it.
func (b *Backup) Restore(disk vfs.FS, authority Authority, sites []topology.Site, dir string) error {
	return refound(disk, dir, authority, b.FleetConfig, sites, b.seed)
}

// refound writes the folders of a cluster that takes over from an old one, in a new epoch.
func refound(disk vfs.FS, dir string, authority Authority, old *fleet.Config, sites []topology.Site, seed seeder) error {
	if err := format.Shipped.Check(old.Format); err != nil {
		return fmt.Errorf("the old cluster: %w", err)
	}
	t, err := old.Topology.Refound(sites)
	if err != nil {
		return err
	}
	authority.Cluster = newClusterID()
	token, config := api.NewSecret(), old.Restored(t)
	// The operator's own token may be newer than the backup.
	name := fmt.Sprint("restore-", config.Epoch)
	config.Tokens = append(slices.Clip(config.Tokens), fleet.NewToken(name, fleet.Administer, token, unit.FromTime(time.Now())))
	return founding{disk, dir, authority, config, token}.write(seed)
}

func (b *Backup) seed(f *nodedir.Folder, groups []topology.GroupID) error {
	return f.WithArchive(func(history *archive.Archive) error {
		for _, g := range groups {
			restore := func(r io.Reader) error { return f.Storage().Restore(g, history.Shelf(g), r, nil) }
			if err := b.Read(g.String(), restore); err != nil {
				return err
			}
		}
		return nil
	})
}
