// Package directory is the off-line authority's signed list of a cluster's nodes: where homes check
// in, and whose signatures they trust. Nodes pass it on, but cannot change it (promise 9).
package directory

import (
	"crypto/ed25519"
	"errors"
	"math"
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// MaxSize bounds a signed directory: some 180 nodes.
const MaxSize = 16 << 10

// label is signed with the directory, so that the signature is valid for no other kind of message.
const label = "prearm directory"

// ErrForged is returned for a directory that the authority did not sign.
var ErrForged = errors.New("the directory does not bear the authority's signature")

// A Node is one node's addresses, and the public key with which homes check its signatures.
type Node struct {
	ID  uint16            `json:"id"`
	Key checkin.PublicKey `json:"key"`
	// UDP and HTTPS are addresses, as host:port.
	UDP   string `json:"udp"`
	HTTPS string `json:"https"`
	// Name is what the operator calls it. Only the authority reads it.
	Name string `json:"name"`
}

// A Directory is never changed once it is made.
type Directory struct {
	// Serial rises with each directory that the authority signs. Neither a home nor a node accepts a
	// lower one than it has.
	Serial uint64
	// LastTheft is the serial of the last directory that shut out a stolen node, or zero.
	LastTheft uint64
	Nodes     []Node
	// LastNode is the highest id that has ever been listed. Only the authority reads it.
	LastNode uint16
	// Signed is the encoded directory, followed by its signature.
	Signed []byte
}

// Sign returns the directory with its Signed filled in.
func (d Directory) Sign(authority ed25519.PrivateKey) *Directory {
	body := wire.Uint(nil, d.Serial)
	body = wire.Uint(body, d.LastTheft)
	body = wire.List(body, d.Nodes, appendNode)
	body = wire.Uint(body, d.LastNode)
	d.Signed = append(body, ed25519.Sign(authority, append([]byte(label), body...))...)
	return &d
}

// Open checks a directory's signature, and reads it.
func Open(authority checkin.PublicKey, signed []byte) (*Directory, error) {
	if len(signed) < ed25519.SignatureSize || len(signed) > MaxSize {
		return nil, wire.ErrMalformed
	}
	end := len(signed) - ed25519.SignatureSize
	body, signature := signed[:end], signed[end:]
	if !ed25519.Verify(authority[:], append([]byte(label), body...), signature) {
		return nil, ErrForged
	}
	r := wire.NewReader(body)
	d := &Directory{Serial: r.Uint(), LastTheft: r.Uint(), Nodes: wire.ReadList(&r, readNode), Signed: slices.Clone(signed)}
	d.LastNode = uint16(r.UpTo(math.MaxUint16))
	if r.End() != nil || len(d.Nodes) == 0 {
		return nil, wire.ErrMalformed
	}
	return d, nil
}

// Node returns the node with the given number, or nil.
func (d *Directory) Node(id uint16) *Node {
	return d.find(func(n Node) bool { return n.ID == id })
}

// At returns the node with the given UDP address, or nil.
func (d *Directory) At(udp string) *Node {
	return d.find(func(n Node) bool { return n.UDP == udp })
}

// Named returns the node with the given name, or nil.
func (d *Directory) Named(name string) *Node {
	return d.find(func(n Node) bool { return n.Name == name })
}

func (d *Directory) find(match func(Node) bool) *Node {
	i := slices.IndexFunc(d.Nodes, match)
	if i < 0 {
		return nil
	}
	return &d.Nodes[i]
}

// Fill puts a node in each nil element of gateways. It takes the directory's nodes in turn from the
// index start, and repeats one only if there are too few.
func (d *Directory) Fill(gateways []*Node, start uint64) {
	next := int(start % uint64(len(d.Nodes)))
	for i := range gateways {
		for tried := 0; gateways[i] == nil; tried++ {
			candidate := &d.Nodes[next%len(d.Nodes)]
			next++
			if tried >= len(d.Nodes) || !slices.Contains(gateways, candidate) {
				gateways[i] = candidate
			}
		}
	}
}

// Choose returns the nodes that a device has been asked to use. It puts others
// in place of any that are not listed or are named twice, so a node cannot
// steer a home to itself alone.
func (d *Directory) Choose(asked checkin.Gateways, device checkin.DeviceID) (gateways [len(checkin.Gateways{})]*Node) {
	for i, id := range asked {
		if n := d.Node(id); !slices.Contains(gateways[:], n) {
			gateways[i] = n
		}
	}
	d.Fill(gateways[:], uint64(device))
	return gateways
}

func appendNode(b []byte, n Node) []byte {
	b = wire.Uint(b, n.ID)
	b = append(b, n.Key[:]...)
	b = wire.Bytes(b, n.UDP)
	b = wire.Bytes(b, n.HTTPS)
	return wire.Bytes(b, n.Name)
}

func readNode(r *wire.Reader) Node {
	n := Node{ID: uint16(r.UpTo(math.MaxUint16))}
	copy(n.Key[:], r.Take(len(n.Key)))
	n.UDP = string(r.Bytes())
	n.HTTPS = string(r.Bytes())
	n.Name = string(r.Bytes())
	return n
}
