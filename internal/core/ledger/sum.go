package ledger

import (
	"math"

	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const deepest = unit.Watts(plan.Deepest)

// Unbounded is what a sum needs of a product whose curve cannot cover it at any size.
const Unbounded unit.Watts = math.MaxInt64 / 1000

// A Sum is many curves added together.
type Sum struct {
	Total unit.Watts // at the deepest level
	Line  unit.Watts
	Steps [plan.Deepest + 1]unit.Watts // what rises at each level
}

func (s *Sum) add(c plan.Curve, sign unit.Watts) {
	s.Total += sign * c.Watts
	if c.Shape == plan.Line {
		s.Line += sign * c.Watts
	} else {
		s.Steps[c.Level] += sign * c.Watts
	}
}

// Profile returns the sum at each level. Between two levels only the line
// moves, so a sum that is under the droop line at each is under it everywhere.
func (s *Sum) Profile() (p [plan.Deepest + 1]unit.Watts) {
	var steps unit.Watts
	for level := range p {
		steps += s.Steps[level]
		p[level] = steps + plan.Curve{Watts: s.Line, Shape: plan.Line}.At(plan.Level(level).Frequency())
	}
	return p
}

// Deferred returns the sum with up to the given watts of its step at level 0 moved to a deeper level.
func (s Sum) Deferred(watts unit.Watts, to plan.Level) Sum {
	watts = min(watts, s.Steps[0])
	s.Steps[0] -= watts
	s.Steps[to] += watts
	return s
}

// Needs returns the least size of the product's curve that covers the sum.
func (s *Sum) Needs(product contract.Product) unit.Watts {
	if product == contract.Static {
		return s.Total
	}
	return s.NeedsFrom(0)
}

// NeedsFrom returns the least size of the droop line that covers the sum at the given level and all deeper ones.
func (s *Sum) NeedsFrom(first plan.Level) unit.Watts {
	steps, slope := s.Steps[0], unit.Watts(0)
	if first == 0 && steps > 0 {
		return Unbounded // no droop line covers a step at its very start
	}
	for level := unit.Watts(1); level <= deepest; level++ {
		steps += s.Steps[level]
		if level >= unit.Watts(first) {
			slope = max(slope, (steps*deepest+level-1)/level)
		}
	}
	return s.Line + slope
}

// NeedsAbove returns the least size of the droop line that covers the sum, wherever the sum is above the given watts.
func (s *Sum) NeedsAbove(watts unit.Watts) (size unit.Watts) {
	for level, sum := range s.Profile() {
		switch {
		case sum <= watts:
		case level == 0:
			return Unbounded
		default:
			size = max(size, (sum*deepest+unit.Watts(level)-1)/unit.Watts(level))
		}
	}
	return size
}

// Room returns the most watts of the given form that can join the sum and
// leave it under the product's curve of the given size.
func (s *Sum) Room(form plan.Curve, product contract.Product, size unit.Watts) unit.Watts {
	switch {
	case product == contract.Static:
		return size - s.Total
	case form.Shape == plan.Line:
		return size - s.Needs(product)
	}
	room, steps := size, unit.Watts(0)
	for level, rise := range s.Steps {
		steps += rise
		if level >= int(form.Level) {
			room = min(room, (size-s.Line)*unit.Watts(level)/deepest-steps)
		}
	}
	return room
}

// RoomAbove is [Sum.Room] under a droop line, where the sum may also come to the given watts at any level.
func (s *Sum) RoomAbove(watts unit.Watts, form plan.Curve, size unit.Watts) unit.Watts {
	room, profile := size, s.Profile()
	for level := unit.Watts(max(1, form.Level)); level <= deepest; level++ {
		left := max(watts, size*level/deepest) - profile[level]
		if form.Shape == plan.Line {
			left = left * deepest / level
		}
		room = min(room, left)
	}
	return room
}

// Within reports whether the sum is, at each level, under the product's curve of the given size or no more than
// another sum.
func (s *Sum) Within(product contract.Product, size unit.Watts, other *Sum) bool {
	limit, others := curveOf(product, size), other.Profile()
	for level, watts := range s.Profile() {
		if watts > max(others[level], limit.At(plan.Level(level).Frequency())) {
			return false
		}
	}
	return true
}

// Over returns the most by which the sum passes the product's curve of the given size, at any level.
func (s *Sum) Over(product contract.Product, size unit.Watts) (over unit.Watts) {
	limit := curveOf(product, size)
	for level, watts := range s.Profile() {
		over = max(over, watts-limit.At(plan.Level(level).Frequency()))
	}
	return over
}

func curveOf(product contract.Product, size unit.Watts) plan.Curve {
	if product == contract.Droop {
		return plan.Curve{Watts: size, Shape: plan.Line}
	}
	return plan.Curve{Watts: size}
}

// most returns a curve that is nowhere under a or b.
func most(a, b plan.Curve) plan.Curve {
	switch {
	case a.Watts == 0:
		return b
	case b.Watts == 0:
		return a
	case a.Shape != b.Shape && max(a.Level, b.Level) == plan.Deepest:
		return plan.Curve{Watts: max(a.Watts, b.Watts), Shape: plan.Line}
	case a.Shape != b.Shape:
		return plan.Curve{Watts: max(a.Watts, b.Watts)}
	default:
		return plan.Curve{Watts: max(a.Watts, b.Watts), Shape: a.Shape, Level: min(a.Level, b.Level)}
	}
}

// least returns a curve that is nowhere over a or b.
func least(a, b plan.Curve) plan.Curve {
	form := plan.Curve{Shape: a.Shape, Level: max(a.Level, b.Level)}
	switch {
	case a.Shape == b.Shape:
	case form.Level == 0:
		form.Shape = plan.Line
	default:
		form = plan.Curve{Level: plan.Deepest}
	}
	return form.WithWatts(min(a.Watts, b.Watts))
}
