package wire

import (
	"encoding/binary"
	"testing"
)

func FuzzNumbersAreReadAsTheStandardLibraryReadsThem(f *testing.F) {
	const full = "\xff\xff\xff\xff\xff\xff\xff\xff\xff"
	for _, seed := range []string{"", "\x00", "\x7f", "\x80", "\x80\x00", "\x81\x01\x05", full, full + "\x01", full + "\x02", full + "\x80\x00"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		want, size := binary.Uvarint(message)
		r := NewReader(message)
		if got := r.Uint(); got != want || r.Failed() != (size <= 0) || size > 0 && r.Len() != len(message)-size {
			t.Errorf("%x gave %d and left %+v; want %d from %d bytes", message, got, r, want, size)
		}
		wantSigned, _ := binary.Varint(message)
		r = NewReader(message)
		if got := r.Int(); got != wantSigned {
			t.Errorf("%x gave %d, not %d", message, got, wantSigned)
		}
	})
}
