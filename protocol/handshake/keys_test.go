package handshake_test

import (
	"crypto/ecdh"
	"testing"

	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
)

func TestADevicesPublicKeyIsX25519s(t *testing.T) {
	for range 100 {
		key := handshake.NewDeviceKey()
		want, err := ecdh.X25519().NewPrivateKey(key[:])
		if err != nil || key.Public() != checkin.PublicKey(want.PublicKey().Bytes()) {
			t.Fatalf("%x has the public key %x (%v)", key[:], key.Public(), err)
		}
	}
}
