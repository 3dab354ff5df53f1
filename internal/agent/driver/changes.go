package driver

import (
	"cmp"
	"slices"
	"time"

	"prearm/protocol/unit"
)

// ChangesKept is how many changes a sensor's refresh is judged by.
const ChangesKept = 32

// Changes are the latest of the value that a sensor gives, oldest first.
type Changes []change

type change struct {
	step unit.Millihertz
	// period is the time in which it and the one before came. So it is longer than the sensor's refresh, however late a poll was.
	period time.Duration
}

// Add notes a change, and the time in which it and the one before came.
func (cs *Changes) Add(from, to unit.Millihertz, period time.Duration) {
	*cs = append((*cs)[max(len(*cs)+1-ChangesKept, 0):], change{max(to-from, from-to), period})
}

// Quickest returns the shortest time in which the value changed twice, which is longer than a measurement stands.
// There must be a change.
func (cs Changes) Quickest() time.Duration {
	return slices.MinFunc(cs, func(a, b change) int { return cmp.Compare(a.period, b.period) }).period
}

// SkipValues reports whether a quarter of the changes passed over a value that the sensor can give. On a steady
// grid a fast sensor changes as seldom as a slow one, but it goes through every value in turn.
func (cs Changes) SkipValues() bool {
	least, skips := slices.MinFunc(cs, func(a, b change) int { return cmp.Compare(a.step, b.step) }).step, 0
	for _, c := range cs {
		if c.step >= 2*least {
			skips++
		}
	}
	return 4*skips >= len(cs)
}
