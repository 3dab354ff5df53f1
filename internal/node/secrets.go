package node

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/cluster/rpc"
	"prearm/internal/core/fleet"
	"prearm/internal/node/fleetserver"
	"prearm/internal/node/gateway"
	"prearm/internal/node/nodedir"
	"prearm/internal/node/notary"
	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
	"prearm/protocol/seal"
	"prearm/protocol/unit"
)

var secretsMethod = rpc.JSON[struct{}, []seal.Secret]("node.secrets")

const (
	// secretsInterval is how often a node asks again for a secret that it lacks.
	secretsInterval = 100 * time.Millisecond
	rotationTimeout = 5 * time.Second
)

// A secretStore keeps this node's secrets equal to those that the fleet config names. It fetches new
// ones from peers, and destroys old ones. It saves them on disk, in a file of their own, so that a
// restart of every node causes no handshakes. While the node leads the fleet group, it also makes the
// next secret.
type secretStore struct {
	*Node
	held []seal.Secret // oldest first
	// proposed is the secret that this node has made, until a fleet config shows whether it was taken.
	// On a slow disk that config comes well after the commit.
	proposed []seal.Secret
	// seen is the fleet config that held was last brought in line with.
	seen *fleet.Config
	// newest is the fingerprint of the fleet config's last secret, and since is when this node first saw it.
	newest []byte
	since  unit.Instant
	// discarded is when all of the held secrets were last discarded.
	discarded unit.Instant
}

// ReadSecrets returns the secrets in a data folder, oldest first.
func ReadSecrets(disk vfs.FS, data string) (secrets []seal.Secret, err error) {
	err = nodedir.ReadJSON(disk, disk.PathJoin(data, nodedir.SecretsFile), &secrets)
	return secrets, err
}

// newSecretStore gives the gateway the secrets that are on the disk.
func (n *Node) newSecretStore() (*secretStore, error) {
	k := &secretStore{Node: n, seen: new(fleet.Config)}
	n.gatewayKeys.Store(new(gateway.Keys))
	var err error
	k.held, err = ReadSecrets(n.folder.Disk, n.folder.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.log.Warn("the secrets will be fetched from peers", "why", err)
	}
	if c := n.FleetConfig(); c != nil {
		return k, k.keep(c, nil)
	}
	return k, nil
}

func (k *secretStore) run() {
	ticker := time.NewTicker(secretsInterval)
	defer ticker.Stop()
	for {
		select {
		case <-k.ctx.Done():
			return
		case <-k.secretsChanged:
		case <-ticker.C:
		}
		if err := k.step(); err != nil {
			k.diskFault(nodedir.Explain(err))
			return
		}
	}
}

func (k *secretStore) step() error {
	c := k.FleetConfig()
	if c == nil {
		return nil
	}
	if err := k.keep(c, nil); err != nil {
		return err
	}
	if len(k.held) < len(c.Keys.Secrets) {
		if err := k.keep(c, k.fetch()); err != nil {
			return err
		}
	}
	if k.fleetServer.Leader() != k.self.ID {
		return nil
	}
	return k.lead(c)
}

// keep retains only the secrets that the fleet config names, out of those held and those offered. It
// syncs them before the gateway may use them.
func (k *secretStore) keep(c *fleet.Config, offered []seal.Secret) error {
	if c == k.seen && len(offered) == 0 {
		return nil
	}
	named := named(c.Keys.Secrets, slices.Concat(k.held, k.proposed, offered))
	if !slices.Equal(named, k.held) {
		if err := nodedir.WriteSecret(k.folder.Disk, k.folder.Path(nodedir.SecretsFile), named); err != nil {
			return err
		}
	}
	listed, err := c.Keys.OpenDirectory()
	if err != nil {
		return err
	}
	if len(k.held) > 0 && len(named) == 0 {
		k.discarded = k.cfg.World.Clock.Now()
	}
	k.held = named
	k.seen = c
	k.proposed = slices.DeleteFunc(k.proposed, func(s seal.Secret) bool { return s.Epoch != c.Keys.Epoch+1 })
	if n := len(c.Keys.Secrets); n > 0 && !bytes.Equal(c.Keys.Secrets[n-1].Fingerprint, k.newest) {
		k.newest = c.Keys.Secrets[n-1].Fingerprint
		k.since = k.cfg.World.Clock.Now()
	}
	signer := handshake.Signer{Node: uint16(k.self.ID), Key: k.cfg.Identity.SigningKey.Private()}
	k.gatewayKeys.Store(&gateway.Keys{Secrets: named, Directory: listed, Signer: signer, Discarded: k.discarded})
	return nil
}

// named returns the candidates that have one of the names, in the names' order.
func named(names []fleet.SecretName, candidates []seal.Secret) []seal.Secret {
	secrets := []seal.Secret{}
	for _, name := range names {
		i := slices.IndexFunc(candidates, func(s seal.Secret) bool {
			return s.Epoch == name.Epoch && bytes.Equal(s.Fingerprint(), name.Fingerprint)
		})
		if i >= 0 {
			secrets = append(secrets, candidates[i])
		}
	}
	return secrets
}

// fetch returns what peers hold. They need not be trusted: keep checks each against its fingerprint.
func (k *secretStore) fetch() (offered []seal.Secret) {
	for _, secrets := range askEach(k.ctx, k.mesh, k.reachable(), secretsMethod, struct{}{}) {
		offered = append(offered, secrets...)
	}
	return offered
}

func (n *Node) notaryKeys() notary.Keys {
	return notary.Keys{
		Own:       n.cfg.Identity.SigningKey,
		IdleCores: n.cfg.World.IdleCores,
		Authority: func() checkin.PublicKey { return n.fleetConfig.Load().Keys.Authority },
		Directory: func() *directory.Directory { return n.gatewayKeys.Load().Directory },
		Disk:      n.folder.Disk,
		Dir:       n.folder.Path(nodedir.PairKeysDir),
	}
}

// giveSecrets returns this node's secrets to a peer that is a member and is in the signed directory.
// This node holds only secrets that its fleet config names, so that config shows every removal from
// before they were made. A removed node therefore never gets a later secret.
func (n *Node) giveSecrets(_ context.Context, from mesh.NodeID, _ struct{}) ([]seal.Secret, error) {
	keys := n.gatewayKeys.Load()
	peer, known := n.topology().Node(from)
	if !known || peer.State == topology.Removed || keys.Directory == nil || keys.Directory.Node(uint16(from)) == nil {
		return nil, errors.New("secrets are only for the nodes of the directory")
	}
	return keys.Secrets, nil
}

// lead makes a new secret or retires the old ones, if either is due. If this node dies after
// committing a secret's fingerprint and before any peer has fetched it, the next leader soon makes
// another.
func (k *secretStore) lead(c *fleet.Config) error {
	known := k.cfg.World.Clock.Now().Sub(k.since)
	holdsNewest := len(k.held) > 0 && k.held[len(k.held)-1].Epoch == c.Keys.Epoch
	step := fleet.Rotate{Revision: c.Keys.Revision}
	switch {
	case c.Keys.RotationDue(k.mesh.Time(), known, holdsNewest):
		if len(k.proposed) == 0 {
			k.proposed = []seal.Secret{{Epoch: c.Keys.Epoch + 1}}
			rand.Read(k.proposed[0].Value[:])
		}
		step.Fingerprint = k.proposed[0].Fingerprint()
	case !holdsNewest || !c.Keys.RetirementDue(known):
		return nil
	}
	ctx, cancel := context.WithTimeout(k.ctx, rotationTimeout)
	defer cancel()
	if err := k.fleetServer.Do(ctx, fleetserver.Itself, fleet.Command{Change: &step}); err != nil {
		k.log.Debug("could not rotate the secrets, and will try again", "why", err)
	}
	return k.keep(k.FleetConfig(), nil)
}
