package battery

import (
	"time"

	"prearm/device"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Terms are what a product asks of a store besides its power. Each time stands for the energy of a slice's watts over that time.
type Terms struct {
	// Endurance is the energy to keep.
	Endurance time.Duration
	// KeptPercent of the slice is kept free the other way. It is the power by which charge is restored.
	KeptPercent int
	// Charge is restored from when less than RestoreBelow is left, until RestoreUntil is.
	RestoreBelow, RestoreUntil time.Duration
	// The response fades from when less than FadeBelow is left, until FadeUntil is. With zero it never does.
	FadeBelow, FadeUntil time.Duration
}

// TermsOf returns the terms of a plan for dips. They are those of the Nordic operators' FCR-D for limited stores, but only
// that product fades. Its endurance includes the energy at which it does, so that a response lasts its sustain time at full power.
// The zero curve has FCR-D's too, since a battery with no share may be given one of any product.
func TermsOf(c plan.Curve, sustain time.Duration) Terms {
	t := Terms{KeptPercent: 20}
	if c.Watts == 0 || contract.FCRDUp.Has(c.Lasting(contract.FCRDUp.Endurance)) { // FCR-D downwards is the same in its mirror
		t.FadeBelow, t.FadeUntil = 5*time.Minute, 10*time.Minute
	}
	t.Endurance = sustain + t.FadeBelow
	t.RestoreBelow, t.RestoreUntil = t.Endurance, t.Endurance
	return t
}

// sustain returns for how long a slice must be able to give all of its watts.
func (t Terms) sustain() time.Duration { return t.Endurance - t.FadeBelow }

// A Slice is a battery's watts of one product, on one side.
type Slice struct {
	Watts unit.Watts
	Terms
}

// A Kind is a place for a slice. The energy of an earlier kind lies beneath a later one's, which cannot use it up.
type Kind int

// The kinds.
const (
	// Event is the slice of a plan for dips, or for rises.
	Event Kind = iota
	// Continuous is that of a product whose curve starts in the normal band. The baseline does not stand still for it.
	Continuous
)

// Slices are all that a battery has on one side, by [Kind].
type Slices [Continuous + 1]Slice

// within returns the slices, cut to so many watts in all.
func (s Slices) within(most unit.Watts) Slices {
	for i := range s {
		s[i].Watts = min(max(s[i].Watts, 0), max(most, 0))
		most -= s[i].Watts
	}
	return s
}

// A Need is what one side's slices take of a battery. Needs add.
type Need struct {
	// Watts and Energy are on their own side, and Kept is on the other.
	Watts, Kept unit.Watts
	Energy      unit.Joules
}

// Need returns the sum of the slices' needs.
func (s Slices) Need() (n Need) {
	for _, slice := range s {
		n.Watts += slice.Watts
		n.Kept += slice.Watts.Percent(slice.KeptPercent)
		n.Energy += energy(slice.Watts, slice.Endurance)
	}
	return n
}

// A Sale is slices that a battery should be ready to hold from a moment on, which may be past. It commands no response.
type Sale struct {
	Slices Slices
	Starts unit.Instant
}

// A Holding is what a battery has sold on one side. Its watts are positive on either.
type Holding struct {
	// Lent is the most that the owner lends on this side. It is zero if no fleet has that side, or the owner has opted out.
	Lent unit.Watts
	// Event is its slice for events. Asked is what that curve asks for now, or a fallback's, which has no slice.
	Event Slice
	Asked unit.Watts
	// Continuous is only ever the low side's, and gives a slice on both.
	Continuous Symmetric
	// Busy says that an event's response is running, or may still show in the draw.
	Busy bool
	// Drill is the signal of a test of restoring and fading, in the side's mirror, or zero if none is being played.
	Drill unit.Millihertz
	// Coming is the next sale, or zero.
	Coming Sale
}

// HoldingOf returns what a device holds, of which its owner lends so much. No room is kept for a fallback, since nobody counts on one.
func HoldingOf(d *device.Device, lent unit.Watts, now unit.Instant) Holding {
	var curve plan.Curve
	if held, expires := d.Plan(); now < expires {
		curve = held.Curve
	}
	if version, running, _ := d.Response(); version != 0 && running.Watts > curve.Watts {
		curve = running
	}
	_, sustain := d.Terms()
	h := Holding{Lent: lent, Busy: !d.Resumed(now), Continuous: symmetricOf(d, now)}
	h.Event, h.Asked = Slice{curve.Watts, TermsOf(curve, sustain)}, d.Setpoint()
	if d.TestsStore() {
		h.Drill = d.Frequency()
	}
	if c := d.Coming(now); c.Watts > 0 { // its offer must pass while it has no share, and so under those terms
		h.Coming = Sale{Slices{Event: {c.Watts, TermsOf(plan.Curve{}, c.Sustain)}}, now.Add(c.In)}
	}
	return h
}

func energy(w unit.Watts, d time.Duration) unit.Joules { return unit.Joules(float64(w) * d.Seconds()) }

// power returns the watts that would use up some energy in d.
func power(e unit.Joules, d time.Duration) unit.Watts {
	return unit.Watts(float64(e) / max(d, time.Second).Seconds())
}
