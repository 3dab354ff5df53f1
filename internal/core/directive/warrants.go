package directive

import (
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
	"prearm/protocol/wire"
)

// A Widening is the authority's latest widening of the homes' envelopes. The zero Widening is none.
type Widening struct {
	Signed warrant.Signed
	Issued unit.UTC
	// Needed says that a home which lacks it would refuse the assignment's terms.
	Needed bool
	// Enough, unless zero, is when an earlier widening was issued that allows them too.
	Enough unit.UTC
	// Sustain, unless zero, is the sustain time nearest to the terms' that a home with neither would take.
	Sustain time.Duration
}

func (w Widening) append(b []byte) []byte {
	if b = wire.Uint(b, w.Issued); w.Issued == 0 {
		return b
	}
	return wire.Uint(wire.Millis(wire.Flags(wire.Bytes(b, w.Signed), w.Needed, false, true), w.Sustain), w.Enough)
}

func readWidening(r *wire.Reader) (w Widening) {
	if w.Issued = unit.UTC(r.Uint()); w.Issued != 0 {
		w.Signed = warrant.Signed(r.Bytes())
		var more bool
		if r.Flags(&w.Needed, new(bool), &more); more { // the previous format may set the second flag, and has no more
			w.Sustain, w.Enough = r.Millis(), unit.UTC(r.Uint())
		}
	}
	return w
}

// A Test is a prequalification test of a shard's homes. The zero Test is none.
type Test struct {
	// Signed is as the authority wrote it. Only the homes read it. It is empty if the test was stopped.
	Signed     warrant.Signed
	Start, End unit.UTC
}

// TestMargin is how long after a test's end its homes may be responding to the signal.
const TestMargin = plan.QuietAfter + 10*time.Second

func (t Test) append(b []byte) []byte {
	return wire.Bytes(wire.Uint(wire.Uint(b, t.Start), t.End), t.Signed)
}

func readTest(r *wire.Reader) Test {
	return Test{Start: unit.UTC(r.Uint()), End: unit.UTC(r.Uint()), Signed: warrant.Signed(r.Bytes())}
}
