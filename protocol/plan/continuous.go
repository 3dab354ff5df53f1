package plan

import (
	"fmt"
	"time"

	"prearm/protocol/unit"
)

// A ContinuousProduct is a symmetric reserve whose line starts inside the normal band. Plans and envelopes carry only its
// number, so no server can make a line steeper than the one that the authority allowed (promise 9). Zero is none.
type ContinuousProduct uint8

// The continuous products. A released one never changes.
const (
	FCRN ContinuousProduct = iota + 1
	ContinentalFCR

	// LastContinuous is the highest that this release knows.
	LastContinuous = ContinentalFCR
)

// ContinuousTerms are what a continuous product asks of a battery, on each side. Energy is given as time at the whole share.
type ContinuousTerms struct {
	Name string
	// Nothing is owed within Deadband of nominal, and everything from Full away. Between them, the line passes through nominal.
	Deadband, Full unit.Millihertz
	// FullWithin is the longest that a battery may take to reach 90% of a step.
	FullWithin time.Duration
	// Endurance is the energy to keep, and KeptPercent the part of the share that is kept free to restore it.
	Endurance   time.Duration
	KeptPercent int
	// Charge is restored from when less than RestoreBelow is left, until RestoreUntil is. Fading is bounded in the same way.
	RestoreBelow, RestoreUntil, FadeBelow, FadeUntil time.Duration
}

// FCR-N's terms are from the Nordic operators' technical requirements. Continental FCR's endurance and kept power are from
// summaries, and its thresholds are the Nordic ones in proportion. See journal/fcr-n.md.
var continuousTerms = [...]ContinuousTerms{
	FCRN: {
		Name: "nordic-fcr-n", Full: 100, FullWithin: 2500 * time.Millisecond, Endurance: time.Hour, KeptPercent: 34,
		RestoreBelow: 30 * time.Minute, RestoreUntil: 57*time.Minute + 30*time.Second, FadeBelow: 5 * time.Minute, FadeUntil: 10 * time.Minute,
	},
	ContinentalFCR: {
		Name: "continental-fcr", Deadband: 10, Full: 200, FullWithin: 10 * time.Second, Endurance: 30 * time.Minute, KeptPercent: 25,
		RestoreBelow: 20 * time.Minute, RestoreUntil: 28*time.Minute + 45*time.Second, FadeBelow: 5 * time.Minute, FadeUntil: 10 * time.Minute,
	},
}

// Terms returns the product's terms, which are zero if it is none or unknown.
func (p ContinuousProduct) Terms() ContinuousTerms {
	if p > LastContinuous {
		return ContinuousTerms{}
	}
	return continuousTerms[p]
}

// At returns what a share owes at a true frequency. It is positive below nominal, where a battery discharges.
func (p ContinuousProduct) At(share unit.Watts, f unit.Millihertz) unit.Watts {
	if p == 0 || p > LastContinuous {
		return 0
	}
	t, under := &continuousTerms[p], Nominal-f
	if max(under, -under) <= t.Deadband {
		return 0
	}
	return share * unit.Watts(min(max(under, -t.Full), t.Full)) / unit.Watts(t.Full)
}

// String returns the product's name, which is empty for none.
func (p ContinuousProduct) String() string { return p.Terms().Name }

// ContinuousNamed returns the continuous product with a name, if there is one.
func ContinuousNamed(name string) (_ ContinuousProduct, found bool) {
	for p := FCRN; p <= LastContinuous; p++ {
		if p.String() == name {
			return p, true
		}
	}
	return 0, false
}

// MarshalText writes the product's name.
func (p ContinuousProduct) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText reads a product's name, or none.
func (p *ContinuousProduct) UnmarshalText(text []byte) error {
	named, found := ContinuousNamed(string(text))
	if !found && len(text) > 0 {
		return fmt.Errorf("unknown continuous product %.60q: use %v or %v", text, FCRN, ContinentalFCR)
	}
	*p = named
	return nil
}

const (
	// LongestContinuousLease is short, since nothing stands in for a silent home until its lease has ended.
	LongestContinuousLease = 2 * time.Minute
	// LongestContinuousInterval is the longest between the check-ins of a home with a share. It keeps the measured log fresh.
	LongestContinuousInterval = 25 * time.Second
	// Quarter is the time that one tally can cover. Quarters are counted from 1970.
	Quarter = 15 * time.Minute
)

// QuarterOf returns the start of the quarter-hour that t lies in.
func QuarterOf(t unit.UTC) unit.UTC { return t - t%unit.UTC(Quarter.Milliseconds()) }

// A Continuous plan is a home's second. It has no activation and no fallback, and gives nothing once its lease has ended.
// Its version is the number of the request that it answers, which only rises (promise 3). The zero Continuous is none.
type Continuous struct {
	Product ContinuousProduct
	// Watts is the share, which is owed in each direction.
	Watts unit.Watts
	// Lease runs from when the device first sent that request.
	Lease time.Duration
	// Room is the share for which the home should keep power free. It leaves that out of its offer for dips, and offers
	// no more than it here. So the two offers never overlap.
	Room unit.Watts
	// Coming is the share for which the home should have the charge, In so long from that request. Neither commands a response.
	Coming unit.Watts
	In     time.Duration
}

// Reserved returns the watts for which the home keeps room.
func (c Continuous) Reserved() unit.Watts { return max(c.Watts, c.Room) }

// AllowsContinuous reports whether a continuous plan fits the envelope and the rating (promise 9).
func (e *Envelope) AllowsContinuous(c Continuous, rating unit.Watts) bool {
	return c.Product != 0 && c.Product == e.Continuous && max(c.Reserved(), c.Coming) <= rating &&
		c.Lease <= min(e.Lease, LongestContinuousLease) && c.In <= Notice(c.Product.Terms().Endurance)
}
