package seal_test

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"testing"

	"prearm/protocol/seal"
)

var (
	secret    = seal.Secret{Epoch: 9, Value: [32]byte{7}}
	sender    = seal.Sender{Device: 0x0001_0203_0405_0607, Epoch: 9}
	rawKey, _ = seal.NewKeyring(secret).Key(sender)
	key       = seal.Expand(rawKey)
	iv        = seal.NewIV(0)
	exchange  = seal.Exchange{MessageID: 513, TokenSize: 4, Token: [8]byte{1, 2, 3, 4}}
	body      = bytes.Repeat([]byte("check-in"), 8)
)

func TestKeysAreHKDF(t *testing.T) {
	want, err := hkdf.Expand(sha256.New, secret.Value[:], "prearm traffic\x00\x01\x02\x03\x04\x05\x06\x07\x00\x09", 32)
	if err != nil || !bytes.Equal(rawKey[:], want) {
		t.Errorf("got %x, want %x, %v", rawKey, want, err)
	}
}

// serve does to a packet what a gateway does.
func serve(ring *seal.Keyring, packet []byte, memory *[3][]byte) (reply []byte, err error) {
	x, sealed, err := seal.ParsePost(packet)
	if err != nil {
		return nil, err
	}
	e, err := seal.ParseRequest(sealed)
	if err != nil {
		return nil, err
	}
	raw, _ := ring.Key(e.Sender)
	key := seal.Expand(raw)
	if memory[0], err = e.Open(memory[0][:0], key); err != nil {
		return nil, err
	}
	memory[1] = seal.AppendReply(memory[1][:0], key, e.IV.Request(), memory[0])
	memory[2] = seal.AppendAck(memory[2][:0], x, memory[1])
	return memory[2], nil
}

func TestAReplyOpensOnlyForItsRequest(t *testing.T) {
	sealed := seal.AppendRequest(nil, sender, key, iv, body)
	packet, err := serve(seal.NewKeyring(secret), seal.AppendPost(nil, exchange, sealed), new([3][]byte))
	if err != nil {
		t.Fatal(err)
	}
	x, reply, err := seal.ParseAck(packet)
	if err != nil || x != exchange {
		t.Fatalf("exchange %+v, %v", x, err)
	}
	if got, err := seal.OpenReply(nil, key, iv.Request(), reply); err != nil || !bytes.Equal(got, body) {
		t.Errorf("got %q, %v", got, err)
	}
	if _, err := seal.OpenReply(nil, key, seal.NewIV(0).Request(), reply); !errors.Is(err, seal.ErrForged) {
		t.Errorf("opening it for a later request: %v", err)
	}
}

func TestAReplyCannotPassForARequest(t *testing.T) {
	request := seal.AppendRequest(nil, sender, key, iv, body)
	reply := seal.AppendReply(nil, key, iv.Request(), body)
	tail := len(seal.IV{}) + 2 + len(body) + 16 // the IV and the ciphertext
	copy(request[len(request)-tail:], reply[len(reply)-tail:])
	if _, err := serve(seal.NewKeyring(secret), seal.AppendPost(nil, exchange, request), new([3][]byte)); !errors.Is(err, seal.ErrForged) {
		t.Errorf("got %v", err)
	}
}

func TestAResendIsPaddedAndItsAttemptCannotBeRaised(t *testing.T) {
	sealed := seal.AppendRequest(nil, sender, key, iv.Next(), body)
	if _, err := serve(seal.NewKeyring(secret), seal.AppendPost(nil, exchange, sealed), new([3][]byte)); err != nil || len(sealed) != seal.ResendSize {
		t.Errorf("a resend of %d bytes: %v", len(sealed), err)
	}
	sealed[bytes.Index(sealed, iv[:len(iv)-1])+len(iv)-1]++
	if _, err := serve(seal.NewKeyring(secret), seal.AppendPost(nil, exchange, sealed), new([3][]byte)); !errors.Is(err, seal.ErrForged) {
		t.Errorf("with a later attempt written in: %v", err)
	}
}

func TestADeviceCannotSpeakForAnother(t *testing.T) {
	sealed := seal.AppendRequest(nil, seal.Sender{Device: sender.Device + 1, Epoch: sender.Epoch}, key, iv, body)
	if _, err := serve(seal.NewKeyring(secret), seal.AppendPost(nil, exchange, sealed), new([3][]byte)); !errors.Is(err, seal.ErrForged) {
		t.Errorf("got %v", err)
	}
}

func FuzzPacket(f *testing.F) {
	sealed := seal.AppendRequest(nil, sender, key, iv, body)
	f.Add(seal.AppendPost(nil, exchange, sealed))
	f.Add(seal.AppendAck(nil, exchange, seal.AppendReply(nil, key, iv.Request(), body)))
	f.Fuzz(func(t *testing.T, packet []byte) {
		var memory [3][]byte
		if _, err := serve(seal.NewKeyring(secret), packet, &memory); err == nil && !bytes.Equal(memory[0], body) {
			t.Errorf("a gateway believed %q", memory[0])
		}
		if _, reply, err := seal.ParseAck(packet); err == nil {
			if got, err := seal.OpenReply(nil, key, iv.Request(), reply); err == nil && !bytes.Equal(got, body) {
				t.Errorf("a device believed %q", got)
			}
		}
	})
}

// BenchmarkGateway is a gateway's work on the bytes of one exchange.
func BenchmarkGateway(b *testing.B) {
	sealed := seal.AppendRequest(nil, sender, key, iv, body)
	ring, packet, memory := seal.NewKeyring(secret), seal.AppendPost(nil, exchange, sealed), new([3][]byte)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := serve(ring, packet, memory); err != nil {
			b.Fatal(err)
		}
	}
}
