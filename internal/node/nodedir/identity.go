package nodedir

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/core/format"
	"prearm/protocol/handshake"
)

// IdentityPath is where Init, given dir, writes a node's identity.
func IdentityPath(dir, name string) string { return filepath.Join(dir, name, "identity.json") }

// DataPath is where Init, given dir, seeds a node's data folder.
func DataPath(dir, name string) string { return filepath.Join(dir, name, "data") }

// An Identity is all that a node needs besides its data folder, which it can
// lose. It never changes, and it is secret.
type Identity struct {
	Credentials mesh.Credentials `json:"credentials"`
	// SigningKey signs this node's handshakes. Homes trust it for as long as the directory lists this node.
	SigningKey handshake.SigningKey `json:"signing_key"`
	// BackupRecipient is the public key, in age's form, to which backups are encrypted.
	BackupRecipient string `json:"backup_recipient"`
	// Topology is the cluster as it was when this node joined. It gives the
	// node's own addresses, and where to look for peers after a loss of data.
	Topology topology.Topology `json:"topology"`
	// Format is the cluster's when this node joined. Format 1 wrote none, and refuses an identity that has one.
	Format format.Number `json:"format,omitempty"`
}

// LoadIdentity reads an identity file.
func LoadIdentity(disk vfs.FS, path string) (Identity, error) {
	var id Identity
	err := ReadJSON(disk, path, &id)
	if err == nil {
		_, _, err = id.Holder()
	}
	if err != nil {
		return Identity{}, fmt.Errorf("reading the node's identity: %w; use the identity.json that prearm wrote for this node", err)
	}
	return id, nil
}

// Holder returns the cluster and the node that the identity is for.
func (id Identity) Holder() (cluster string, self topology.Node, err error) {
	cluster, number, err := id.Credentials.Holder()
	if err != nil {
		return "", self, err
	}
	self, ok := id.Topology.Node(number)
	if !ok || id.SigningKey == (handshake.SigningKey{}) {
		return "", self, errors.New("it lacks the node's signing key or its addresses")
	}
	return cluster, self, nil
}
