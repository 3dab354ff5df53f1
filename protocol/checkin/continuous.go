package checkin

import (
	"math"
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A device that offers no continuous product sends none of these options, and is sent none.
const (
	optionContinuous optionTag = 27 // of a request
	optionTrace      optionTag = 28
	optionTallies    optionTag = 29

	optionGrant        optionTag = 27 // of a reply
	optionTalliesSaved optionTag = 28
)

// ContinuousBytes is the most that a [ContinuousState] adds to a request.
const ContinuousBytes = 25

// A ContinuousState is what a request says of the device's continuous plan. A request without one says nothing of that:
// the device still holds what it held, and is granted nothing.
type ContinuousState struct {
	// Product is the one that the device's envelope names. It is zero if the request has no state.
	Product plan.ContinuousProduct
	// Offer is the share that it could hold now, beside all that it offers for dips. Reach is the share that it could hold
	// with notice, if it sold nothing else.
	Offer, Reach unit.Watts
	// Version names the plan that it holds, and so acknowledges it. Watts is that plan's share, and Left the rest of its lease.
	// All are zero once the lease has ended.
	Version Number
	Watts   unit.Watts
	Left    time.Duration
}

// The bounds of [ContinuousGrant.TallyEvery].
const (
	LeastTallyEvery = 10 * time.Second
	MaxTallyEvery   = time.Hour
)

// A ContinuousGrant is a reply's continuous plan. It is taken or refused apart from the plan for dips.
type ContinuousGrant struct {
	plan.Continuous
	// Confirm asks the device to acknowledge it at once.
	Confirm bool
	// TallyEvery is the period in which each home has one turn to send its tallies, in whole seconds.
	TallyEvery time.Duration
}

func (q *Request) appendContinuous(b []byte) []byte {
	if s := &q.Continuous; s.Product != 0 {
		value := wire.Uint(wire.Uint(wire.Uint(make([]byte, 0, ContinuousBytes), s.Product), s.Offer), s.Reach)
		if s.Left >= time.Millisecond {
			value = wire.Millis(wire.Uint(appendNumber(value, s.Version), s.Watts), s.Left)
		}
		b = appendOption(b, optionContinuous, value)
	}
	if t := &q.Trace; len(t.Data) > 0 {
		b = appendOption(b, optionTrace, wire.Bytes(wire.Uint(wire.Uint(nil, t.First.Era), t.First.Time/1000), t.Data))
	}
	if len(q.Tallies) > 0 {
		b = appendOption(b, optionTallies, AppendTallies(nil, q.Tallies))
	}
	return b
}

func readContinuousState(r *wire.Reader) (s ContinuousState) {
	s.Product = plan.ContinuousProduct(r.UpTo(math.MaxUint8))
	s.Offer, s.Reach = readWatts(r), readWatts(r)
	if r.More() {
		s.Version, s.Watts, s.Left = readNumber(r), readWatts(r), readContinuousLease(r)
	}
	switch {
	case s.Product == 0:
		return ContinuousState{}
	case s.Left == 0:
		s.Version, s.Watts = 0, 0
	}
	return s
}

func (a *Reply) appendContinuous(b []byte) []byte {
	if g := &a.Continuous; g.Product != 0 {
		value := wire.Flags(wire.Uint(make([]byte, 0, 24), g.Product), g.Confirm)
		value = wire.Uint(wire.Uint(wire.Millis(wire.Uint(value, g.Watts), g.Lease), g.Room), g.Coming)
		b = appendOption(b, optionGrant, wire.Uint(wire.Millis(value, g.In), g.TallyEvery/time.Second))
	}
	if a.TalliesSaved {
		b = appendOption(b, optionTalliesSaved, nil)
	}
	return b
}

func readContinuousGrant(r *wire.Reader) (g ContinuousGrant) {
	g.Product = plan.ContinuousProduct(r.UpTo(math.MaxUint8))
	r.Flags(&g.Confirm)
	g.Watts, g.Lease, g.Room, g.Coming, g.In = readWatts(r), r.Millis(), readWatts(r), readWatts(r), r.Millis()
	g.TallyEvery = time.Duration(r.UpTo(uint64(MaxTallyEvery/time.Second))) * time.Second
	if g.Product == 0 {
		return ContinuousGrant{}
	}
	return g
}

func readWatts(r *wire.Reader) unit.Watts { return unit.Watts(r.UpTo(uint64(MaxWatts))) }

func readContinuousLease(r *wire.Reader) time.Duration {
	return time.Duration(r.UpTo(uint64(plan.LongestContinuousLease/time.Millisecond))) * time.Millisecond
}
