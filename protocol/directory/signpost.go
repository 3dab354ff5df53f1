package directory

import (
	"crypto/ed25519"
	"math"
	"slices"

	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// Witnesses is how many of a directory's nodes must sign a signpost. So neither one stolen node nor two can send homes elsewhere (promise 9).
const Witnesses = 3

const signpostLabel = "prearm signpost"

// A Signpost gives the addresses at which some nodes answer now, in place of those in one directory.
type Signpost struct {
	// Made says which of two is the newer.
	Made       unit.UTC
	Places     []Place
	Signatures []Signature
}

// A Place is where one node is.
type Place struct {
	Node       uint16
	UDP, HTTPS string
}

// A Signature is one node's word that it has found the others at those hosts.
type Signature struct {
	Node  uint16
	Value [ed25519.SignatureSize]byte
}

func (s Signpost) appendText(b []byte) []byte {
	return wire.List(wire.Uint(b, s.Made), s.Places, func(b []byte, p Place) []byte { return wire.Bytes(wire.Bytes(wire.Uint(b, p.Node), p.UDP), p.HTTPS) })
}

func (s Signpost) signedText(d *Directory) []byte {
	return s.appendText(wire.Uint([]byte(signpostLabel), d.Serial))
}

// Sign returns a node's signature, which is good only beside the given directory.
func (s Signpost) Sign(d *Directory, node uint16, key ed25519.PrivateKey) Signature {
	return Signature{node, [ed25519.SignatureSize]byte(ed25519.Sign(key, s.signedText(d)))}
}

// Signed reports whether a signature is good.
func (s Signpost) Signed(d *Directory, by Signature) bool {
	signer := d.Node(by.Node)
	return signer != nil && ed25519.Verify(signer.Key[:], s.signedText(d), by.Value[:])
}

// Append appends the encoded signpost to b.
func (s Signpost) Append(b []byte) []byte {
	return wire.List(s.appendText(b), s.Signatures, func(b []byte, by Signature) []byte { return append(wire.Uint(b, by.Node), by.Value[:]...) })
}

// ReadSignpost decodes a signpost, and does not check it.
func ReadSignpost(encoded []byte) (Signpost, error) {
	r := wire.NewReader(encoded)
	s := Signpost{Made: unit.UTC(r.UpTo(math.MaxInt64))}
	s.Places = wire.ReadList(&r, func(r *wire.Reader) Place {
		return Place{uint16(r.UpTo(math.MaxUint16)), string(r.Bytes()), string(r.Bytes())}
	})
	s.Signatures = wire.ReadList(&r, func(r *wire.Reader) Signature {
		by := Signature{Node: uint16(r.UpTo(math.MaxUint16))}
		copy(by.Value[:], r.Take(len(by.Value)))
		return by
	})
	return s, r.End()
}

// Valid reports whether enough different nodes of the directory have signed.
func (s Signpost) Valid(d *Directory) bool {
	if len(s.Signatures) != Witnesses {
		return false
	}
	for i, by := range s.Signatures {
		if slices.ContainsFunc(s.Signatures[:i], func(other Signature) bool { return other.Node == by.Node }) || !s.Signed(d, by) {
			return false
		}
	}
	return true
}
