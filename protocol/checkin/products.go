package checkin

import (
	"math"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// The options for products other than static and droop.
const (
	optionTelemetry optionTag = 16 // of a request
	optionHigh      optionTag = 17 // of a request
	optionWidening  optionTag = 16 // of a reply, like the rest
	optionTest      optionTag = 17
	optionStopTest  optionTag = 18
	optionWatch     optionTag = 19
)

// ownRules, added to a curve's form, says that its rules follow.
const ownRules = lineForm + 1

// Telemetry is what a device says of itself, besides its plan.
type Telemetry struct {
	// Given says that the request has any. Only such a device can read a curve that has rules of its own.
	Given bool
	// Widened is when the widening of its envelope was issued, or zero if it has none.
	Widened unit.UTC
	// Draw is what its equipment was last read to draw, and Delivered how far that is under its baseline by its response.
	Draw, Delivered unit.Watts
	// Test, unless zero, is the start of the prequalification test that it holds.
	Test unit.UTC
	// Restoring, with Test, is the power by which it is bringing its charge back.
	Restoring unit.Watts
	// Side is the one for which its readings and its draws are mirrored.
	Side plan.Side
}

func (s *Telemetry) appendOption(b []byte) []byte {
	if !s.Given {
		return b
	}
	value := wire.Uint(wire.Int(wire.Uint(make([]byte, 0, 24), s.Widened), s.Draw), s.Delivered)
	if s.Test != 0 {
		if value = wire.Uint(value, s.Test); s.Restoring != 0 {
			value = wire.Uint(value, s.Restoring)
		}
	}
	if b = appendOption(b, optionTelemetry, value); s.Side == plan.High {
		b = appendOption(b, optionHigh, nil)
	}
	return b
}

func readTelemetry(r *wire.Reader) Telemetry {
	t := Telemetry{Given: true, Widened: unit.UTC(r.UpTo(MaxTime)), Draw: unit.Watts(r.Within(int64(MaxWatts))), Delivered: unit.Watts(r.UpTo(uint64(MaxWatts)))}
	if r.More() {
		t.Test = unit.UTC(r.UpTo(MaxTime))
	}
	if t.Test != 0 && r.More() {
		t.Restoring = unit.Watts(r.UpTo(uint64(MaxWatts)))
	}
	return t
}

func (a *Reply) appendWarrants(b []byte) []byte {
	if a.Widening != "" {
		b = appendOption(b, optionWidening, []byte(a.Widening))
	}
	if a.Test != "" {
		b = appendOption(b, optionTest, []byte(a.Test))
	}
	if a.StopTest {
		b = appendOption(b, optionStopTest, nil)
	}
	if a.Watch != 0 {
		b = appendOption(b, optionWatch, wire.Uint(make([]byte, 0, 4), a.Watch))
	}
	return b
}

// readTrigger reads the trigger of a band.
func readTrigger(r *wire.Reader) unit.Millihertz {
	trigger := unit.Millihertz(r.UpTo(math.MaxUint16))
	if trigger < plan.Nominal-plan.MaxDepth {
		r.Fail()
	}
	return trigger
}

// AppendRules appends r to b.
func AppendRules(b []byte, r plan.Rules) []byte {
	b = wire.Uint(wire.Uint(b, r.Trigger()), r.Trigger()-r.Full())
	return wire.Uint(wire.Uint(b, r.Release()-r.Trigger()), r.Manner)
}

// ReadRules reads what AppendRules wrote. It fails at rules that no home could keep.
func ReadRules(r *wire.Reader) plan.Rules {
	next := func() unit.Millihertz { return unit.Millihertz(r.UpTo(math.MaxUint16)) }
	trigger := next()
	rules, err := plan.NewRules(trigger, trigger-next(), trigger+next(), plan.Manner(r.UpTo(math.MaxUint8)))
	if err != nil {
		r.Fail()
	}
	return rules
}
