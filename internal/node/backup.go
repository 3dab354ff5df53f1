package node

import (
	"archive/zip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api/topology"
	"prearm/internal/cluster/archive"
	"prearm/internal/core/fleet"
	"prearm/internal/node/apiserver"
	"prearm/protocol/unit"
)

// A backup's contents are a zip file, with a member for each group and then a manifest.
const (
	manifestName = "manifest.json"
	maxManifest  = 16 << 20
)

// A Manifest describes a backup's contents.
type Manifest struct {
	FleetConfig *fleet.Config `json:"config"`
}

// Backup writes every group's state and history, encrypted and signed, and
// returns the digest that is in its [Seal].
func (n *Node) Backup(ctx context.Context, w io.Writer) (digest string, err error) {
	return n.cfg.Identity.writeSealed(w, n.mesh.Time(), func(plain io.Writer) error { return n.writeContents(ctx, plain) })
}

// writeContents does not stop the groups, so the fleet group goes first: its
// statements name positions in the shards' logs, which the backup must reach.
func (n *Node) writeContents(ctx context.Context, w io.Writer) error {
	out := zip.NewWriter(w)
	for g := range topology.GroupID(len(n.topology().Groups)) {
		member, err := out.CreateHeader(stored(g.String()))
		if err == nil {
			err = n.host.Backup(ctx, g, member)
		}
		if err != nil {
			return fmt.Errorf("backing up %v: %w", g, err)
		}
	}
	if err := writeMember(out, manifestName, Manifest{FleetConfig: n.FleetConfig()}); err != nil {
		return err
	}
	return out.Close()
}

// A Backup is one that has been read through, and found to be as a node wrote it.
type Backup struct {
	Seal
	Manifest
	members *zip.Reader
}

// OpenBackup checks a backup's signature, and opens it with the authority's key.
func OpenBackup(file io.ReaderAt, size int64, authority Authority) (*Backup, error) {
	seal, members, err := authority.unseal(file, size)
	if err != nil {
		return nil, err
	}
	b := &Backup{Seal: seal, members: members}
	err = readMember(members, manifestName, func(r io.Reader) error {
		return json.NewDecoder(io.LimitReader(r, maxManifest)).Decode(&b.Manifest)
	})
	if err != nil {
		return nil, damaged(err)
	}
	if b.FleetConfig == nil {
		return nil, damaged(errors.New("it has no fleet config"))
	}
	return b, nil
}

// Sites returns the nodes that the cluster had.
func (b *Backup) Sites() []topology.Site { return sitesOf(b.FleetConfig) }

func sitesOf(c *fleet.Config) (sites []topology.Site) {
	for _, n := range c.Topology.Members() {
		sites = append(sites, n.Site)
	}
	return sites
}

// NoteTheft makes the restored cluster tell homes that a node was stolen, as
// [Authority.Admit] does. A backup from before the theft knows nothing of it.
func (b *Backup) NoteTheft(authority Authority) error {
	before, err := b.FleetConfig.Keys.OpenDirectory()
	if err != nil {
		return err
	}
	next := successor(before, before.Nodes)
	next.LastTheft = next.Serial
	b.FleetConfig.Keys.Directory = authority.sign(next)
	return nil
}

// Restore makes a new cluster under dir, as Init does, that starts from the
// backup. Its nodes need not be those of the old one, nor as many.
//
// It keeps the root of trust, so the devices need no
// change. It has a new cluster id, so no node of the old cluster can join it.
func (b *Backup) Restore(disk vfs.FS, authority Authority, sites []topology.Site, dir string) error {
	return refound(disk, dir, authority, b.FleetConfig, sites, b.seed)
}

// refound writes the folders of a cluster that takes over from an old one, in a new epoch.
func refound(disk vfs.FS, dir string, authority Authority, old *fleet.Config, sites []topology.Site, seed seeder) error {
	t, err := topology.New(sites, old.Topology.Regions)
	if err != nil {
		return err
	}
	authority.Cluster = newClusterID()
	token, config := apiserver.NewSecret(), old.Restored(t)
	// The operator's own token may be newer than the backup.
	name := fmt.Sprint("restore-", config.Epoch)
	config.Tokens = append(slices.Clip(config.Tokens), fleet.NewToken(name, fleet.Administer, token, unit.FromTime(time.Now())))
	return founding{disk, dir, authority, config, token}.write(seed)
}

func (b *Backup) seed(f *folder, groups []topology.GroupID) error {
	return f.withArchive(func(history *archive.Archive) error {
		for _, g := range groups {
			restore := func(r io.Reader) error { return f.storage().Restore(g, history.Shelf(g), r, nil) }
			if err := readMember(b.members, g.String(), restore); err != nil {
				return err
			}
		}
		return nil
	})
}
