package seal

import (
	"sync"

	"github.com/plgd-dev/go-coap/v3/message"
	"github.com/plgd-dev/go-coap/v3/message/codes"
	"github.com/plgd-dev/go-coap/v3/udp/coder"
)

// MaxDatagram is the size of the largest packet, which any IPv6 path carries whole.
const MaxDatagram = 1232

// HomeProtocol is what a device that posts by HTTPS offers in its TLS hello (ALPN), beside "http/1.1".
// A node can then turn homes away cheaply when too many come at once.
const HomeProtocol = "prearm-home"

const path = "c"

// postOptions is the one option of a request: Uri-Path, which is number 11, with a length of 1.
const postOptions = "\xb1" + path

var scratch = sync.Pool{New: func() any { return new([8]message.Option) }}

// An Exchange is the message id and token by which CoAP matches a response to its request. It is not
// authenticated: it only says which device should try to open the reply.
type Exchange struct {
	MessageID uint16
	TokenSize uint8
	Token     [8]byte
}

// AppendPost appends a confirmable POST of a sealed request.
func AppendPost(b []byte, x Exchange, sealed []byte) []byte {
	return appendCoAP(b, x, message.Confirmable, codes.POST, postOptions, sealed)
}

// AppendAck appends the acknowledgement that carries a sealed reply.
func AppendAck(b []byte, x Exchange, sealed []byte) []byte {
	return appendCoAP(b, x, message.Acknowledgement, codes.Changed, "", sealed)
}

// ParsePost returns the sealed request in a packet. It points into the packet.
func ParsePost(packet []byte) (Exchange, []byte, error) {
	return parseCoAP(packet, message.Confirmable, codes.POST, path)
}

// ParseAck returns the sealed reply in a packet. It points into the packet.
func ParseAck(packet []byte) (Exchange, []byte, error) {
	return parseCoAP(packet, message.Acknowledgement, codes.Changed, "")
}

// appendCoAP writes the message itself, since the library's encoder takes as long as sealing does.
func appendCoAP(b []byte, x Exchange, kind message.Type, code codes.Code, options string, payload []byte) []byte {
	const version, payloadMarker = 1, 0xff
	b = append(b, version<<6|byte(kind)<<4|x.TokenSize, byte(code), byte(x.MessageID>>8), byte(x.MessageID))
	b = append(append(b, x.Token[:x.TokenSize]...), options...)
	if len(payload) == 0 {
		return b
	}
	return append(append(b, payloadMarker), payload...)
}

func parseCoAP(packet []byte, kind message.Type, code codes.Code, wantPath string) (Exchange, []byte, error) {
	options := scratch.Get().(*[8]message.Option)
	defer scratch.Put(options)
	m := message.Message{Options: options[:0]}
	if _, err := coder.DefaultCoder.Decode(packet, &m); err != nil || m.Type != kind || m.Code != code {
		return Exchange{}, nil, ErrMalformed
	}
	if got, _ := m.Options.GetBytes(message.URIPath); string(got) != wantPath {
		return Exchange{}, nil, ErrMalformed
	}
	x := Exchange{MessageID: uint16(m.MessageID), TokenSize: uint8(len(m.Token))}
	copy(x.Token[:], m.Token)
	return x, m.Payload, nil
}
