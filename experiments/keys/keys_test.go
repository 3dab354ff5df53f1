// Package keys times the ways in which a gateway could find a device's traffic key,
// and the handshakes that could deliver it. journal/keys.md has the results.
//
//	go test ./experiments/keys -bench . -count 5
package keys

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/rand"
	"encoding/binary"
	mathrand "math/rand/v2"
	"testing"

	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
	"prearm/protocol/seal"
)

// devices is one gateway's part of the fleet, so that a cache is as cold as in a storm.
const devices = 48_000

var (
	secret         = seal.Secret{Epoch: 1, Value: [32]byte{1}}
	request, reply = make([]byte, 20), make([]byte, 32)
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A ticket is a device's id, an expiry and its key, sealed under the day's key.
type ticket struct{ nonce, sealed []byte }

type packet struct {
	sealed []byte
	ticket ticket
}

func dayKey() cipher.AEAD { return must(cipher.NewGCM(must(aes.NewCipher(secret.Value[:])))) }

// storm returns a request from each device, in no order.
func storm() []packet {
	ring, day, packets := seal.NewKeyring(secret), dayKey(), make([]packet, devices)
	for i, id := range mathrand.Perm(devices) {
		from := seal.Sender{Device: checkin.DeviceID(id), Epoch: secret.Epoch}
		key, _ := ring.Key(from)
		nonce := make([]byte, day.NonceSize())
		rand.Read(nonce)
		plain := append(binary.BigEndian.AppendUint64(make([]byte, 4), uint64(id)), key[:]...)
		packets[i] = packet{seal.AppendRequest(nil, from, seal.Expand(key), seal.NewIV(0), request), ticket{nonce, day.Seal(nil, nonce, plain, nil)}}
	}
	return packets
}

// serve opens each request with the key that up finds, and answers it with that of down.
func serve(b *testing.B, up func(*packet, seal.Sender) seal.Key, down func(seal.Key, seal.Sender) seal.Key) {
	packets, body, out := storm(), make([]byte, 0, 256), make([]byte, 0, 256)
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		p := &packets[i%devices]
		parsed := must(seal.ParseRequest(p.sealed))
		key := up(p, parsed.Sender)
		must(parsed.Open(body, key))
		seal.AppendReply(out, down(key, parsed.Sender), parsed.IV.Request(), reply)
	}
}

func same(key seal.Key, _ seal.Sender) seal.Key { return key }

func deriver() func(*packet, seal.Sender) seal.Key {
	ring := seal.NewKeyring(secret)
	return func(_ *packet, from seal.Sender) seal.Key {
		key, _ := ring.Key(from)
		return seal.Expand(key)
	}
}

// BenchmarkAKeyForEachDirection does the work of the design before this one.
func BenchmarkAKeyForEachDirection(b *testing.B) {
	derive := deriver()
	serve(b, derive, func(_ seal.Key, from seal.Sender) seal.Key { return derive(nil, from) })
}

// BenchmarkEpoch is what ships.
func BenchmarkEpoch(b *testing.B) { serve(b, deriver(), same) }

func BenchmarkEpochCached(b *testing.B) {
	derive, cache := deriver(), make(map[seal.Sender]seal.Key)
	for id := range checkin.DeviceID(devices) {
		from := seal.Sender{Device: id, Epoch: secret.Epoch}
		cache[from] = derive(nil, from)
	}
	serve(b, func(_ *packet, from seal.Sender) seal.Key { return cache[from] }, same)
}

func BenchmarkTicket(b *testing.B) {
	day, room, extra := dayKey(), make([]byte, 0, 64), 0
	serve(b, func(p *packet, _ seal.Sender) seal.Key {
		extra = len(p.ticket.nonce) + len(p.ticket.sealed) - 8 // it takes the id's place
		return seal.Expand([32]byte(must(day.Open(room, p.ticket.nonce, p.ticket.sealed, nil))[12:]))
	}, same)
	b.ReportMetric(float64(extra), "extra-bytes")
}

// BenchmarkWelcome is the handshake that ships: the key is sealed to the device's enrolled key.
func BenchmarkWelcome(b *testing.B) {
	var hello handshake.Hello
	signer, public := handshake.Signer{Key: handshake.SigningKey{1}.Private()}, handshake.NewDeviceKey().Public()
	for b.Loop() {
		must(hello.AppendWelcome(nil, signer, public, handshake.TrafficKey{}))
	}
}

// BenchmarkSignedHello has the device sign a fresh key, to which the answer is sealed.
func BenchmarkSignedHello(b *testing.B) {
	device, node, kem := handshake.SigningKey{1}, handshake.SigningKey{2}.Private(), hpke.DHKEM(ecdh.X25519())
	fresh, enrolled := must(kem.GenerateKey()).PublicKey().Bytes(), device.Public()
	signature := ed25519.Sign(device.Private(), fresh)
	for b.Loop() {
		if !ed25519.Verify(enrolled[:], fresh, signature) {
			b.Fatal("forged")
		}
		ed25519.Sign(node, must(hpke.Seal(must(kem.NewPublicKey(fresh)), hpke.HKDFSHA256(), hpke.AES256GCM(), nil, make([]byte, 34))))
	}
}
