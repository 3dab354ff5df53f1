package node

import (
	"archive/zip"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/internal/api"
	"prearm/internal/archive"
	"prearm/internal/fleet"
	"prearm/internal/topology"
	"prearm/internal/unit"
)

// A backup is a zip file, with a member for each group and then a manifest.
const manifestName = "manifest.json"

// backupFormat rises only when a snapshot or the history is laid out anew. A
// backup holds no log to replay, so it carries a cluster across a rise of mesh.Format.
const backupFormat = 1

// A Manifest describes a backup.
type Manifest struct {
	Format int `json:"format"`
	// Begun is a time before which everything saved is in the backup.
	Begun unit.UTC `json:"begun"`
	// Fleet tells which secret the devices' keys come from, without giving it.
	Fleet   string         `json:"fleet"`
	Charter *fleet.Charter `json:"charter"`
}

func (s secret) fingerprint() string {
	mac := hmac.New(sha256.New, s[:])
	mac.Write([]byte("prearm fingerprint"))
	return hex.EncodeToString(mac.Sum(nil)[:8])
}

// Backup writes every group's state and history. The groups are not stopped, so
// the fleet group goes first: its statements name positions in the shards' logs,
// which the backup must reach.
func (n *Node) Backup(ctx context.Context, w io.Writer) error {
	manifest := Manifest{Format: backupFormat, Begun: n.mesh.Time(), Fleet: n.cfg.Identity.Secret.fingerprint()}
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
	manifest.Charter = n.Charter()
	member, err := out.CreateHeader(stored(manifestName))
	if err != nil {
		return err
	}
	if err := json.NewEncoder(member).Encode(manifest); err != nil {
		return err
	}
	return out.Close()
}

// stored is a member that is not compressed, which would take a core from the devices.
func stored(name string) *zip.FileHeader { return &zip.FileHeader{Name: name, Method: zip.Store} }

// A Backup is one that has been read through, and found whole.
type Backup struct {
	Manifest
	members *zip.Reader
}

// OpenBackup checks a backup against its checksums.
func OpenBackup(file io.ReaderAt, size int64) (*Backup, error) {
	b := new(Backup)
	if err := b.open(file, size); err != nil {
		return nil, fmt.Errorf("the backup is damaged or cut short (%w): take another, or use an earlier one", err)
	}
	if b.Format != backupFormat {
		return nil, fmt.Errorf("the backup has format %d, and this program reads %d: run the version that wrote it", b.Format, backupFormat)
	}
	return b, nil
}

func (b *Backup) open(file io.ReaderAt, size int64) (err error) {
	if b.members, err = zip.NewReader(file, size); err != nil {
		return err
	}
	err = b.read(manifestName, func(r io.Reader) error {
		return json.NewDecoder(io.LimitReader(r, maxManifest)).Decode(&b.Manifest)
	})
	if err != nil {
		return err
	}
	if b.Charter == nil {
		return errors.New("it has no charter")
	}
	for g := range b.Charter.Topology.Groups {
		if err := b.read(topology.GroupID(g).String(), func(io.Reader) error { return nil }); err != nil {
			return err
		}
	}
	return nil
}

const maxManifest = 16 << 20

// read passes a member to use, and then reads on to its checksum.
func (b *Backup) read(name string, use func(io.Reader) error) error {
	member, err := b.members.Open(name)
	if err != nil {
		return err
	}
	defer member.Close()
	if err = use(member); err == nil {
		_, err = io.Copy(io.Discard, member)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// Sites returns the nodes that the cluster had.
func (b *Backup) Sites() (sites []topology.Site) {
	for _, n := range b.Charter.Topology.Members() {
		sites = append(sites, n.Site)
	}
	return sites
}

// Restore makes a new cluster under dir, as Init does, that starts from the
// backup. Its nodes need not be those of the old one, nor as many.
//
// It keeps the fleet secret and the root of trust, so the devices need no
// change. It has a new cluster id, so no node of the old cluster can join it.
func (b *Backup) Restore(disk vfs.FS, authority Authority, sites []topology.Site, dir string) error {
	if authority.Secret.fingerprint() != b.Fleet {
		return errors.New("the authority is another fleet's, and would lock every device out: use the authority.json of the cluster that was backed up")
	}
	t, err := topology.New(sites, b.Charter.Topology.Regions)
	if err != nil {
		return err
	}
	authority.Cluster = newClusterID()
	token, charter := api.NewSecret(), b.Charter.Restored(t)
	// The operator's own token may be newer than the backup.
	name := fmt.Sprint("restore-", charter.Epoch)
	charter.Tokens = append(slices.Clip(charter.Tokens), fleet.NewToken(name, fleet.Administer, token, unit.FromTime(time.Now())))
	return founding{disk, dir, authority, charter, token}.write(b.seed)
}

func (b *Backup) seed(f *folder, groups []topology.GroupID) error {
	return f.withArchive(func(history *archive.Archive) error {
		for _, g := range groups {
			var shelf *archive.Shelf
			if g != topology.Fleet {
				shelf = history.Shelf(g)
			}
			if err := b.read(g.String(), func(r io.Reader) error { return f.storage().Restore(g, shelf, r, nil) }); err != nil {
				return err
			}
		}
		return nil
	})
}
