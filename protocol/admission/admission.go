// Package admission says which equipment can meet a product, and which shares a region's equipment can fill.
// Shards, the forecast and the check of a sale all go by it. journal/admission.md has what each rule costs.
package admission

import (
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
)

// Equipment is all that a product needs to know of a home. Its figures may be the home's own, or [Typical] of its kind.
type Equipment struct {
	// Switched says that it gives all of its power or none.
	Switched bool
	// Resumes is how long it goes on giving power once frequency no longer asks for any.
	Resumes time.Duration
	// StopsAnHour is the percentage of such homes that give up in an hour of responding, as cars leave and tanks run cold.
	StopsAnHour int
	// FullWithin is the longest from a crossing to full power. Zero is within [checkin.Prompt].
	FullWithin time.Duration
}

// Typical returns what is assumed of a kind of equipment. A load waits 0.3 s before it resumes, and a car then has to agree.
func Typical(kind checkin.Kind) Equipment {
	switch kind {
	case checkin.Battery:
		return Equipment{Resumes: 250 * time.Millisecond}
	case checkin.WaterHeater:
		return Equipment{Switched: true, Resumes: 500 * time.Millisecond, StopsAnHour: 26}
	default:
		return Equipment{Switched: true, Resumes: 3300 * time.Millisecond, StopsAnHour: 26}
	}
}

// A Flaw is why equipment cannot meet a product. The zero Flaw is none.
type Flaw uint8

// The flaws.
const (
	// NoBattery is that of any load, under a product whose definition asks for batteries.
	NoBattery Flaw = iota + 1
	// Fleeting equipment would drop out of a timed response, in which no other home may take its place (promise 9).
	Fleeting
	// Slow equipment would still be giving power when a line that follows frequency has fallen.
	Slow
	// Late equipment would not be at full power when that is due.
	Late
)

func (f Flaw) String() string {
	return [...]string{
		"", "it takes only batteries", "too many would stop before its time is over", "they come back too slowly to follow its line",
		"they take over a second to reach full power",
	}[f]
}

// lagUnder is how much less time the score gives a response to follow frequency than to reach full power.
const lagUnder = 450 * time.Millisecond

// Judge returns why some equipment cannot meet a product, or zero if it can.
func Judge(p contract.Product, e Equipment) Flaw {
	switch {
	case p.BatteriesOnly && e.Switched:
		return NoBattery
	case e.FullWithin > checkin.Prompt && (e.Useless() || !TakesSlow(p)):
		return Late
	case p.Rules.Manner == plan.Timed && 2*p.Endurance*time.Duration(e.StopsAnHour) > time.Hour*time.Duration(mayStop(p)):
		return Fleeting // by chance, twice as many can stop as usual
	case Follows(p) && e.Resumes > p.FullWithin()-lagUnder:
		return Slow
	default:
		return 0
	}
}

// Slowest is the longest that a battery may take from a crossing to full power, however long the buyer allows. FCR-D allows
// 7.5 s, but a fleet of like inverters fails its test of stability from 2.9 s. See journal/speeds.md.
const Slowest = 2500 * time.Millisecond

// TakesSlow reports whether a product admits slow batteries: those that take over [checkin.Prompt], and up to [Slowest].
func TakesSlow(p contract.Product) bool { return p.FullWithin()-lagUnder >= Slowest }

// Useless reports whether equipment is too late for every product. A load gives all of its power at once, and so must be prompt.
func (e Equipment) Useless() bool {
	return e.FullWithin > Slowest || e.Switched && e.FullWithin > checkin.Prompt
}

// mayStop returns the percentage of a share that can drop out of a response, and leave it paid in full.
func mayStop(p contract.Product) int {
	under, _ := p.Tolerance()
	if p.WantsSurplus() {
		return under + contract.CeilingPercent - 100
	}
	return under
}

// Follows reports whether power must keep to the product's line as frequency recovers, too.
func Follows(p contract.Product) bool { return p.Shape == plan.Line && p.Rules.Manner == plan.Follow }

// Admits reports whether typical equipment of a kind can meet a product.
func Admits(p contract.Product, kind checkin.Kind) bool { return Judge(p, Typical(kind)) == 0 }

// BatteriesOnly reports whether no load can meet a product.
func BatteriesOnly(p contract.Product) bool {
	return !Admits(p, checkin.WaterHeater) && !Admits(p, checkin.EVCharger)
}
