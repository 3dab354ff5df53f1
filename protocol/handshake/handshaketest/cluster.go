// Package handshaketest stands in for a cluster's keys, wherever devices are to
// meet something simpler than real nodes.
package handshaketest

import (
	"crypto/rand"
	"sync"

	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
	"prearm/protocol/seal"
)

// A Cluster is an authority, nodes that all have the same key, and one secret.
// Its methods are safe for concurrent use.
type Cluster struct {
	Authority handshake.SigningKey
	Signer    handshake.Signer
	Directory *directory.Directory
	Secret    seal.Secret

	enrolled sync.Map // checkin.DeviceID to checkin.PublicKey
	revoked  sync.Map // checkin.DeviceID to handshake.Revocation
	keyrings sync.Pool
}

// New returns a cluster with a node at each address, numbered from 1.
func New(gateways ...string) *Cluster {
	c := &Cluster{Secret: seal.Secret{Epoch: 1}}
	var node handshake.SigningKey
	rand.Read(c.Authority[:])
	rand.Read(node[:])
	rand.Read(c.Secret.Value[:])
	nodes := make([]directory.Node, len(gateways))
	for i, gateway := range gateways {
		nodes[i] = directory.Node{ID: uint16(i + 1), Key: node.Public(), UDP: gateway, HTTPS: gateway}
	}
	c.Signer = handshake.Signer{Node: 1, Key: node.Private()}
	c.Directory = directory.Directory{Serial: 1, Nodes: nodes}.Sign(c.Authority.Private())
	c.keyrings.New = func() any { return seal.NewKeyring(c.Secret) }
	return c
}

// Enroll lets a device be welcomed.
func (c *Cluster) Enroll(id checkin.DeviceID, key checkin.PublicKey) { c.enrolled.Store(id, key) }

// Revoke turns a device away, and gives it r, until undo is called.
func (c *Cluster) Revoke(id checkin.DeviceID, r handshake.Revocation) (undo func()) {
	c.revoked.Store(id, r)
	return func() { c.revoked.Delete(id) }
}

// Key returns a device's traffic key.
func (c *Cluster) Key(id checkin.DeviceID) handshake.TrafficKey {
	keyring := c.keyrings.Get().(*seal.Keyring)
	defer c.keyrings.Put(keyring)
	value, _ := keyring.Key(seal.Sender{Device: id, Epoch: c.Secret.Epoch})
	return handshake.TrafficKey{Epoch: c.Secret.Epoch, Value: value}
}

// Answer handles a device's message as a gateway would. serve turns the body of a request into the
// body of its reply, or returns nil for no reply.
func (c *Cluster) Answer(message []byte, serve func(checkin.DeviceID, []byte) []byte) ([]byte, error) {
	if handshake.IsHello(message) {
		return c.greet(message)
	}
	parsed, err := seal.ParseRequest(message)
	if err != nil {
		return nil, err
	}
	key := seal.Expand(c.Key(parsed.Sender.Device).Value)
	body, err := parsed.Open(nil, key)
	if _, revoked := c.revoked.Load(parsed.Sender.Device); err != nil || revoked {
		return handshake.AppendNotice(nil, parsed.IV.Request()), nil
	}
	reply := serve(parsed.Sender.Device, body)
	if reply == nil {
		return nil, nil
	}
	return seal.AppendReply(nil, key, parsed.IV.Request(), reply), nil
}

func (c *Cluster) greet(message []byte) ([]byte, error) {
	hello, err := handshake.ParseHello(message)
	if err != nil {
		return nil, err
	}
	if hello.Serial < c.Directory.Serial {
		return hello.AppendPiece(nil, c.Directory), nil
	}
	if r, revoked := c.revoked.Load(hello.Device); revoked {
		return r.(handshake.Revocation).Append(nil), nil
	}
	public, ok := c.enrolled.Load(hello.Device)
	if !ok {
		return nil, nil
	}
	return hello.AppendWelcome(nil, c.Signer, public.(checkin.PublicKey), c.Key(hello.Device))
}
