package contract

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A Product is what a grid operator buys: the shape of a region's response, its frequencies and times, and how it
// is scored. Take one from [Presets], or make one with [Definition.Product]. The zero Product is [Static].
type Product struct {
	name string // empty for Static and Droop
	// Shape is that of the sum of the homes' curves: all of the share from the trigger down, or a line.
	Shape plan.Shape
	// Rules are mirrored if Side is [plan.High].
	Rules plan.Rules
	Side  plan.Side
	// BatteriesOnly keeps switched loads from being given shares.
	BatteriesOnly bool
	// Endurance, unless zero, takes the place of the contract's sustain time.
	Endurance time.Duration

	// The buyer's limits, or zero for the usual ones. They change the score, and nothing that homes do.
	fullWithin                  time.Duration
	returnPerMille, under, over int
}

var (
	// Static is all of the share below 49.8 Hz.
	Static = Product{}
	// Droop is none of it at 49.8 Hz, rising in a line to all of it at 49.5 Hz.
	Droop = Product{Shape: plan.Line}

	// FCRDUp is the Nordic operators' dynamic FCR-D upwards. Its release is halfway into the normal band.
	FCRDUp = preset(Definition{
		Name: "nordic-fcr-d-up", Trigger: 49.9, Full: 49.5, Manner: "follow", Release: 49.95,
		Endurance: 20 * 60, BatteriesOnly: true, FullWithin: 7.5, Under: 5, Over: 20,
	})
	// FCRDDown is its mirror image, for over-frequency.
	FCRDDown = preset(Definition{
		Name: "nordic-fcr-d-down", Side: "high", Trigger: 50.1, Full: 50.5, Manner: "follow", Release: 50.05,
		Endurance: 20 * 60, FullWithin: 7.5, Under: 5, Over: 20,
	})
	// StaticFCRDUp is their static kind upwards. It lasts a minute longer than their test of endurance.
	StaticFCRDUp = preset(Definition{
		Name: "nordic-fcr-d-up-static", Trigger: 49.9, Full: 49.5, Manner: "ease", Release: 49.95,
		Endurance: 31 * 60, FullWithin: 7.5, Return: 2.5, Under: 5, Over: 10,
	})
	// NordicFFR is their Fast Frequency Reserve, at the highest of its three triggers and the longer of its two durations.
	NordicFFR = preset(Definition{Name: "nordic-ffr", Trigger: 49.7, Manner: "timed", Release: 49.75, Endurance: 30, FullWithin: 1.3, Over: 20})
	// GBStaticFFR is Great Britain's Static Firm Frequency Response.
	GBStaticFFR = preset(Definition{Name: "gb-static-ffr", Trigger: 49.7, Manner: "timed", Release: 49.75, Endurance: 30 * 60, FullWithin: 30, Over: 20})

	// Presets are the products that can be given by name. docs/guides/sell.md says how they differ from the operators' own words.
	// Books store only a preset's name, so a released one must never change.
	Presets = []Product{Static, Droop, FCRDUp, StaticFCRDUp, NordicFFR, GBStaticFFR, FCRDDown}
)

func preset(d Definition) Product {
	d.Nominal = plan.Nominal.Hz()
	p, err := d.convert()
	if err != nil {
		panic(err)
	}
	return p
}

// Preset returns the preset with the given name.
func Preset(name string) (Product, error) {
	names := make([]string, len(Presets))
	for i, p := range Presets {
		if names[i] = p.String(); names[i] == name {
			return p, nil
		}
	}
	if _, found := plan.ContinuousNamed(name); found {
		return Product{}, fmt.Errorf("%s is a continuous product, and this needs one for dips: see docs/guides/fcr-n.md", name)
	}
	return Product{}, fmt.Errorf("unknown product %q: use %s, or define your own; the continuous ones are %v and %v", name, strings.Join(names, ", "), plan.FCRN, plan.ContinentalFCR)
}

// String returns the product's name.
func (p Product) String() string {
	if p.Shape == plan.Line {
		return cmp.Or(p.name, "droop")
	}
	return cmp.Or(p.name, "static")
}

// MarshalText writes the product's name.
func (p Product) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText reads a preset's name.
func (p *Product) UnmarshalText(text []byte) (err error) {
	*p, err = Preset(string(text))
	return err
}

// Equal reports whether two products are the same in every way.
func (p Product) Equal(other Product) bool { return p == other }

// GrantedRules returns the rules of the product's curves in a cluster's ledgers: its own, marked with its endurance.
func (p Product) GrantedRules() plan.Rules { return p.Rules.Lasting(p.Endurance) }

// Has reports whether a device's curve has the product's shape and rules.
func (p Product) Has(c plan.Curve) bool { return p.Granted(c.Lasting(p.Endurance)) }

// Granted reports whether a ledger's curve was granted under the product, or under one that asks the same of a home.
func (p Product) Granted(c plan.Curve) bool {
	return c.Rules == p.GrantedRules() && c.Sums() == p.Shape
}

// Full returns the highest frequency at which the whole share is owed.
func (p Product) Full() unit.Millihertz {
	if p.Shape == plan.Step {
		return p.Rules.Frequency(0)
	}
	return p.Rules.Full()
}

// Below reports whether the product is another than the one given, and asks for no more at any frequency.
// Of two with the same rules, it must also last no longer.
func (p Product) Below(other Product) bool {
	if p.Rules == other.Rules && p.Endurance > other.Endurance {
		return false
	}
	return p != other && p.Rules.Trigger() <= other.Rules.Trigger() && p.Full() <= other.Full()
}

// FullWithin returns how soon after a crossing the buyer wants what is owed.
func (p Product) FullWithin() time.Duration { return cmp.Or(p.fullWithin, leastFullWithin) }

// NeedsSlowRestore reports whether the buyer's limit on returning load is one that chance would break in the usual 45 s.
// A thousand homes come back at up to 2.8% a second then.
func (p Product) NeedsSlowRestore() bool { return p.returnPerMille != 0 && p.returnPerMille < 30 }

// WantsSurplus reports whether the product is best armed up to the ceiling. Homes drop out of a long timed response, and
// no other may take their place once frequency is back (promise 9). So the surplus must be there from the start.
func (p Product) WantsSurplus() bool {
	return p.Rules.Manner == plan.Timed && p.Endurance >= 5*time.Minute && 100+p.over >= CeilingPercent
}

// Tolerance returns by how many percent of the share a response may be under what is owed, and over it, and be paid in full.
func (p Product) Tolerance() (under, over int) {
	return cmp.Or(p.under, TolerancePercent), cmp.Or(p.over, TolerancePercent)
}

// Append appends the encoded product to b. Static and Droop take one byte.
func (p Product) Append(b []byte) []byte {
	if b = wire.Flags(b, p.Shape == plan.Line, p.name != "", p.BatteriesOnly, p.Side == plan.High); p.name == "" {
		return b
	}
	b = wire.Millis(wire.Millis(checkin.AppendRules(wire.Bytes(b, p.name), p.Rules), p.Endurance), p.fullWithin)
	return wire.Uint(wire.Uint(wire.Uint(b, p.returnPerMille), p.under), p.over)
}

// ReadProduct reads what [Product.Append] wrote.
func ReadProduct(r *wire.Reader) (p Product) {
	var line, named, high bool
	if r.Flags(&line, &named, &p.BatteriesOnly, &high); line {
		p.Shape = plan.Line
	}
	if high {
		p.Side = plan.High
	}
	if named {
		p.name, p.Rules, p.Endurance, p.fullWithin = string(r.Bytes()), checkin.ReadRules(r), r.Millis(), r.Millis()
		p.returnPerMille, p.under, p.over = int(r.UpTo(math.MaxInt32)), int(r.UpTo(100)), int(r.UpTo(100))
	}
	return p
}

// MarshalBinary is Append, for encoders that would leave out the private fields.
func (p Product) MarshalBinary() ([]byte, error) { return p.Append(nil), nil }

// UnmarshalBinary reads what MarshalBinary wrote.
func (p *Product) UnmarshalBinary(b []byte) error {
	r := wire.NewReader(b)
	*p = ReadProduct(&r)
	return r.End()
}

// Basic reports whether a device that follows only the basic protocol can serve the product.
func (p Product) Basic() bool { return p.Rules == plan.Rules{} && p.Side == plan.Low }
