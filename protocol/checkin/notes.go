package checkin

import (
	"slices"
	"time"

	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// MaxWayBack is the longest Notes.WayBack that can be sent.
const MaxWayBack = 5 * time.Minute

// MaxLead is the furthest that a checkpoint may count ahead of its last reading, for what a power cut would lose.
const MaxLead = 300 * time.Millisecond

// MaxBaselineAge is the greatest Notes.BaselineAge that can be sent.
const MaxBaselineAge = time.Hour

// MaxOutlast is the most by which a checkpoint's unmeasured time may exceed its duration.
const MaxOutlast = time.Minute

// MostAhead returns the most energy that a checkpoint may count ahead.
func (r *Report) MostAhead() unit.Millijoules { return r.Curve.Watts.For(MaxLead) }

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
	// A checkpoint's includes the time for which the equipment may have outlasted the device.
	Unmeasured time.Duration
	// WayBack is how long after the release the equipment is due to be handed back, and WayBackPower is
	// the mean of what it is set to deliver until then. The report does not wait for that time.
	WayBack      time.Duration
	WayBackPower unit.Watts

	// The further notes are for an activation that held more than one response, or what was left of the last dip's.

	// Rebased says that some of the energy was measured against another baseline than the report's.
	Rebased bool
	// Other is the part of the energy that the fallback gave, if the report names a plan, and that plans gave if it does not.
	Other unit.Millijoules

	// The baseline notes are stored with the further ones.

	// BaselineAge, unless zero, is the longest that the baseline can have been measured before the first command.
	BaselineAge time.Duration
	// Solar says that solar panels share its meter, so that a change of sunshine is not measured.
	Solar bool
}

// HasFurther reports whether there are any further notes.
func (n *Notes) HasFurther() bool { return n.Given && (n.Rebased || n.Other > 0) || n.ofBaseline() }

// ofBaseline reports whether there are any baseline notes.
func (n *Notes) ofBaseline() bool { return n.Given && (n.Solar || n.BaselineAge >= time.Millisecond) }

// FallbackEnergy returns the part of the energy that was given without a valid plan.
func (r *Report) FallbackEnergy() unit.Millijoules {
	other := min(r.Notes.Other, max(r.Energy, 0))
	if r.OnFallback() {
		return r.Energy - other
	}
	return other
}

// WayBackEnergy returns what the equipment is set to deliver after the release.
func (n *Notes) WayBackEnergy() unit.Millijoules { return n.WayBackPower.For(n.WayBack) }

// append appends the notes. The further ones follow only where a report is stored.
func (n *Notes) append(b []byte, further bool) []byte {
	assumes, unmeasured, holds := n.Assumed > 0, n.Unmeasured >= time.Millisecond, n.WayBack >= time.Millisecond
	b = wire.Flags(b, n.Given, n.Unsettled, assumes, unmeasured, holds, further)
	if assumes {
		b = wire.Uint(b, n.Assumed)
	}
	if unmeasured {
		b = wire.Millis(b, n.Unmeasured)
	}
	if holds {
		b = wire.Uint(wire.Millis(b, n.WayBack), n.WayBackPower)
	}
	if further {
		if b = n.appendFurther(b, n.ofBaseline()); n.ofBaseline() {
			b = n.appendBaseline(b)
		}
	}
	return b
}

// appendFurther says whether the baseline notes follow at once, which they do only where a report is stored.
func (n *Notes) appendFurther(b []byte, baseline bool) []byte {
	mixed := n.Given && n.Other > 0
	if b = wire.Flags(b, n.Given && n.Rebased, mixed, baseline); mixed {
		b = wire.Uint(b, n.Other)
	}
	return b
}

func (n *Notes) appendBaseline(b []byte) []byte {
	aged := n.Given && n.BaselineAge >= time.Millisecond
	if b = wire.Flags(b, n.Given && n.Solar, aged); aged {
		b = wire.Millis(b, min(n.BaselineAge, MaxBaselineAge))
	}
	return b
}

func (n *Notes) readBaseline(r *wire.Reader) {
	var aged bool
	if r.Flags(&n.Solar, &aged); aged {
		n.BaselineAge = time.Duration(r.UpTo(uint64(MaxBaselineAge/time.Millisecond))) * time.Millisecond
	}
	if !n.Given && *n != (Notes{}) {
		r.Fail()
	}
}

// readFurther reports whether the baseline notes are said to follow.
func (n *Notes) readFurther(r *wire.Reader) (baseline bool) {
	var mixed bool
	if r.Flags(&n.Rebased, &mixed, &baseline); mixed {
		n.Other = unit.Millijoules(r.UpTo(uint64(MaxEnergy)))
	}
	if !n.Given && *n != (Notes{}) {
		r.Fail()
	}
	return baseline
}

func (n *Notes) read(r *wire.Reader) {
	var assumes, unmeasured, holds, further bool
	r.Flags(&n.Given, &n.Unsettled, &assumes, &unmeasured, &holds, &further)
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
	if further && n.readFurther(r) {
		n.readBaseline(r)
	}
	if !n.Given && *n != (Notes{}) || holds && n.WayBack == 0 {
		r.Fail()
	}
}

// appendNotes appends the options that have the notes of all of a request's reports. They do not
// travel in the reports, so that a cluster which does not know of notes can skip them.
func (q *Request) appendNotes(b []byte) []byte {
	if !slices.ContainsFunc(q.Reports, func(r Report) bool { return r.Notes.Given }) {
		return b
	}
	value := make([]byte, 0, 64)
	for i := range q.Reports {
		value = q.Reports[i].Notes.append(value, false)
	}
	b = appendOption(b, optionNotes, value)
	if !slices.ContainsFunc(q.Reports, func(r Report) bool { return r.Notes.HasFurther() }) {
		return b
	}
	value = value[:0]
	for i := range q.Reports {
		value = q.Reports[i].Notes.appendFurther(value, false)
	}
	if slices.ContainsFunc(q.Reports, func(r Report) bool { return r.Notes.ofBaseline() }) { // last, where an older cluster skips them
		for i := range q.Reports {
			value = q.Reports[i].Notes.appendBaseline(value)
		}
	}
	return appendOption(b, optionFurtherNotes, value)
}

func (q *Request) readFurtherNotes(r *wire.Reader) {
	for i := range q.Reports {
		q.Reports[i].Notes.readFurther(r)
	}
	if r.Len() == 0 {
		return
	}
	for i := range q.Reports {
		q.Reports[i].Notes.readBaseline(r)
	}
}
