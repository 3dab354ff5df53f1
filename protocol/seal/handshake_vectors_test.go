package seal_test

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"encoding/binary"
	"slices"
	"testing"

	"prearm/protocol/directory"
	"prearm/protocol/handshake"
)

// The welcome is opened by the page's words, with none of package handshake's code.
func TestTheHandshakeVectorsOfTheProtocolDocument(t *testing.T) {
	v := readVectors(t)
	authority, node := handshake.SigningKey(v["authority_seed"]), handshake.SigningKey(v["node_seed"])
	own := handshake.DeviceKey(v["device_key"])
	listed := directory.Directory{Serial: 1_767_225_600_000, LastNode: 1, Nodes: []directory.Node{
		{ID: 1, Key: node.Public(), UDP: "a.example:5683", HTTPS: "a.example:8443", Name: "a"},
	}}.Sign(authority.Private())
	hello := handshake.Hello{Device: 0x0003a1b2c3d4e5f6, Nonce: handshake.Nonce(v["nonce"]), Serial: listed.Serial}
	authorityKey, ownKey := authority.Public(), own.Public()
	pair := node.Pairing()(ownKey)
	tag := pair.Tag(hello.Device, v["request"])
	want := map[string][]byte{
		"pair_key": pair[:], "tag": tag[:],
		"authority": authorityKey[:], "public_key": ownKey[:], "directory": listed.Signed,
		"hello_start": hello.Append(nil)[:32], "piece": hello.AppendPiece(nil, listed),
	}
	if *update {
		for name, value := range want {
			v[name] = value
		}
		key := handshake.TrafficKey{Epoch: 1, Value: [32]byte(v["traffic_key"])}
		if opened := openWelcome(v, node); opened == nil { // it is random, so it is kept while it is right
			v["welcome"], _ = hello.AppendWelcome(nil, handshake.Signer{Node: 1, Key: node.Private()}, ownKey, key)
		}
		writeVectors(t, v)
	}
	for name, value := range want {
		if !bytes.Equal(v[name], value) {
			t.Errorf("%s is %x, want %x", name, v[name], value)
		}
	}
	if got := openWelcome(v, node); !bytes.Equal(got, append([]byte{0, 1}, v["traffic_key"]...)) {
		t.Errorf("the welcome holds %x", got)
	}

	// The vector is random, so it says nothing of the code. One that the code makes now must open too.
	key := handshake.TrafficKey{Epoch: 1, Value: [32]byte(v["traffic_key"])}
	v["welcome"], _ = hello.AppendWelcome(nil, handshake.Signer{Node: 1, Key: node.Private()}, ownKey, key)
	if got := openWelcome(v, node); !bytes.Equal(got, append([]byte{0, 1}, v["traffic_key"]...)) {
		t.Errorf("by the page's words, a gateway's welcome holds %x", got)
	}
}

func openWelcome(v map[string][]byte, node handshake.SigningKey) []byte {
	const head = 1 + 16 + 1
	welcome, id := v["welcome"], binary.BigEndian.AppendUint64(nil, 0x0003a1b2c3d4e5f6)
	if len(welcome) != head+82+ed25519.SignatureSize {
		return nil
	}
	serial := binary.AppendUvarint(nil, 1_767_225_600_000)
	signed, signature, signer := welcome[:head+82], welcome[head+82:], node.Public()
	if !ed25519.Verify(signer[:], slices.Concat([]byte("prearm welcome"), id, serial, signed), signature) {
		return nil
	}
	own, _ := hpke.DHKEM(ecdh.X25519()).NewPrivateKey(v["device_key"])
	plain, _ := hpke.Open(own, hpke.HKDFSHA256(), hpke.AES256GCM(), slices.Concat([]byte("prearm key"), id, v["nonce"], serial), signed[head:])
	return plain
}
