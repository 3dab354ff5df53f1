package shard

import (
	"errors"

	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// ErrLimitInDoubt is the outcome of an enrolment while a smaller contract may be set, or may have been refused.
// A fallback is for good, so it can go by neither.
var ErrLimitInDoubt = errors.New("a smaller contract may be under way")

// A FallbackLimit bounds the fallbacks that a shard hands out. The zero value sets no bound.
//
// A smaller contract is checked against the fallbacks so far, and enrolments must wait for it from that moment. So its limit
// is first put in the shard's log. It can only be set on the fleet config that it was worked out from, and a leader that holds
// a later one knows whether it was.
type FallbackLimit struct {
	// Version is the fleet config's.
	Version uint64
	// LeastShare is the shard's part of the least share that is sold for any time.
	LeastShare unit.Watts
}

// tighter returns the limit of the later version, or the lower of the two.
func (l FallbackLimit) tighter(o FallbackLimit) FallbackLimit {
	if l.LeastShare == 0 || o.Version > l.Version || o.Version == l.Version && o.LeastShare < l.LeastShare {
		return o
	}
	return l
}

func (l FallbackLimit) append(b []byte) []byte {
	b = wire.Uint(b, l.LeastShare)
	if l.LeastShare == 0 {
		return b
	}
	return wire.Uint(b, l.Version)
}

func readFallbackLimit(r *wire.Reader) (l FallbackLimit) {
	if l.LeastShare = unit.Watts(r.Uint()); l.LeastShare != 0 {
		l.Version = r.Uint()
	}
	return l
}
