package plan

import (
	"fmt"
	"time"

	"prearm/protocol/unit"
)

// Rules are the part of a product that a device needs: the frequencies that a curve's levels stand for, and how
// its response ends. Every curve carries its own, so it always means what it did when it was granted.
// The zero Rules are those of the products static and droop.
type Rules struct {
	// The frequencies are differences from their usual values, in millihertz.
	depths
	enduranceMillis uint32
	hysteresis      uint8
	Manner          Manner
}

// depths are one field, since the compiler keeps no struct of over four in registers.
type depths struct{ trigger, span int16 }

// A Manner is what a response does as frequency recovers.
type Manner uint8

const (
	// Follow gives less as soon as the curve asks for less. A step at level 0 latches instead.
	Follow Manner = iota
	// Ease gives less only after the device's own restore delay, so that the fleet's power falls in a ramp.
	Ease
	// Latch gives the most that the curve has asked for, until the release.
	Latch
	// Timed is Latch, but lasts for the whole sustain time, whatever frequency does.
	Timed
)

// Bounds on the rules that a fleet of homes can keep.
const (
	// LeastHysteresis, from the trigger to the release, keeps a noisy sensor from splitting one dip into many.
	LeastHysteresis = Release - Trigger
	// MaxHysteresis is the most.
	MaxHysteresis unit.Millihertz = 300
	// LeastSpan, from the trigger to full power, keeps a curve's levels 5 mHz apart.
	LeastSpan unit.Millihertz = 150
	// MaxDepth is how far under nominal full power may be. Below that, a grid sheds load by itself.
	MaxDepth unit.Millihertz = 1500
)

// NewRules returns the rules with the given frequencies, or says why homes could not keep them.
func NewRules(trigger, full, release unit.Millihertz, manner Manner) (Rules, error) {
	switch nominal, noise := NominalNear(trigger), Near-Trigger; {
	case trigger >= nominal || full >= trigger:
		return Rules{}, fmt.Errorf("it begins at %v and is full at %v, but homes answer only a fall below %v", trigger, full, nominal)
	case trigger > nominal-noise-LeastHysteresis: // no release would do
		return Rules{}, fmt.Errorf("a trigger at %v is too shallow, and leaves no room for a release that a noisy sensor would see: use %v or less", trigger, nominal-noise-LeastHysteresis)
	case trigger < nominal-MaxDepth+LeastSpan: // nor any full power
		return Rules{}, fmt.Errorf("a response from %v comes too late to help, since a grid sheds load by itself at %v", trigger, nominal-MaxDepth)
	case release > nominal-noise && trigger+MaxHysteresis >= nominal-noise:
		return Rules{}, fmt.Errorf("a release at %v is so near to nominal that a noisy sensor might never see it: use %v or less", release, nominal-noise)
	case release < trigger+LeastHysteresis:
		return Rules{}, fmt.Errorf("with a release at %v, noise would split one dip into many: use %v or more", release, trigger+LeastHysteresis)
	case release > trigger+MaxHysteresis:
		return Rules{}, fmt.Errorf("with a release at %v, homes would be held long after the dip: use %v or less", release, trigger+MaxHysteresis)
	case full > trigger-LeastSpan:
		return Rules{}, fmt.Errorf("a line that is full at %v is too steep for a home's sensor to follow: use %v or less, or a step", full, trigger-LeastSpan)
	case full < nominal-MaxDepth:
		return Rules{}, fmt.Errorf("a response from %v that is full at %v comes too late to help, since a grid sheds load by itself at %v", trigger, full, nominal-MaxDepth)
	case manner > Timed:
		return Rules{}, fmt.Errorf("unknown manner %d", manner)
	}
	return Rules{depths{int16(trigger - Trigger), int16(trigger - full - (Trigger - Full))}, 0, uint8(release - trigger - LeastHysteresis), manner}, nil
}

// MarshalText writes the trigger, full power and the release in millihertz, and the manner's number.
func (r Rules) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%d %d %d %d", r.Trigger(), r.Full(), r.Release(), r.Manner), nil
}

// UnmarshalText reads what MarshalText wrote.
func (r *Rules) UnmarshalText(text []byte) error {
	var trigger, full, release unit.Millihertz
	_, err := fmt.Sscanf(string(text), "%d %d %d %d", &trigger, &full, &release, &r.Manner)
	if err == nil {
		*r, err = NewRules(trigger, full, release, r.Manner)
	}
	return err
}

// MarshalBinary is MarshalText, for encoders that would leave out the private fields. The usual rules take no bytes.
func (r Rules) MarshalBinary() ([]byte, error) {
	if r == (Rules{}) {
		return nil, nil
	}
	return r.MarshalText()
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (r *Rules) UnmarshalBinary(b []byte) error {
	if *r = (Rules{}); len(b) == 0 {
		return nil
	}
	return r.UnmarshalText(b)
}

// Equal reports whether two sets of rules are the same.
func (r Rules) Equal(other Rules) bool { return r == other }

// Lasting returns the rules, marked with a product's endurance. By that a cluster tells apart products that are otherwise
// alike. No encoding of rules has it: a device goes by its plan's sustain time.
func (r Rules) Lasting(endurance time.Duration) Rules {
	r.enduranceMillis = uint32(endurance.Milliseconds())
	return r
}

// Endurance returns what [Rules.Lasting] was given, or zero.
func (r Rules) Endurance() time.Duration { return time.Duration(r.enduranceMillis) * time.Millisecond }

// Trigger returns the frequency below which level 0 begins.
func (r Rules) Trigger() unit.Millihertz { return Trigger + unit.Millihertz(r.trigger) }

// Full returns the frequency of the deepest level.
func (r Rules) Full() unit.Millihertz {
	return r.Trigger() - (Trigger - Full) - unit.Millihertz(r.span)
}

// Release returns the frequency above which a latched response ends.
func (r Rules) Release() unit.Millihertz {
	return r.Trigger() + LeastHysteresis + unit.Millihertz(r.hysteresis)
}

// Frequency returns the highest frequency that lies at a level's depth.
func (r Rules) Frequency(l Level) unit.Millihertz {
	const levels = unit.Millihertz(Deepest)
	return r.Trigger() - max(((r.Trigger()-r.Full())*unit.Millihertz(l)+levels-1)/levels, 1)
}

// Reach returns the lowest trigger of an envelope whose [Band] takes in the rules.
func (r Rules) Reach() unit.Millihertz { return r.Release() - LeastHysteresis }

// Band returns the lowest band that takes in the rules. Calm there shows that no response by them is running.
func (r Rules) Band() Band { return BandAt(r.Reach()) }

// NominalNear returns the nominal frequency, 50 or 60 Hz, of the grid on which f could be read.
func NominalNear(f unit.Millihertz) unit.Millihertz {
	if f > 55_000 {
		return 60_000
	}
	return Nominal
}

// A Band says at which frequencies a fleet's activations begin and end, as their distance above [Trigger] and [Release].
// All homes share it, whatever products they hold, so they agree on what is a dip and what is calm.
// A product that begins deeper has dips of its own within the activation, from its trigger to its release.
type Band int16

// UsualBand is that of static and droop, and the only one that a device with the basic protocol knows.
const UsualBand Band = 0

// BandAt returns the band with the given trigger.
func BandAt(trigger unit.Millihertz) Band { return Band(trigger - Trigger) }

// BandOf returns the band of a fleet whose envelope has the given trigger.
func BandOf(trigger unit.Millihertz) Band {
	return Band(max(trigger-Trigger, NominalNear(trigger)-Nominal))
}

// Usual returns the band that a device on the same grid has until its envelope is widened beyond that.
func (b Band) Usual() Band { return Band(b.Nominal() - Nominal) }

// Widened reports whether the band is above the usual one.
func (b Band) Widened() bool { return b > b.Usual() }

// Trigger is [Trigger] in the band.
func (b Band) Trigger() unit.Millihertz { return Trigger + unit.Millihertz(b) }

// Near is [Near] in the band.
func (b Band) Near() unit.Millihertz { return Near + unit.Millihertz(b) }

// Release is [Release] in the band.
func (b Band) Release() unit.Millihertz { return Release + unit.Millihertz(b) }

// Nominal returns the grid's nominal frequency.
func (b Band) Nominal() unit.Millihertz { return NominalNear(b.Trigger()) }

// Fallback puts a fallback as far under the grid's nominal frequency as it is written under 50 Hz.
func (b Band) Fallback(c Curve) Curve {
	c.Rules = Rules{depths: depths{trigger: int16(b.Nominal() - Nominal)}}
	return c.WithWatts(c.Watts)
}
