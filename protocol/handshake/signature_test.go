package handshake_test

import (
	"bytes"
	"testing"

	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
)

// Half of all keys have a point whose sign is 1.
func TestOnlyADevicesOwnSignatureOfThatRequestIsGood(t *testing.T) {
	const id = 7
	q := checkin.Request{Number: 1, Nonce: 2, Reports: []checkin.Report{{Nonce: 2, Number: 3, Energy: 4}}}
	for range 20 {
		key, other := handshake.NewDeviceKey(), handshake.NewDeviceKey()
		signed := key.Sign(id, q.Append(nil))
		if body, ok := handshake.Verify(key.Public(), id, signed); !ok || !bytes.Equal(body, q.Append(nil)) {
			t.Fatalf("%x gave %x, %v", signed, body, ok)
		}
		if err := new(checkin.Request).Decode(signed); err != nil || len(signed) != len(q.Append(nil))+checkin.SignatureBytes {
			t.Fatalf("%x: %v", signed, err)
		}
		refuse := func(why string, key checkin.PublicKey, id checkin.DeviceID, signed []byte) {
			if _, ok := handshake.Verify(key, id, signed); ok {
				t.Fatalf("%x is taken %s", signed, why)
			}
		}
		refuse("under another key", other.Public(), id, signed)
		refuse("under no key", checkin.PublicKey{}, id, signed)
		refuse("from another device", key.Public(), id+1, signed)
		refuse("with no signature", key.Public(), id, q.Append(nil))
		for i := range signed {
			damaged := bytes.Clone(signed)
			damaged[i] ^= 1
			refuse("though it is damaged", key.Public(), id, damaged)
			refuse("though it is cut short", key.Public(), id, signed[:i])
		}
	}
}
