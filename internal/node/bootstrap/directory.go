package bootstrap

import (
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
)

// nodeKey derives the key with which a node signs its handshakes with homes. No two nodes get the same
// key: a node's id is never used again in one cluster, and a restore makes a new cluster id.
func (a Authority) nodeKey(id topology.NodeID) handshake.SigningKey {
	key, err := hkdf.Key(sha256.New, a.SigningKey[:], nil, fmt.Sprintf("prearm node %d of %s", id, a.Cluster), len(a.SigningKey))
	if err != nil {
		panic(err) // the length is valid
	}
	return handshake.SigningKey(key)
}

func (a Authority) listing(n topology.Node) directory.Node {
	return directory.Node{ID: uint16(n.ID), Key: a.nodeKey(n.ID).Public(), UDP: n.Gateway, HTTPS: n.API}
}

// successor returns the directory that follows another, not yet signed. Its serial is the time in
// milliseconds, or the last serial plus one if that is higher. So a cluster restored from an old
// backup has a higher serial than any signed since that backup.
func successor(before *directory.Directory, nodes []directory.Node) directory.Directory {
	serial := max(uint64(time.Now().UnixMilli()), before.Serial+1)
	return directory.Directory{Serial: serial, LastTheft: before.LastTheft, Nodes: nodes}
}

func (a Authority) sign(d directory.Directory) []byte { return d.Sign(a.SigningKey.Private()).Signed }

// foundKeys returns the keys that a new or restored cluster starts with. It has
// no secret until its first leader makes one.
func (a Authority) foundKeys(c *fleet.Config) (fleet.Keys, error) {
	keys := fleet.Keys{Authority: a.SigningKey.Public(), Epoch: c.Keys.Epoch}
	before := new(directory.Directory)
	if c.Keys.Directory != nil {
		var err error
		before, err = directory.Open(keys.Authority, c.Keys.Directory)
		if err != nil {
			return keys, errors.New("the authority is another fleet's, and no home would believe it: use the authority.json of this cluster")
		}
	}
	var nodes []directory.Node
	for _, n := range c.Topology.Members() {
		nodes = append(nodes, a.listing(n))
	}
	keys.Directory = a.sign(successor(before, nodes))
	keys.LastTheft = before.LastTheft
	return keys, nil
}

func (a Authority) fetchDirectory(ctx context.Context, c *client.Client) (*directory.Directory, error) {
	keys, err := c.Keys(ctx)
	if err != nil {
		return nil, err
	}
	return directory.Open(a.SigningKey.Public(), keys.Directory)
}

// Admit adds a node, writes its identity under dir, and signs for it. The client
// must have the authority's powers. If the node replaces one that was stolen, the
// secrets are then destroyed. After a failure, admit the same node again.
//
// The authority signs only addresses that the operator typed, or that it has signed before. It does
// not trust an address just because a node gave it.
func (a Authority) Admit(ctx context.Context, c *client.Client, newcomer api.JoinRequest, disk vfs.FS, dir string) (api.Admission, error) {
	before, err := a.fetchDirectory(ctx, c)
	if err != nil {
		return api.Admission{}, err
	}
	newcomer.Cluster = a.Cluster
	admission, err := c.AddNode(ctx, newcomer)
	if err != nil {
		return admission, err
	}
	added, _ := admission.Topology.Node(admission.Node)
	if !hasTrustedAddresses(added, newcomer, before) {
		return admission, fmt.Errorf("the cluster puts %s at %s and %s, which the authority has never signed: give its addresses", added.Name, added.Gateway, added.API)
	}
	nodes := slices.DeleteFunc(slices.Clone(before.Nodes), func(listed directory.Node) bool {
		n, _ := admission.Topology.Node(topology.NodeID(listed.ID))
		return n.State == topology.Removed || n.ID == added.ID
	})
	next := successor(before, append(nodes, a.listing(added)))
	if newcomer.Stolen {
		next.LastTheft = next.Serial
	}
	err = c.Publish(ctx, a.sign(next))
	if err == nil {
		err = a.WriteIdentity(disk, dir, admission.Topology, admission.Node)
	}
	if err != nil {
		return admission, fmt.Errorf("%s was added, but not signed for: %w; finish with prearm cluster add, giving the same name and addresses, and --stolen if you gave that", added.Name, err)
	}
	return admission, nil
}

func hasTrustedAddresses(added topology.Node, typed api.JoinRequest, signed *directory.Directory) bool {
	gateway := added.Gateway == typed.Gateway || signed.At(added.Gateway) != nil
	https := added.API == typed.API || slices.ContainsFunc(signed.Nodes, func(n directory.Node) bool { return n.HTTPS == added.API })
	return gateway && https
}

// Dismiss removes a drained node, and signs a directory without it. The client
// must have the authority's powers. After a failure, dismiss the node again.
func (a Authority) Dismiss(ctx context.Context, c *client.Client, name string) error {
	if err := c.RemoveNode(ctx, name); err != nil {
		return err
	}
	cluster, err := c.Cluster(ctx)
	if err != nil {
		return err
	}
	before, err := a.fetchDirectory(ctx, c)
	if err != nil {
		return err
	}
	nodes := slices.DeleteFunc(slices.Clone(before.Nodes), func(listed directory.Node) bool {
		return !slices.ContainsFunc(cluster.Nodes, func(n api.Node) bool { return n.ID == int(listed.ID) && n.Name != name })
	})
	return c.Publish(ctx, a.sign(successor(before, nodes)))
}
