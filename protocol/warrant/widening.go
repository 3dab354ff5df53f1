package warrant

import (
	"cmp"
	"crypto/ed25519"
	"math"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

const wideningLabel = "prearm widening\x00"

// A Widening lets servers ask more of every home than its credential does. Its fields are as in [plan.Envelope].
type Widening struct {
	// Issued orders widenings. A home keeps the latest, which replaces any before it.
	Issued                    unit.UTC
	Trigger                   unit.Millihertz
	LeastSustain, Hold, Timed time.Duration
	SlowRestore               bool
	Continuous                plan.ContinuousProduct `json:",omitempty"`
}

// WideningTo returns the widening that makes an envelope as wide as e.
func WideningTo(e plan.Envelope, issued unit.UTC) Widening {
	return Widening{issued, e.Trigger, e.LeastSustain, e.Hold, e.Timed, e.SlowRestore, e.Continuous}
}

// Apply returns an envelope that allows all that e or the widening does.
func (w Widening) Apply(e plan.Envelope) plan.Envelope {
	e.Trigger, e.LeastSustain = max(e.Trigger, w.Trigger), min(e.LeastSustain, w.LeastSustain)
	e.Hold, e.Timed = max(e.Hold, w.Hold), max(e.Timed, w.Timed)
	e.SlowRestore = e.SlowRestore || w.SlowRestore
	e.Continuous = cmp.Or(w.Continuous, e.Continuous)
	return e
}

// Sign returns the widening as homes are sent it.
func (w Widening) Sign(authority ed25519.PrivateKey) Signed {
	b := wire.Uint(wire.Uint(nil, w.Issued), w.Trigger)
	b = wire.Millis(wire.Millis(wire.Millis(b, w.LeastSustain), w.Hold), w.Timed)
	// The product is in the flags, since older firmware ignores a flag that it does not know, and refuses a further field.
	return sign(authority, wideningLabel, wire.Flags(b, w.SlowRestore, w.Continuous == plan.FCRN, w.Continuous == plan.ContinentalFCR))
}

// Widening checks what [Widening.Sign] wrote, and returns the widening.
func (s Signed) Widening(authority checkin.PublicKey) (Widening, error) {
	r, err := s.open(authority, wideningLabel)
	if err != nil {
		return Widening{}, err
	}
	w := Widening{unit.UTC(r.UpTo(checkin.MaxTime)), unit.Millihertz(r.UpTo(math.MaxUint16)), r.Millis(), r.Millis(), r.Millis(), false, 0}
	var fcrN, continental bool
	if r.Flags(&w.SlowRestore, &fcrN, &continental); fcrN {
		w.Continuous = plan.FCRN
	} else if continental {
		w.Continuous = plan.ContinentalFCR
	}
	return w, r.End()
}
