package checkin

import (
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

const (
	optionReach  optionTag = 24 // of a request
	optionComing optionTag = 24 // of a reply
)

// Reach is what a managed battery could offer for each of [LongSustains], whatever its charge is now, if it were told
// of the sale in time. Any other device's is zero, and it is never sent a [plan.Coming].
type Reach [len(LongSustains)]unit.Watts

// For returns the figure for the first of those times that is long enough, or else zero.
func (r Reach) For(sustain time.Duration) unit.Watts {
	for i, long := range LongSustains {
		if sustain <= long {
			return r[i]
		}
	}
	return 0
}

func (r *Reach) appendOption(b []byte) []byte {
	if *r == (Reach{}) {
		return b
	}
	return appendOption(b, optionReach, r.Append(make([]byte, 0, 16)))
}

// Append appends the encoded reach to b.
func (r Reach) Append(b []byte) []byte {
	for _, w := range r {
		b = wire.Uint(b, w)
	}
	return b
}

// ReadReach reads what Reach.Append wrote.
func ReadReach(from *wire.Reader) (r Reach) {
	for i := range r {
		r[i] = unit.Watts(from.UpTo(uint64(MaxWatts)))
	}
	return r
}

func appendComing(b []byte, c plan.Coming) []byte {
	if c.Watts == 0 {
		return b
	}
	return appendOption(b, optionComing, wire.Millis(wire.Millis(wire.Uint(make([]byte, 0, 16), c.Watts), c.Sustain), c.In))
}

func readComing(r *wire.Reader) plan.Coming {
	c := plan.Coming{Watts: unit.Watts(r.UpTo(uint64(MaxWatts))), Sustain: r.Millis(), In: r.Millis()}
	if c.Watts == 0 {
		return plan.Coming{}
	}
	return c
}
