// Package seal encrypts and authenticates a check-in for the wire: a COSE_Encrypt0 (RFC 9052) under
// the device's traffic key, inside a CoAP POST (RFC 7252). There is no session, so any gateway can
// decrypt any packet, and the loss of a node causes no handshakes.
package seal

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"prearm/protocol/checkin"
)

// A Secret is what every device's traffic key of one epoch is derived from.
// Only nodes hold it.
type Secret struct {
	Epoch checkin.Epoch `json:"epoch"`
	Value [32]byte      `json:"value"`
}

// Fingerprint identifies a secret in the fleet config. It is a 16-byte HMAC, and reveals nothing of the secret.
func (s Secret) Fingerprint() []byte {
	mac := hmac.New(sha256.New, s.Value[:])
	mac.Write([]byte("prearm fingerprint"))
	return mac.Sum(nil)[:16]
}

// A Sender is the device that sealed a request, and the epoch of the key that it used.
type Sender struct {
	Device checkin.DeviceID
	Epoch  checkin.Epoch
}

const kidSize = 10

func (s Sender) appendKID(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(b, uint64(s.Device))
	return binary.BigEndian.AppendUint16(b, uint16(s.Epoch))
}

func senderOf(kid []byte) Sender {
	return Sender{
		Device: checkin.DeviceID(binary.BigEndian.Uint64(kid)),
		Epoch:  checkin.Epoch(binary.BigEndian.Uint16(kid[8:])),
	}
}

// A Keyring derives devices' traffic keys. It is not safe for concurrent use.
type Keyring struct {
	epochs  []checkin.Epoch
	macs    []hash.Hash
	scratch []byte
}

// NewKeyring returns a keyring for the epochs whose secrets are given.
func NewKeyring(secrets ...Secret) *Keyring {
	k := &Keyring{scratch: make([]byte, 0, 64)}
	for _, s := range secrets {
		k.epochs = append(k.epochs, s.Epoch)
		k.macs = append(k.macs, hmac.New(sha256.New, s.Value[:]))
	}
	return k
}

// Key returns the key of a sender's requests and of the replies to them, unless
// its epoch is unknown. It is one block of HKDF-Expand: crypto/hkdf gives the
// same bytes, but would key a new HMAC for every packet.
func (k *Keyring) Key(s Sender) (key [32]byte, known bool) {
	for i, mac := range k.macs {
		if k.epochs[i] == s.Epoch {
			mac.Reset()
			mac.Write(append(s.appendKID(append(k.scratch, "prearm traffic"...)), 1))
			return [32]byte(mac.Sum(k.scratch)), true
		}
	}
	return key, false
}
