package checkin

import (
	"time"

	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

const optionSlow optionTag = 26 // of a request

const (
	// Prompt is the time from a crossing in which every device begins to give power (promise 1). One that is not at full
	// power by then is slow, and must say so in [Request.FullWithin].
	Prompt = time.Second
	// FullWithinUnit is the unit to which that is rounded up, and MaxFullWithin the most that can be said.
	FullWithinUnit = 100 * time.Millisecond
	MaxFullWithin  = 120 * FullWithinUnit
	// SlowBytes is the most that saying so adds to a request.
	SlowBytes = 4
)

// Slow reports whether the device takes over a second to reach full power.
func (q *Request) Slow() bool { return q.FullWithin > Prompt }

// promptOffer returns the offer that any cluster reads. A slow device's is in its option, so a cluster that knows
// nothing of speed finds none, and gives it no share of a product that it would be late for.
func (q *Request) promptOffer() unit.Watts {
	if q.Slow() {
		return 0
	}
	return q.Offer
}

func (q *Request) appendSlow(b []byte) []byte {
	if !q.Slow() {
		return b
	}
	units := (min(q.FullWithin, MaxFullWithin) + FullWithinUnit - 1) / FullWithinUnit
	return appendOption(b, optionSlow, wire.Uint(wire.Uint(make([]byte, 0, 4), units), q.Offer))
}

func (q *Request) readSlow(r *wire.Reader) {
	q.FullWithin = time.Duration(r.UpTo(uint64(MaxFullWithin/FullWithinUnit))) * FullWithinUnit
	if q.Offer = unit.Watts(r.UpTo(uint64(MaxWatts))); !q.Slow() {
		r.Fail()
	}
}
