// Package ladder works out X25519 for one private key and eight public keys at once.
package ladder

import "crypto/ecdh"

// Lanes is how many keys are taken at once.
const Lanes = 8

// Secrets returns the secret that own shares with each public key. It is zero for a key of low order.
func Secrets(own *ecdh.PrivateKey, public *[Lanes][32]byte) [Lanes][32]byte {
	return secrets(own, public)
}

// secrets is replaced on a processor that has the instructions.
var secrets = oneByOne

func oneByOne(own *ecdh.PrivateKey, public *[Lanes][32]byte) (shared [Lanes][32]byte) {
	for i := range public {
		other, _ := ecdh.X25519().NewPublicKey(public[i][:]) // it has 32 bytes
		secret, _ := own.ECDH(other)                         // nil for a key of low order
		copy(shared[i][:], secret)
	}
	return shared
}
