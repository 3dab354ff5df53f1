package ledger

import (
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A Floor is what is surely armed.
type Floor struct {
	// Levels counts the plans of the shard's present product.
	Levels [plan.Deepest + 1]unit.Watts
	// Total counts those of earlier products too, at the deepest level.
	Total      unit.Watts
	Continuous unit.Watts `cbor:",omitempty"`
}

// FloorOf returns the floor of a present product, of earlier ones, and of a continuous one.
func FloorOf(levels [plan.Deepest + 1]unit.Watts, earlier, continuous unit.Watts) Floor {
	return Floor{levels, levels[plan.Deepest] + earlier, continuous}
}

// Any reports whether anything is armed.
func (f Floor) Any() bool { return f.Total+f.Continuous > 0 }

// Lesser returns what both floors hold.
func (f Floor) Lesser(other Floor) Floor {
	for level := range f.Levels {
		f.Levels[level] = min(f.Levels[level], other.Levels[level])
	}
	f.Total, f.Continuous = min(f.Total, other.Total), min(f.Continuous, other.Continuous)
	return f
}
