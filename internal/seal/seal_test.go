package seal_test

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"testing"

	"prearm/internal/seal"
)

var (
	secret   = seal.Secret{7}
	sender   = seal.Sender{Device: 0x0001_0203_0405_0607, Generation: 9}
	keys     = seal.NewKeyring(secret).Keys(sender)
	exchange = seal.Exchange{MessageID: 513, TokenSize: 4, Token: [8]byte{1, 2, 3, 4}}
	body     = bytes.Repeat([]byte("check-in"), 8)
)

func TestKeysAreHKDF(t *testing.T) {
	want, err := hkdf.Expand(sha256.New, secret[:], "prearm up\x00\x01\x02\x03\x04\x05\x06\x07\x00\x09", 32)
	if err != nil || !bytes.Equal(keys.Up[:], want) || keys.Up == keys.Down {
		t.Errorf("got %x, want %x, %v", keys.Up, want, err)
	}
}

// serve does to a packet what a door does.
func serve(ring *seal.Keyring, packet []byte, memory *[3][]byte) (reply []byte, err error) {
	x, sealed, err := seal.ParsePost(packet)
	if err != nil {
		return nil, err
	}
	e, err := seal.ParseRequest(sealed)
	if err != nil {
		return nil, err
	}
	up, down := ring.Up(e.Sender), ring.Down(e.Sender)
	if memory[0], err = e.Open(memory[0][:0], seal.Expand(up)); err != nil {
		return nil, err
	}
	memory[1] = seal.AppendReply(memory[1][:0], seal.Expand(down), e.IV, memory[0])
	memory[2] = seal.AppendAck(memory[2][:0], x, memory[1])
	return memory[2], nil
}

func TestAReplyOpensOnlyForItsRequest(t *testing.T) {
	sealed, iv := seal.AppendRequest(nil, sender, seal.Expand(keys.Up), body)
	packet, err := serve(seal.NewKeyring(secret), seal.AppendPost(nil, exchange, sealed), new([3][]byte))
	if err != nil {
		t.Fatal(err)
	}
	x, reply, err := seal.ParseAck(packet)
	if err != nil || x != exchange {
		t.Fatalf("exchange %+v, %v", x, err)
	}
	if got, err := seal.OpenReply(nil, seal.Expand(keys.Down), iv, reply); err != nil || !bytes.Equal(got, body) {
		t.Errorf("got %q, %v", got, err)
	}
	_, later := seal.AppendRequest(nil, sender, seal.Expand(keys.Up), body)
	if _, err := seal.OpenReply(nil, seal.Expand(keys.Down), later, reply); !errors.Is(err, seal.ErrForged) {
		t.Errorf("opening it for a later request: %v", err)
	}
}

func TestADeviceCannotSpeakForAnother(t *testing.T) {
	sealed, _ := seal.AppendRequest(nil, seal.Sender{Device: sender.Device + 1, Generation: sender.Generation}, seal.Expand(keys.Up), body)
	if _, err := serve(seal.NewKeyring(secret), seal.AppendPost(nil, exchange, sealed), new([3][]byte)); !errors.Is(err, seal.ErrForged) {
		t.Errorf("got %v", err)
	}
}

func FuzzPacket(f *testing.F) {
	sealed, iv := seal.AppendRequest(nil, sender, seal.Expand(keys.Up), body)
	f.Add(seal.AppendPost(nil, exchange, sealed))
	f.Add(seal.AppendAck(nil, exchange, seal.AppendReply(nil, seal.Expand(keys.Down), iv, body)))
	f.Fuzz(func(t *testing.T, packet []byte) {
		var memory [3][]byte
		if _, err := serve(seal.NewKeyring(secret), packet, &memory); err == nil && !bytes.Equal(memory[0], body) {
			t.Errorf("a door believed %q", memory[0])
		}
		if _, reply, err := seal.ParseAck(packet); err == nil {
			if got, err := seal.OpenReply(nil, seal.Expand(keys.Down), iv, reply); err == nil && !bytes.Equal(got, body) {
				t.Errorf("a device believed %q", got)
			}
		}
	})
}

// BenchmarkDoor is a door's work on the bytes of one exchange.
func BenchmarkDoor(b *testing.B) {
	sealed, _ := seal.AppendRequest(nil, sender, seal.Expand(keys.Up), body)
	ring, packet, memory := seal.NewKeyring(secret), seal.AppendPost(nil, exchange, sealed), new([3][]byte)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := serve(ring, packet, memory); err != nil {
			b.Fatal(err)
		}
	}
}
