// Package zstd takes the place of github.com/DataDog/zstd, through a line in the root's go.mod.
//
// Pebble imports that wherever there is a C compiler, and its C takes 50 s of processor to compile. The archive
// compresses nothing. This gives Pebble the library that it uses in a release, which is built without C.
// See journal/the-quick-run.md.
package zstd

import (
	"io"

	"github.com/klauspost/compress/zstd"
)

// A Ctx has the methods that Pebble calls.
type Ctx struct{}

// NewCtx returns a Ctx.
func NewCtx() Ctx { return Ctx{} }

// CompressBound returns the most that size bytes can take once they are compressed.
func CompressBound(size int) int { return size + size/256 + 64 }

// CompressLevel compresses src, into dst if that has room.
func (Ctx) CompressLevel(dst, src []byte, level int) ([]byte, error) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.EncoderLevelFromZstd(level)))
	if err != nil {
		return nil, err
	}
	return encoder.EncodeAll(src, dst[:0]), nil
}

// DecompressInto decompresses src into dst, and returns how many bytes that gave.
func (Ctx) DecompressInto(dst, src []byte) (int, error) {
	plain, err := zstd.DecodeTo(nil, src)
	if err == nil && len(plain) > len(dst) {
		err = io.ErrShortBuffer
	}
	return copy(dst, plain), err
}
