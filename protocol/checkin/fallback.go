package checkin

import (
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// optionFallback is an option of both requests and replies.
const optionFallback optionTag = 32

// A FallbackState says that a device takes the fallback which comes with each plan. It is sent only if Limit is above zero.
type FallbackState struct {
	// Limit is the largest that it would take, and Held the watts of the one that came with the request's version.
	Limit, Held unit.Watts
}

// A NewFallback comes with a plan, and lasts until the device takes another plan. Unless Given, it is the credential's.
type NewFallback struct {
	Given bool
	Curve plan.Curve
}

// Or returns the fallback, given the credential's.
func (f NewFallback) Or(credentials plan.Curve) plan.Curve {
	if f.Given {
		return f.Curve
	}
	return credentials
}

// FallbackLimit returns the largest fallback that a device's credential lets a server give it, unless it was enrolled
// with a larger. That is a tenth of a fleet's ratings: of each battery's, and all of one switched load's in ten.
func FallbackLimit(id DeviceID, kind Kind, rating unit.Watts) unit.Watts {
	const tenth = 10
	switch {
	case !kind.Switched():
		return rating / tenth
	case uint16(id>>32)%tenth == 0:
		return rating
	}
	return 0
}

func (f FallbackState) appendOption(b []byte) []byte {
	if f.Limit <= 0 {
		return b
	}
	return appendOption(b, optionFallback, wire.Uint(wire.Uint(make([]byte, 0, 8), f.Limit), f.Held))
}

func readFallbackState(r *wire.Reader) FallbackState {
	f := FallbackState{Limit: unit.Watts(r.UpTo(uint64(MaxWatts))), Held: unit.Watts(r.UpTo(uint64(MaxWatts)))}
	if f.Limit == 0 {
		return FallbackState{}
	}
	return f
}

func (f NewFallback) appendOption(b []byte) []byte {
	if !f.Given {
		return b
	}
	return appendOption(b, optionFallback, AppendCurve(make([]byte, 0, 16), f.Curve))
}
