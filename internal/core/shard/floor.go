package shard

import (
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A Floor is what is surely armed.
type Floor struct {
	// Levels counts the plans of the shard's present product.
	Levels Profile
	// Total counts those of earlier products too, at the deepest level.
	Total      unit.Watts
	Continuous unit.Watts `cbor:",omitempty"`
}

func floorOf(levels Profile, earlier, continuous unit.Watts) Floor {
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

// Whole returns the summary's floor, with that of earlier products.
func (m *Summary) Whole() Floor { return floorOf(m.Floor, m.EarlierFloor, m.Continuous.Armed()) }

// LowerTo cuts the summary's floors down to another's.
func (m *Summary) LowerTo(f Floor) {
	f = f.Lesser(m.Whole())
	m.Floor, m.EarlierFloor, m.Continuous = f.Levels, f.Total-f.Levels[plan.Deepest], m.Continuous.WithFloor(f.Continuous)
}
