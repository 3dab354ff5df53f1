package checkin

// A Protocol is a version of the check-in, and the first byte of every body.
//
// Homes are upgraded over years, so a gateway serves every version that it has. A home
// starts with FirstProtocol, and moves up by one when a [Reply] says Newer. Append and
// Decode use FirstProtocol, as does a shard's log: only the two ends of the network translate.
type Protocol uint8

// FirstProtocol is that of the first release.
const FirstProtocol Protocol = 3

// A Translator turns requests and replies from FirstProtocol into one later version, and
// back. Neither function changes its argument. Decode returns nil for a malformed body.
type Translator struct {
	Encode, Decode func(body []byte) []byte
}

// Protocols are the versions after the first that a home or a gateway speaks, in order.
// The first release has none.
type Protocols []Translator

// Newest returns the last version.
func (ps Protocols) Newest() Protocol { return FirstProtocol + Protocol(len(ps)) }

// Encode translates a body that Append wrote into the given version, which must not be newer than Newest.
func (ps Protocols) Encode(body []byte, in Protocol) []byte {
	if in <= FirstProtocol {
		return body
	}
	return ps[in-FirstProtocol-1].Encode(body)
}

// Decode returns a body as Append would have written it, and the version that it came in.
// A body of an unknown version is returned as it is, and then fails to decode.
func (ps Protocols) Decode(body []byte) ([]byte, Protocol) {
	if len(body) == 0 {
		return body, FirstProtocol
	}
	in := Protocol(body[0])
	if in <= FirstProtocol || in > ps.Newest() {
		return body, FirstProtocol
	}
	return ps[in-FirstProtocol-1].Decode(body), in
}
