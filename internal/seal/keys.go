// Package seal puts a check-in on the wire: a COSE_Encrypt0 (RFC 9052) under
// the device's own keys, inside a CoAP POST (RFC 7252). There is no session,
// so any door can open any packet and a lost node costs no handshakes.
package seal

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"prearm/internal/checkin"
)

// A Secret is what every device's keys are derived from. Only nodes hold it.
type Secret [32]byte

// A Sender is who sealed a request, and with which of its keys.
type Sender struct {
	Device     checkin.DeviceID
	Generation checkin.Generation
}

const kidSize = 10

func (s Sender) appendKID(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(b, uint64(s.Device))
	return binary.BigEndian.AppendUint16(b, uint16(s.Generation))
}

func senderOf(kid []byte) Sender {
	return Sender{
		Device:     checkin.DeviceID(binary.BigEndian.Uint64(kid)),
		Generation: checkin.Generation(binary.BigEndian.Uint16(kid[8:])),
	}
}

// A Keyring derives devices' keys. It is not safe for concurrent use.
type Keyring struct {
	mac     hash.Hash
	scratch []byte
}

// NewKeyring returns a keyring for the fleet whose secret is given.
func NewKeyring(secret Secret) *Keyring {
	return &Keyring{mac: hmac.New(sha256.New, secret[:]), scratch: make([]byte, 0, 64)}
}

// Keys returns both keys of a sender.
func (k *Keyring) Keys(s Sender) checkin.Keys {
	return checkin.Keys{Generation: s.Generation, Up: k.Up(s), Down: k.Down(s)}
}

// Up returns the key that seals a sender's requests.
func (k *Keyring) Up(s Sender) [32]byte { return k.derive("prearm up", s) }

// Down returns the key that seals the replies to a sender.
func (k *Keyring) Down(s Sender) [32]byte { return k.derive("prearm down", s) }

// derive is one block of HKDF-Expand. crypto/hkdf gives the same bytes, but
// would key a new HMAC for every packet.
func (k *Keyring) derive(label string, s Sender) [32]byte {
	k.mac.Reset()
	k.mac.Write(append(s.appendKID(append(k.scratch, label...)), 1))
	return [32]byte(k.mac.Sum(k.scratch))
}
