package handshake

import (
	"bytes"
	"crypto/ecdh"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"testing"
)

// Nodes and devices use different libraries, which must agree even on the keys that only a liar would enrol.
func TestANodesPairKeysAreThoseOfTheStandardLibrary(t *testing.T) {
	modulus := [32]byte(append(append([]byte{0xed}, bytes.Repeat([]byte{0xff}, 30)...), 0x7f))
	ofOrderEight, _ := hex.DecodeString("e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800")
	for n := range byte(20) {
		node, over := SigningKey{n}, modulus
		over[0] += n - 1
		expanded := sha512.Sum512(node[:])
		own, _ := ecdh.X25519().NewPrivateKey(expanded[:32])
		for _, public := range [][32]byte{sha256.Sum256([]byte{n}), {n}, over, [32]byte(ofOrderEight)} {
			for range 2 {
				if got, want := node.Pairing()(public), agree(own, public[:]); got != want {
					t.Errorf("with %x the key is %x, want %x", public, got, want)
				}
				public[31] ^= 0x80
			}
		}
	}
}
