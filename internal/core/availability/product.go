package availability

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"prearm/internal/core/timeline"
	"prearm/protocol/admission"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// An armedProduct is the product for which a shard counted its floor.
type armedProduct struct {
	contract.Product
	// unnamed says that it is only known not to be static, which is all that the previous format kept.
	unnamed bool
	// sustain is the least for which the counted plans would have lasted. Formats 1 to 3 kept none.
	sustain time.Duration
}

func (p armedProduct) static() bool { return p.Product == contract.Static && !p.unnamed }

// covers reports whether a floor that was counted for it is a lower bound on the floor for another.
func (p armedProduct) covers(other armedProduct) bool {
	return p.meets(other.Product) && (p.sustain == 0 || other.Endurance != 0 || p.sustain >= other.sustain)
}

// meets reports whether a floor that was counted for it is a lower bound on the floor for each of some products.
func (p armedProduct) meets(sold ...contract.Product) bool {
	return !slices.ContainsFunc(sold, func(other contract.Product) bool {
		if p.unnamed {
			return other == contract.Static
		}
		return p.Rules != other.Rules || p.Side != other.Side || p.Endurance != other.Endurance ||
			p.Shape != other.Shape && p.Shape != plan.Step || other.BatteriesOnly && !p.BatteriesOnly || admission.TakesSlow(p.Product) && !admission.TakesSlow(other)
	})
}

func (p armedProduct) append(b []byte) []byte {
	named := !p.static() && !p.unnamed
	if b = wire.Flags(b, !p.static(), named, p.sustain != 0); named {
		b = p.Append(b)
	}
	if p.sustain != 0 {
		b = wire.Millis(b, p.sustain)
	}
	return b
}

func readArmedProduct(r *wire.Reader) (p armedProduct) {
	var other, named, sustained bool
	if r.Flags(&other, &named, &sustained); named {
		p.Product = contract.ReadProduct(r)
	}
	if p.unnamed = other && !named; sustained {
		p.sustain = r.Millis()
	}
	return p
}

// A SoldTime is a true time for which the books have a product as sold.
type SoldTime struct {
	From, To unit.UTC
	Product  contract.Product `json:",omitzero"`
	// Sustain is the sustain time that was due, and Scheduled the one that the fleet group's log has. Each is zero if it is not known.
	Sustain, Scheduled time.Duration `json:",omitempty"`
}

// SoldTimes are those of one region. They are in order, and apart.
type SoldTimes []SoldTime

// unmet returns the times of a piece for which a product was sold that its span does not meet.
func (s SoldTimes) unmet(p piece) (unmet ranges) {
	first, _ := slices.BinarySearchFunc(s, p.first+1, func(r SoldTime, t unit.UTC) int { return cmp.Compare(r.To, t) })
	for i := first; i < len(s) && s[i].From < p.last; i++ {
		counted := p.span.product
		counted.sustain = cmp.Or(counted.sustain, s[i].Scheduled)
		if !counted.covers(armedProduct{Product: s[i].Product, sustain: s[i].Sustain}) {
			unmet = append(unmet, timeline.Range{From: s[i].From, To: s[i].To})
		}
	}
	return unmet
}

// ranges are in order, and apart.
type ranges []timeline.Range

// between returns the parts of them that lie between two times.
func (s ranges) between(from, to unit.UTC) iter.Seq[timeline.Range] {
	return func(yield func(timeline.Range) bool) {
		for _, r := range s {
			if r = (timeline.Range{From: max(r.From, from), To: min(r.To, to)}); r.From < r.To && !yield(r) {
				return
			}
		}
	}
}

// within returns how much of them lies between two times.
func (s ranges) within(from, to unit.UTC) (sum time.Duration) {
	for r := range s.between(from, to) {
		sum += r.To.Sub(r.From)
	}
	return sum
}
