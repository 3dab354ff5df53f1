package handshake

import (
	"crypto/ecdh"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/subtle"
	"slices"

	"filippo.io/edwards25519"
	"github.com/cloudflare/circl/dh/x25519" //nolint:staticcheck // it deprecates X25519 itself, for post-quantum schemes, but homes' keys are of that kind

	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/wire"
)

// A PairKey is known only to one device and one node. Each works it out from its own key and the other's
// public one, so it is never sent. The zero PairKey is no key.
type PairKey [16]byte

func agree(own *ecdh.PrivateKey, public []byte) PairKey {
	other, _ := ecdh.X25519().NewPublicKey(public) // it has 32 bytes
	secret, err := own.ECDH(other)
	if err != nil {
		return PairKey{} // a key of low order keeps nothing secret
	}
	return pairKeyOf(secret)
}

func pairKeyOf(secret []byte) PairKey {
	sum := sha256.Sum256(append([]byte("prearm pair"), secret...))
	return PairKey(sum[:])
}

// Pairing returns the function with which a node works out the key that it shares with a device.
// A node does so for millions, and on a server CIRCL takes 30% less time than the standard library.
func (k SigningKey) Pairing() func(device checkin.PublicKey) PairKey {
	expanded := sha512.Sum512(k[:]) // as Ed25519 does
	own := x25519.Key(expanded[:])
	return func(device checkin.PublicKey) PairKey {
		var secret x25519.Key
		if !x25519.Shared(&secret, &own, (*x25519.Key)(&device)) {
			return PairKey{} // it has low order
		}
		return pairKeyOf(secret[:])
	}
}

// Tag returns the tag of an encoded request. Three quarters of the hash stay secret, so nobody can extend it to a longer request's.
func (k PairKey) Tag(id checkin.DeviceID, body []byte) checkin.Tag {
	sum := sha256.Sum256(append(wire.Fixed(append(make([]byte, 0, 256), k[:]...), id), body...))
	return checkin.Tag(sum[:])
}

// Made reports whether a tag was made with this key, for that request.
func (k PairKey) Made(tag checkin.Tag, id checkin.DeviceID, body []byte) bool {
	want := k.Tag(id, body)
	return k != PairKey{} && subtle.ConstantTimeCompare(tag[:], want[:]) == 1
}

// pairs are the keys that a device shares with the seats of its shard.
type pairs struct {
	seats checkin.Seats
	keys  [len(checkin.Seats{})]PairKey
	from  *directory.Directory // nil until a reply has named the seats
}

// follow works out the keys that it lacks for the given seats.
func (p *pairs) follow(own *ecdh.PrivateKey, seats checkin.Seats, d *directory.Directory) {
	if seats == p.seats && d == p.from {
		return
	}
	next := pairs{seats: seats, from: d}
	for i, id := range seats {
		node := d.Node(id)
		if node == nil {
			continue
		}
		if at := slices.Index(p.seats[:], id); at >= 0 && p.keys[at] != (PairKey{}) && p.from.Node(id).Key == node.Key {
			next.keys[i] = p.keys[at]
		} else if point, err := new(edwards25519.Point).SetBytes(node.Key[:]); err == nil {
			next.keys[i] = agree(own, point.BytesMontgomery())
		}
	}
	*p = next
}

// tag adds the tags to an encoded request, if they leave room for its signature. That alone will do otherwise.
func (p *pairs) tag(id checkin.DeviceID, body []byte) []byte {
	if p.from == nil || len(body)+checkin.TagsBytes+checkin.SignatureBytes > checkin.MaxBody {
		return body
	}
	var seats checkin.Seats
	var tags [len(seats)]checkin.Tag
	for i, key := range p.keys {
		if key != (PairKey{}) {
			seats[i], tags[i] = p.seats[i], key.Tag(id, body)
		}
	}
	return checkin.WithTags(body, seats, tags)
}
