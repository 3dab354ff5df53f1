package bootstrap

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/cluster/mesh"
	"prearm/internal/core/format"
	"prearm/internal/node/nodedir"
	"prearm/internal/sys/durable"
	"prearm/internal/sys/vfsdisk"
	"prearm/protocol/handshake"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// operatorFolder lies beside the nodes' folders, so no node may have its name.
const operatorFolder = "operator"

// ProfilePath is where Init, given dir, writes the operator's profile.
func ProfilePath(dir string) string { return filepath.Join(dir, operatorFolder, "profile.json") }

// AuthorityPath is where Init, given dir, writes the authority.
func AuthorityPath(dir string) string { return filepath.Join(dir, operatorFolder, "authority.json") }

// BrowserRootPath is where Init, given dir, writes the certificate for browsers to trust.
func BrowserRootPath(dir string) string { return filepath.Join(dir, operatorFolder, "browser-ca.pem") }

// An Authority makes identities, signs the directory, opens backups, and does what no token may.
// The daily work does not need it, so it can be kept off line.
type Authority struct {
	// Cluster changes with each restore, which shuts out the nodes from before.
	Cluster string         `json:"cluster"`
	Root    mesh.Authority `json:"root"`
	// SigningKey signs the directory, and is all that homes trust.
	SigningKey handshake.SigningKey `json:"signing_key"`
	// BackupKey is the private key, in age's form, that alone opens a backup.
	BackupKey string `json:"backup_key"`
	// Founded is the serial of the directory with which this Cluster began.
	Founded uint64 `json:"founded,omitempty"`
}

func newAuthority() (Authority, error) {
	root, err := mesh.NewAuthority()
	if err != nil {
		return Authority{}, err
	}
	backupKey, err := age.GenerateHybridIdentity()
	if err != nil {
		return Authority{}, err
	}
	a := Authority{Cluster: newClusterID(), Root: root, BackupKey: backupKey.String()}
	rand.Read(a.SigningKey[:])
	return a, nil
}

func newClusterID() string {
	var id [8]byte
	rand.Read(id[:])
	return hex.EncodeToString(id[:])
}

// LoadAuthority reads an authority file.
func LoadAuthority(disk vfs.FS, path string) (Authority, error) {
	var a Authority
	err := nodedir.ReadJSON(disk, path, &a)
	if err == nil {
		_, err = a.Root.Issue(a.Cluster, 1)
	}
	if err != nil {
		return Authority{}, fmt.Errorf("reading the cluster's authority: %w; use the authority.json that prearm init wrote", err)
	}
	return a, nil
}

// BrowserRoot returns the certificate for browsers to trust, which is good only
// for the hosts of the given API addresses.
func (a Authority) BrowserRoot(addresses []string) (string, error) {
	hosts := make([]string, len(addresses))
	for i, address := range addresses {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return "", err
		}
		hosts[i] = host
	}
	return a.Root.BrowserRoot(hosts, time.Now())
}

// Empower returns the profile with a client certificate added, which proves that its user holds the authority.
func (a Authority) Empower(p client.Profile) (client.Profile, error) {
	if p.CA != a.Root.Certificate {
		return p, errors.New("the authority is another cluster's: use the authority.json that came with this profile")
	}
	certificate, err := a.Root.ClientCertificate()
	p.Authority, p.SigningKey = &certificate, a.SigningKey.Private()
	return p, err
}

// WriteIdentity makes a node's folder under dir, with its identity in it.
func (a Authority) WriteIdentity(disk vfs.FS, dir string, admitted api.Admission) error {
	n, _ := admitted.Topology.Node(admitted.Node)
	host, _, err := net.SplitHostPort(n.API)
	if err != nil {
		return err
	}
	credentials, err := a.Root.IssueAfter(n.Loss, a.Cluster, n.ID, host)
	if err != nil {
		return err
	}
	backupKey, err := age.ParseHybridIdentity(a.BackupKey)
	if err != nil {
		return fmt.Errorf("the authority's backup key: %w", err)
	}
	path := nodedir.IdentityPath(dir, n.Name)
	if err := durable.MakeDir(vfsdisk.Of(disk), disk.PathDir(path)); err != nil {
		return err
	}
	return nodedir.WriteSecret(disk, path, nodedir.Identity{
		Credentials: credentials, SigningKey: a.nodeKey(n), BackupRecipient: backupKey.Recipient().String(),
		Topology: admitted.Topology, Format: format.Number(admitted.Format),
	})
}
