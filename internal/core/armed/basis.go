package armed

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

const (
	// tolerance is how far a date may move with no clock corrected. Each reading of a clock moves dates a little.
	tolerance = timeline.Millis(unit.StepTolerance / time.Millisecond)
	// maxDatings bounds a Basis. The last takes the time of any more.
	maxDatings = 16
	// maxSold bounds its sales.
	maxSold = 32
)

// A Basis sums up what some figures rest on, so that a correction of it is noticed.
type Basis struct {
	// Disownings grows with each device that is disowned.
	Disownings unit.Watts `json:",omitempty"`
	Datings    []Dating   `json:",omitempty"`
	// Until is the end of the last time that a shard counted. Format 2 kept none for static time. Sold says which products were sold when.
	Until unit.UTC `json:",omitempty"`
	Sold  []Sold   `json:"Static,omitempty"` // the previous format had only the static times
}

// Sold is a time for which each region sold one product.
type Sold struct {
	From, To unit.UTC
	// Mark is a hash of those products, or zero if all are static.
	Mark uint32 `json:",omitempty"`
}

// SoldIn returns the parts of some times, which are in order, that lie in a half hour. Of too many, the last stands for the rest.
func SoldIn(all []Sold, half timeline.Range) (in []Sold) {
	first, _ := slices.BinarySearchFunc(all, half.From+1, func(s Sold, t unit.UTC) int { return cmp.Compare(s.To, t) })
	for i := first; i < len(all) && all[i].From < half.To; i++ {
		s := Sold{max(all[i].From, half.From), min(all[i].To, half.To), all[i].Mark}
		if len(in) < maxSold {
			in = append(in, s)
		} else {
			last := &in[maxSold-1]
			last.To, last.Mark = s.To, crc32.ChecksumIEEE(fmt.Append(nil, *last, s))
		}
	}
	return in
}

// A Dating is all the time that shards counted in a half hour, by clocks that were about equally far out.
type Dating struct {
	Era    checkin.Era     // of the first of that time
	Ahead  timeline.Millis `json:",omitempty"`
	Length timeline.Millis
}

func (d Dating) near(other Dating, by timeline.Millis) bool {
	return max(d.Ahead-other.Ahead, other.Ahead-d.Ahead) <= by
}

// Count adds some time to the datings.
func (b *Basis) Count(d Dating) {
	switch i := slices.IndexFunc(b.Datings, func(held Dating) bool { return held.near(d, tolerance/2) }); {
	case i >= 0:
		b.Datings[i].Length += d.Length
	case len(b.Datings) == maxDatings:
		b.Datings[maxDatings-1].Length += d.Length
	default:
		b.Datings = append(b.Datings, d)
	}
}

// outdatedBy returns what a newer basis has corrected, if anything. Time that has only been added corrects nothing.
func (b *Basis) outdatedBy(newer *Basis) Cause {
	switch {
	case newer.Disownings > b.Disownings:
		return Disowning
	case slices.ContainsFunc(b.Datings, newer.lacks):
		return Clock // which also moves what was sold
	case slices.ContainsFunc(newer.Sold, b.mayHaveCountedOtherwise):
		return Product
	}
	return ""
}

func (b *Basis) mayHaveCountedOtherwise(r Sold) bool {
	r.To = min(r.To, cmp.Or(b.Until, r.To))
	return r.From < r.To && !slices.ContainsFunc(b.Sold, func(known Sold) bool { return known.Mark == r.Mark && known.From <= r.From && r.To <= known.To })
}

// lacks reports whether some of an earlier dating's time is no longer dated so.
func (b *Basis) lacks(earlier Dating) bool {
	var length timeline.Millis
	sameEra := false
	for _, d := range b.Datings {
		if d.near(earlier, tolerance) {
			length += d.Length
			sameEra = sameEra || d.Era == earlier.Era
		}
	}
	return !sameEra || length < earlier.Length-tolerance
}
