package armed

import (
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
)

// A Basis sums up what some figures rest on, so that a correction of it is noticed.
type Basis struct {
	// Disownings grows with each device that is disowned.
	Disownings unit.Watts `json:",omitempty"`
	Datings    []Dating   `json:",omitempty"`
	// Until is the end of the last time that a shard counted under droop. Static is when the static product was sold.
	Until  unit.UTC         `json:",omitempty"`
	Static []timeline.Range `json:",omitempty"`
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
	case slices.ContainsFunc(newer.Static, b.mayHaveCountedAsDroop):
		return Product
	}
	return ""
}

func (b *Basis) mayHaveCountedAsDroop(r timeline.Range) bool {
	r.To = min(r.To, b.Until)
	return r.From < r.To && !slices.ContainsFunc(b.Static, func(known timeline.Range) bool { return known.From <= r.From && r.To <= known.To })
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
