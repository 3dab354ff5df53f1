package ladder

import (
	"bytes"
	"crypto/ecdh"
	"crypto/sha256"
	"testing"
)

func FuzzSecretsAreTheLibrarys(f *testing.F) {
	modulus := append(append([]byte{0xed}, bytes.Repeat([]byte{0xff}, 30)...), 0x7f)
	for n := range byte(40) {
		f.Add([]byte{n}, []byte{n})                                // zero, one and the base point among them
		f.Add([]byte{n}, append([]byte{0xff - n}, modulus[1:]...)) // on both sides of the modulus
		f.Add([]byte{n}, bytes.Repeat([]byte{0xff}, int(n)))
	}
	f.Fuzz(func(t *testing.T, seed, first []byte) {
		own, public := keys(seed, first)
		if got, want := Secrets(own, public), oneByOne(own, public); got != want {
			t.Errorf("got %x, want %x", got, want)
		}
	})
}

func keys(seed, first []byte) (*ecdh.PrivateKey, *[Lanes][32]byte) {
	var public [Lanes][32]byte
	copy(public[0][:], first)
	for i := 1; i < Lanes; i++ {
		public[i] = sha256.Sum256(public[i-1][:])
	}
	scalar := sha256.Sum256(seed)
	own, _ := ecdh.X25519().NewPrivateKey(scalar[:])
	return own, &public
}

func BenchmarkSecrets(b *testing.B) {
	own, public := keys(nil, []byte{9})
	for name, agree := range map[string]func(*ecdh.PrivateKey, *[Lanes][32]byte) [Lanes][32]byte{"library": oneByOne, "lanes": Secrets} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				agree(own, public)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*Lanes), "µs/key")
		})
	}
}
