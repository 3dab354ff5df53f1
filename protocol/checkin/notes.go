package checkin

import (
	"slices"
	"time"

	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// MaxWayBack is the longest Notes.WayBack that can be sent.
const MaxWayBack = 5 * time.Minute

// Notes say what a report's figures rest on, and what they leave out (promise 10).
type Notes struct {
	// Given is false if the device says none of this. The other fields are then unknown, and not zero.
	Given bool
	// Unsettled says that the equipment was commanded before it had come to rest from an earlier
	// response, so that no reading showed what the home wanted by then.
	Unsettled bool
	// Assumed is the part of the report's energy that no meter saw leave the equipment.
	Assumed unit.Millijoules
	// Unmeasured is for how long the equipment may have been delivering, with no reading to show it.
	Unmeasured time.Duration
	// WayBack is how long after the release the equipment is due to be handed back, and WayBackPower is
	// the mean of what it is set to deliver until then. The report does not wait for that time.
	WayBack      time.Duration
	WayBackPower unit.Watts
}

// WayBackEnergy returns what the equipment is set to deliver after the release.
func (n *Notes) WayBackEnergy() unit.Millijoules { return n.WayBackPower.For(n.WayBack) }

func (n *Notes) append(b []byte) []byte {
	assumes, unmeasured, holds := n.Assumed > 0, n.Unmeasured >= time.Millisecond, n.WayBack >= time.Millisecond
	b = wire.Flags(b, n.Given, n.Unsettled, assumes, unmeasured, holds)
	if assumes {
		b = wire.Uint(b, n.Assumed)
	}
	if unmeasured {
		b = wire.Millis(b, n.Unmeasured)
	}
	if holds {
		b = wire.Uint(wire.Millis(b, n.WayBack), n.WayBackPower)
	}
	return b
}

func (n *Notes) read(r *wire.Reader) {
	var assumes, unmeasured, holds bool
	r.Flags(&n.Given, &n.Unsettled, &assumes, &unmeasured, &holds)
	if assumes {
		n.Assumed = unit.Millijoules(r.UpTo(uint64(MaxEnergy)))
	}
	if unmeasured {
		n.Unmeasured = r.Millis()
	}
	if holds {
		n.WayBack = time.Duration(r.UpTo(uint64(MaxWayBack/time.Millisecond))) * time.Millisecond
		n.WayBackPower = unit.Watts(r.UpTo(uint64(MaxWatts)))
	}
	if !n.Given && *n != (Notes{}) || holds && n.WayBack == 0 {
		r.Fail()
	}
}

// appendNotes appends the option that has the notes of all of a request's reports. They do not
// travel in the reports, so that a cluster which does not know of notes can skip them.
func (q *Request) appendNotes(b []byte) []byte {
	if !slices.ContainsFunc(q.Reports, func(r Report) bool { return r.Notes.Given }) {
		return b
	}
	value := make([]byte, 0, 64)
	for i := range q.Reports {
		value = q.Reports[i].Notes.append(value)
	}
	return appendOption(b, optionNotes, value)
}
