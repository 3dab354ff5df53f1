// Package proof counts the vouchers by which nodes say that requests are their devices' own.
//
// A report is filed only if two nodes have found that its device made it, so no one stolen node can forge one, even
// if it leads (promise 9). Each signs a voucher for a whole entry. See journal/proof-of-reports.md.
package proof

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"math"
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/wire"
)

// Marks are a set of a batch's requests, by their places in it.
type Marks []byte

// Has reports whether a place is marked.
func (m Marks) Has(place int) bool { return place/8 < len(m) && m[place/8]&(1<<(place%8)) != 0 }

// With marks a place, and may reuse m's memory.
func (m Marks) With(place int) Marks {
	m = m.padded(place/8 + 1)
	m[place/8] |= 1 << (place % 8)
	return m
}

func (m Marks) padded(size int) Marks { return append(m, make(Marks, max(size-len(m), 0))...) }

// A BatchHash stands for one batch of one shard.
type BatchHash [sha256.Size]byte

// Finding returns the hash that says that the marked requests of the batch are their devices' own.
func (h BatchHash) Finding(genuine Marks) []byte {
	sum := sha256.Sum256(append(h[:], genuine...))
	return sum[:]
}

// A Voucher is one node's word on which of an entry's requests are their devices' own.
type Voucher struct {
	Node    uint16
	Genuine Marks
	// Findings are joined end to end. One is this entry's, and the rest are other shards', which share the signature.
	Findings  []byte
	Signature [ed25519.SignatureSize]byte
}

// Message returns what the node signs, with the key that the directory lists for it.
func (v *Voucher) Message() []byte { return append([]byte("prearm voucher"), v.Findings...) }

// SignedBy reports whether the signature is good.
func (v *Voucher) SignedBy(key checkin.PublicKey) bool {
	return ed25519.Verify(key[:], v.Message(), v.Signature[:])
}

// A Verifier answers as [Voucher.SignedBy] does, perhaps from memory.
type Verifier func(*Voucher, checkin.PublicKey) bool

// AppendVoucher appends the encoded voucher to b.
func AppendVoucher(b []byte, v Voucher) []byte {
	return append(wire.Bytes(wire.Bytes(wire.Uint(b, v.Node), v.Genuine), v.Findings), v.Signature[:]...)
}

// ReadVoucher reads what AppendVoucher wrote. The voucher points into the message.
func ReadVoucher(r *wire.Reader) Voucher {
	v := Voucher{Node: uint16(r.UpTo(math.MaxUint16)), Genuine: r.Bytes(), Findings: r.Bytes()}
	copy(v.Signature[:], r.Take(len(v.Signature)))
	return v
}

// Signers are the nodes whose vouchers count: those of the newest directory in a shard's log. They are never changed in place.
type Signers struct {
	Serial uint64
	nodes  []signer
}

type signer struct {
	id  uint16
	key checkin.PublicKey
}

// SignersOf returns a directory's signers.
func SignersOf(d *directory.Directory) Signers {
	s := Signers{Serial: d.Serial}
	for _, n := range d.Nodes {
		s.nodes = append(s.nodes, signer{n.ID, n.Key})
	}
	return s
}

// Append appends it, encoded, to b.
func (s Signers) Append(b []byte) []byte {
	return wire.List(wire.Uint(b, s.Serial), s.nodes, func(b []byte, n signer) []byte { return append(wire.Uint(b, n.id), n.key[:]...) })
}

// ReadSigners reads what Append wrote.
func ReadSigners(r *wire.Reader) Signers {
	return Signers{Serial: r.Uint(), nodes: wire.ReadList(r, func(r *wire.Reader) signer {
		n := signer{id: uint16(r.UpTo(math.MaxUint16))}
		copy(n.key[:], r.Take(len(n.key)))
		return n
	})}
}

// A Tally adds up the vouchers for one batch.
type Tally struct {
	Signers Signers
	Batch   BatchHash
	Verify  Verifier

	// Counted are the vouchers that were good, and Proved the requests that two of them mark.
	Counted []Voucher
	Proved  Marks
	once    Marks
}

// Add counts a voucher, and reports whether it was good, for this batch, and its node's first.
func (t *Tally) Add(v Voucher) bool {
	at := slices.IndexFunc(t.Signers.nodes, func(n signer) bool { return n.id == v.Node })
	again := slices.ContainsFunc(t.Counted, func(counted Voucher) bool { return counted.Node == v.Node })
	if at < 0 || again || !bytes.Contains(v.Findings, t.Batch.Finding(v.Genuine)) || !t.Verify(&v, t.Signers.nodes[at].key) {
		return false
	}
	t.Counted = append(t.Counted, v)
	t.Proved, t.once = t.Proved.padded(len(v.Genuine)), t.once.padded(len(v.Genuine))
	for i, marks := range v.Genuine {
		t.Proved[i] |= t.once[i] & marks
		t.once[i] |= marks
	}
	return true
}
