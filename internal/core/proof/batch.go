package proof

import (
	"crypto/sha256"
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// A Batch is requests that a gateway has opened. Batches may be joined end to end.
type Batch []byte

// Append adds a request's body.
func (b Batch) Append(id checkin.DeviceID, body []byte) Batch {
	return wire.Bytes(wire.Fixed(b, id), body)
}

// ReadCheckIn reads the next request of a batch.
func ReadCheckIn(r *wire.Reader) (checkin.DeviceID, []byte) {
	return checkin.DeviceID(r.Fixed()), r.Bytes()
}

// Bodies yields each request's device and body.
func (b Batch) Bodies(yield func(checkin.DeviceID, []byte) bool) {
	for r := wire.NewReader(b); r.More(); {
		if id, body := ReadCheckIn(&r); r.Failed() || !yield(id, body) {
			return
		}
	}
}

// Count returns the number of requests, or an error if b is not a batch.
func (b Batch) Count() (n int, err error) {
	r := wire.NewReader(b)
	for ; r.More(); n++ {
		ReadCheckIn(&r)
	}
	return n, r.End()
}

// Hash returns the hash of a batch for the given shard.
func (b Batch) Hash(id checkin.ShardID) BatchHash {
	sum := sha256.Sum256(b)
	return sha256.Sum256(wire.Uint(sum[:], id))
}

// Without returns the batch with an empty body in place of each request from the given devices, which
// must be sorted. Those requests are answered as Malformed, and change nothing.
func (b Batch) Without(barred []checkin.DeviceID) Batch {
	if len(barred) == 0 {
		return b
	}
	return b.WithoutAny(func(id checkin.DeviceID) bool {
		_, found := slices.BinarySearch(barred, id)
		return found
	})
}

// WithoutAny is Without, for the devices that are picked.
func (b Batch) WithoutAny(barred func(checkin.DeviceID) bool) Batch {
	kept := make(Batch, 0, len(b))
	for id, body := range b.Bodies {
		if barred(id) {
			body = nil
		}
		kept = kept.Append(id, body)
	}
	return kept
}
