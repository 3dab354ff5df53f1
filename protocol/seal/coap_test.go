package seal_test

import (
	"bytes"
	"testing"

	"prearm/protocol/seal"
)

// A library does the parsing, so it is the judge of what this package writes.
func TestWhatIsWrittenIsCoAP(t *testing.T) {
	for size := range uint8(9) {
		x := seal.Exchange{MessageID: 0xfe01, TokenSize: size}
		copy(x.Token[:size], "\xff1234567")
		for _, payload := range [][]byte{nil, {0xff}, body} {
			if got, sealed, err := seal.ParsePost(seal.AppendPost(nil, x, payload)); err != nil || got != x || !bytes.Equal(sealed, payload) {
				t.Errorf("a post of %q in %v is read as %q in %v: %v", payload, x, sealed, got, err)
			}
			if got, sealed, err := seal.ParseAck(seal.AppendAck(nil, x, payload)); err != nil || got != x || !bytes.Equal(sealed, payload) {
				t.Errorf("an answer of %q in %v is read as %q in %v: %v", payload, x, sealed, got, err)
			}
		}
	}
}
