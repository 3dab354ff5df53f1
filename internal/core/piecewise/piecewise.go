// Package piecewise decodes a long message from a stream, and holds only a window of it.
//
// It stands outside [wire.Reader], which every check-in passes through, and which a source to refill from would slow.
package piecewise

import (
	"io"

	"prearm/protocol/wire"
)

// A Reader gives a message to its decoders, one piece after another. After the first fault it
// gives them nothing, so they check once, at the end.
type Reader struct {
	source io.Reader
	unread int // bytes that the source still has
	step   int

	room, window []byte
	piece        wire.Reader
	err          error
}

// From reads a message of a known size, at least step bytes at a time.
func From(source io.Reader, size, step int) *Reader {
	return &Reader{source: source, unread: size, step: step}
}

// Of reads a message that is in memory.
func Of(message []byte) *Reader { return &Reader{window: message} }

// Next has decode read the next piece. If that runs past the window, decode is called again
// with a longer one, so it must start afresh each time. It must copy any bytes that it keeps.
func (r *Reader) Next(decode func(*wire.Reader)) {
	for r.err == nil {
		r.piece = wire.NewReader(r.window)
		decode(&r.piece)
		if !r.piece.Failed() && (r.piece.More() || r.unread == 0) { // a decoder may take the window's end for the message's
			r.window = r.window[len(r.window)-r.piece.Len():]
			return
		}
		r.widen()
	}
}

// widen at least doubles the window, so that a long piece is not decoded many times over.
func (r *Reader) widen() {
	if r.unread == 0 {
		r.Fail()
		return
	}
	kept := len(r.window)
	size := kept + min(max(kept, r.step), r.unread)
	if size > len(r.room) {
		r.room = make([]byte, size+size/8)
	}
	copy(r.room, r.window)
	r.window, r.unread = r.room[:size], r.unread-(size-kept)
	_, r.err = io.ReadFull(r.source, r.window[kept:])
}

// Count is [wire.Reader.Count] for items that are pieces of their own.
func (r *Reader) Count() (n int) {
	r.Next(func(piece *wire.Reader) { n = int(piece.UpTo(uint64(r.Len()))) })
	return n
}

// Peek returns the start of what is left, which is empty only at the end or after a fault.
func (r *Reader) Peek() []byte {
	if r.err == nil && len(r.window) == 0 && r.unread > 0 {
		r.widen()
	}
	if r.err != nil {
		return nil
	}
	return r.window
}

// Rest reads all that is left.
func (r *Reader) Rest() (rest []byte, _ error) {
	r.Next(func(piece *wire.Reader) { rest = piece.Take(r.Len()) })
	return rest, r.err
}

// Len returns how many bytes are left.
func (r *Reader) Len() int { return len(r.window) + r.unread }

// Fail marks the message as malformed, unless it has a fault already.
func (r *Reader) Fail() {
	if r.err == nil {
		r.err = wire.ErrMalformed
	}
}

// Failed reports whether there has been a fault.
func (r *Reader) Failed() bool { return r.err != nil }

// End returns the source's error, or [wire.ErrMalformed], unless the whole message was read without a fault.
func (r *Reader) End() error {
	if r.Len() > 0 {
		r.Fail()
	}
	return r.err
}
