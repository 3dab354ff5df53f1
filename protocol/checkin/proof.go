package checkin

import "encoding/binary"

// Seats are the ids of the nodes that hold a device's shard. A zero names none.
type Seats [5]uint16

// A Tag shows one node that a device made a request. It takes a hash to check, where a signature takes hundreds.
type Tag [8]byte

const (
	signatureSize = 64
	seatTagSize   = 2 + len(Tag{})
	tagsSize      = len(Seats{}) * seatTagSize

	// SignatureBytes is what a signature adds to a request. It counts towards MaxBody.
	SignatureBytes = 2 + signatureSize
	// TagsBytes is what its tags add.
	TagsBytes = 2 + tagsSize
)

// HasReports reports whether the request carries a report or a part.
func (q *Request) HasReports() bool { return len(q.Reports) > 0 || q.Part != nil }

// NeedsProof reports whether the request carries anything that decides pay, and so must be signed.
func (q *Request) NeedsProof() bool { return q.HasReports() || len(q.Tallies) > 0 }

// WithTags adds a tag for each seat to an encoded request, whose memory it may reuse.
func WithTags(body []byte, seats Seats, tags [len(Seats{})]Tag) []byte {
	value := make([]byte, 0, tagsSize)
	for i, node := range seats {
		value = append(binary.BigEndian.AppendUint16(value, node), tags[i][:]...)
	}
	return append(appendOption(body[:len(body)-1], optionTags, value), endOfOptions)
}

// WithSignature adds a signature to an encoded request, whose memory it may reuse.
func WithSignature(body, signature []byte) []byte {
	return append(appendOption(body[:len(body)-1], optionSignature, signature), endOfOptions)
}

// CutSignature undoes WithSignature, in new memory. It returns nil if there is no signature.
func CutSignature(signed []byte) (body, signature []byte) {
	at, found := signatureAt(signed)
	if !found {
		return nil, nil
	}
	return append(signed[:at:at], endOfOptions), signed[at+2 : len(signed)-1]
}

func signatureAt(signed []byte) (at int, found bool) {
	at = len(signed) - SignatureBytes - 1
	return at, beginsOption(signed, at, optionSignature, signatureSize) && signed[len(signed)-1] == endOfOptions
}

func beginsOption(body []byte, at int, tag optionTag, size int) bool {
	return at >= 0 && optionTag(body[at]) == tag && int(body[at+1]) == size
}

// A Proof is the end of a request that carries reports: its tags, if it has any, and its signature.
type Proof []byte

// DecodeSigned is [Request.Decode]. It also appends the request to b as it was before its device added a proof,
// and returns the proof, which is nil if there is none.
func (q *Request) DecodeSigned(b, signed []byte) (body []byte, proof Proof, err error) {
	// A report's bytes may look like the start of an option. It is one only if a request can end there.
	endsAt := func(at int) bool {
		body, proof = append(append(b, signed[:at]...), endOfOptions), signed[at:]
		return q.Decode(body[len(b):]) == nil
	}
	if at, found := signatureAt(signed); found && (beginsOption(signed, at-TagsBytes, optionTags, tagsSize) && endsAt(at-TagsBytes) || endsAt(at)) {
		return body, proof, nil
	}
	return append(b, signed...), nil, q.Decode(signed)
}

// After returns the request that the proof was cut from, in new memory.
func (p Proof) After(body []byte) []byte {
	end := len(body) - 1
	return append(body[:end:end], p...)
}

// Tag returns the tag that is meant for a node, if there is one.
func (p Proof) Tag(node uint16) (Tag, bool) {
	if len(p) > TagsBytes+SignatureBytes {
		for tags := p[2:TagsBytes]; len(tags) > 0; tags = tags[seatTagSize:] {
			if binary.BigEndian.Uint16(tags) == node {
				return Tag(tags[2:]), true
			}
		}
	}
	return Tag{}, false
}
