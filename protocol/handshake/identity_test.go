package handshake_test

import (
	"encoding/hex"
	"testing"

	"filippo.io/edwards25519"

	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
)

// Released clusters have stored a hash of each key as it was made, so that must be the identity.
func TestAKeyPlusAnyPointOfLowOrderHasThatKeyForItsIdentity(t *testing.T) {
	spelt, _ := hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	ofOrderEight, err := new(edwards25519.Point).SetBytes(spelt)
	if err != nil {
		t.Fatal(err)
	}
	for seed := range byte(50) {
		private, _ := edwards25519.NewScalar().SetBytesWithClamping(append(make([]byte, 31), seed))
		point := new(edwards25519.Point).ScalarBaseMult(private)
		made, keys := checkin.PublicKey(point.BytesMontgomery()), map[checkin.PublicKey]bool{}
		for range 8 {
			key := checkin.PublicKey(point.Add(point, ofOrderEight).BytesMontgomery())
			if keys[key] = true; handshake.Identity(key) != made {
				t.Errorf("%x has the identity %x, want %x", key, handshake.Identity(key), made)
			}
		}
		if len(keys) != 8 {
			t.Fatalf("only %d keys were tried", len(keys))
		}
	}
}

func BenchmarkIdentity(b *testing.B) {
	for b.Loop() {
		handshake.Identity(checkin.PublicKey{9})
	}
}
