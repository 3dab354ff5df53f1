package mesh

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

type kind byte

// The dialler sends pings, requests, cancels and detours; the other end, the rest.
const (
	kindPart    kind = iota // the front of a long body, which a frame of another kind ends; or if empty, the receipt for one
	kindPing                // a stamp, and the peers that the sender lacks; answered with a ping
	kindRequest             // a method and a body
	kindCancel              // the caller has stopped waiting
	kindReply
	kindFailure // the text of a handler's error
	kindRemoved // the dialler is no longer a member
	kindDetour  // all that follows is for the node that call names
	kinds
)

type message struct {
	kind   kind
	call   uint64
	method string
	body   []byte
}

func (m message) isReceipt() bool { return m.kind == kindPart && len(m.body) == 0 }

// A frame is a header (kind, call, the method's length, the body's length),
// then the method, then the body.
const headerSize = 1 + 8 + 1 + 4

func appendFrame(b []byte, m message) []byte {
	b = binary.BigEndian.AppendUint64(append(b, byte(m.kind)), m.call)
	b = binary.BigEndian.AppendUint32(append(b, byte(len(m.method))), uint32(len(m.body)))
	return append(append(b, m.method...), m.body...)
}

var errMalformed = errors.New("malformed frame")

// A decoder puts messages back together from frames.
type decoder struct {
	from    io.Reader
	heard   func(message) // called for every frame
	partial map[uint64][][]byte
	held    int // bytes in partial
	scratch [headerSize + 255]byte
	// lastPart is when the latest frame came that was only the front of a message, or nil.
	lastPart atomic.Pointer[time.Time]
}

func newDecoder(from io.Reader, heard func(message)) *decoder {
	return &decoder{from: from, heard: heard, partial: make(map[uint64][][]byte)}
}

// next returns the next whole message, whose body is the caller's to keep.
func (d *decoder) next() (message, error) {
	for {
		m, err := d.frame()
		if err != nil {
			return message{}, err
		}
		d.heard(m)
		if m.kind != kindPart {
			return m, nil
		}
		if !m.isReceipt() {
			d.partial[m.call] = append(d.partial[m.call], m.body)
			d.held += len(m.body)
			d.lastPart.Store(new(time.Now()))
		}
	}
}

// parts pools the buffers in which the front of a long body waits, so that the whole is allocated only once.
var parts = sync.Pool{New: func() any { return new([maxPart]byte) }}

// frame reads one frame. If that ends a message, it has the earlier parts in front.
func (d *decoder) frame() (message, error) {
	header := d.scratch[:headerSize]
	if _, err := io.ReadFull(d.from, header); err != nil {
		return message{}, err
	}
	m := message{kind: kind(header[0]), call: binary.BigEndian.Uint64(header[1:])}
	method := d.scratch[headerSize:][:header[9]]
	size := int(binary.BigEndian.Uint32(header[10:]))
	front := d.partial[m.call]
	if m.kind >= kinds || size > maxPart || len(front)*maxPart+size > MaxBody || d.held > maxPartial ||
		m.kind == kindPart && size != maxPart && size != 0 {
		return message{}, errMalformed
	}
	if _, err := io.ReadFull(d.from, method); err != nil {
		return message{}, err
	}
	m.method = string(method)
	if m.kind == kindPart && size > 0 {
		m.body = parts.Get().(*[maxPart]byte)[:]
	} else {
		m.body = slices.Grow(m.body, size)[:size]
	}
	_, err := io.ReadFull(d.from, m.body)
	if m.kind != kindPart && len(front) > 0 {
		m.body = bytes.Join(append(front, m.body), nil)
		for _, part := range front {
			parts.Put((*[maxPart]byte)(part))
		}
		delete(d.partial, m.call)
		d.held -= len(front) * maxPart
	}
	return m, err
}
