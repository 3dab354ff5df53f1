// Package wire writes and reads the sequences of varints that make up
// check-ins, log entries and snapshots.
package wire

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"
)

// ErrMalformed is what a Reader reports for input that is cut short, runs on
// past its end, or holds a number out of range.
var ErrMalformed = errors.New("malformed message")

// Integer is any of the project's numeric types.
type Integer interface {
	~int | ~int32 | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

// Uint appends v, which must not be negative.
func Uint[T Integer](b []byte, v T) []byte { return binary.AppendUvarint(b, uint64(v)) }

// Int appends v, which may be negative.
func Int[T Integer](b []byte, v T) []byte { return binary.AppendVarint(b, int64(v)) }

// Fixed appends v in eight bytes, which suits a number with random bits.
func Fixed[T ~uint64](b []byte, v T) []byte { return binary.BigEndian.AppendUint64(b, uint64(v)) }

// Millis appends d in whole milliseconds, rounded down.
func Millis(b []byte, d time.Duration) []byte { return Uint(b, max(d, 0).Milliseconds()) }

// Bytes appends p after its length.
func Bytes[T ~[]byte | ~string](b []byte, p T) []byte { return append(Uint(b, len(p)), p...) }

// Flags appends up to fourteen booleans as one uint, the first in the lowest bit. The first seven take one byte.
func Flags(b []byte, flags ...bool) []byte {
	var bits uint16
	for i, set := range flags {
		if set {
			bits |= 1 << i
		}
	}
	return Uint(b, bits)
}

// A Reader takes values from the front of a message. After the first fault it
// yields zeros, so a decoder checks once, at the end.
type Reader struct {
	message []byte
	// at is the next byte to read. Reslicing instead would store a pointer for
	// every number, which is slow while the garbage collector runs.
	at  int
	bad bool
}

// NewReader reads b, without copying it.
func NewReader(b []byte) Reader { return Reader{message: b} }

// Uint reads a number written by [Uint].
func (r *Reader) Uint() uint64 { return r.UpTo(math.MaxUint64) }

// UpTo reads a number written by [Uint], and fails if it is over limit.
func (r *Reader) UpTo(limit uint64) uint64 {
	if at := r.at; uint(at) < uint(len(r.message)) && uint64(r.message[at]) <= min(limit, 0x7f) { // most take one byte
		r.at = at + 1
		return uint64(r.message[at])
	}
	var v uint64
	var shift uint
	for at := r.at; at < len(r.message) && shift < 64; at++ {
		b := r.message[at]
		v |= uint64(b&0x7f) << shift
		if b < 0x80 {
			overflows := shift == 63 && b > 1
			if overflows || v > limit {
				break
			}
			r.at = at + 1
			return v
		}
		shift += 7
	}
	r.Fail()
	return 0
}

// Int reads a number written by [Int].
func (r *Reader) Int() int64 {
	zigzag := r.Uint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// Within reads a number written by [Int], and fails if it is beyond ±limit.
func (r *Reader) Within(limit int64) int64 {
	v := r.Int()
	if v > limit || v < -limit {
		r.Fail()
		return 0
	}
	return v
}

// Fixed reads a number written by [Fixed].
func (r *Reader) Fixed() uint64 {
	if b := r.Take(8); b != nil {
		return binary.BigEndian.Uint64(b)
	}
	return 0
}

// Millis reads a duration written by [Millis]: at most 2³² ms, or 49 days.
func (r *Reader) Millis() time.Duration { return time.Duration(r.UpTo(1<<32)) * time.Millisecond }

// Count reads how many items follow. Each takes a byte or more, so a count
// beyond the message's length fails before anything is allocated for it.
func (r *Reader) Count() int { return int(r.UpTo(uint64(r.Len()))) }

// Bytes reads a string written by [Bytes]. The result points into the message.
func (r *Reader) Bytes() []byte { return r.Take(r.Count()) }

// Flags reads what was written by [Flags]. It ignores bits that it was not
// asked for, which leaves them free for later use.
func (r *Reader) Flags(flags ...*bool) {
	bits := r.UpTo(1<<14 - 1)
	for i, flag := range flags {
		*flag = bits&(1<<i) != 0
	}
}

// Take reads the next n bytes. The result points into the message.
func (r *Reader) Take(n int) []byte {
	if n > r.Len() {
		r.Fail()
		return nil
	}
	start := r.at
	r.at += n
	return r.message[start:r.at:r.at]
}

// Len returns how many bytes are left to read.
func (r *Reader) Len() int { return len(r.message) - r.at }

// More reports whether anything is left to read.
func (r *Reader) More() bool { return r.at < len(r.message) }

// Fail marks the message as malformed.
func (r *Reader) Fail() { *r = Reader{bad: true} }

// Failed reports whether any read so far has failed.
func (r *Reader) Failed() bool { return r.bad }

// End returns ErrMalformed unless the whole message was read without a fault.
func (r *Reader) End() error {
	if r.bad || r.More() {
		return ErrMalformed
	}
	return nil
}

// List appends items after their count.
func List[T any](b []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	b = Uint(b, len(items))
	for _, item := range items {
		b = appendItem(b, item)
	}
	return b
}

// ReadList reads what [List] wrote. An empty list is nil.
func ReadList[T any](r *Reader, readItem func(*Reader) T) (items []T) {
	for n := r.Count(); n > 0 && !r.bad; n-- {
		if len(items) == cap(items) {
			// The count is believed only as far as the items bear it out. Append alone would copy a long list five times over.
			items = slices.Grow(items, min(n, 7*len(items)+4))
		}
		items = append(items, readItem(r))
	}
	return items
}
