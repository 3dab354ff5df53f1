package fleet

import (
	"cmp"
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// A KeyOwner says which device a public key belongs to. Both are given by their hashes.
type KeyOwner struct {
	PublicKey, Name NameKey
}

// OwnerOf returns the KeyOwner for a device, given its key's identity: see handshake.Identity.
func OwnerOf(key checkin.PublicKey, name string) KeyOwner {
	return KeyOwner{PublicKey: KeyOf(string(key[:])), Name: KeyOf(name)}
}

// KeyOwners are in order of their public keys. Whoever holds a key can speak for every name that it
// is enrolled under, and so harm more than one home (promise 8). Like a name, a key is therefore
// claimed in the fleet group before its device is enrolled.
type KeyOwners []KeyOwner

// NewKeyOwners sorts the owners.
func NewKeyOwners(owners []KeyOwner) KeyOwners {
	slices.SortFunc(owners, byPublicKey)
	return owners
}

func byPublicKey(a, b KeyOwner) int { return cmp.Compare(a.PublicKey, b.PublicKey) }

// KeysTaken returns those of a claim's owners whose public keys belong to other names.
func (b *Books) KeysTaken(claim KeyOwners) (taken KeyOwners) {
	for i, owner := range claim {
		name, found := b.register.ownerOf(owner.PublicKey)
		if found && name != owner.Name || i > 0 && claim[i-1].PublicKey == owner.PublicKey {
			taken = append(taken, owner)
		}
	}
	return taken
}

// MarshalText writes each public key as its difference from the one before.
func (owners KeyOwners) MarshalText() ([]byte, error) {
	var b []byte
	var last NameKey
	for _, owner := range owners {
		b = wire.Fixed(wire.Uint(b, owner.PublicKey-last), owner.Name)
		last = owner.PublicKey
	}
	return wire.Text(b), nil
}

// UnmarshalText reads what MarshalText wrote.
func (owners *KeyOwners) UnmarshalText(text []byte) error {
	return wire.ReadText(text, func(r *wire.Reader) {
		*owners = nil
		for last := NameKey(0); r.More(); {
			owner := KeyOwner{PublicKey: last + NameKey(r.Uint()), Name: NameKey(r.Fixed())}
			if owner.PublicKey < last {
				r.Fail()
			}
			*owners = append(*owners, owner)
			last = owner.PublicKey
		}
	})
}
