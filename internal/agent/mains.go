package agent

import (
	"cmp"
	"fmt"
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A house that runs as an island can give the grid nothing (promise 2), and its inverter may not say so. But most
// raise their frequency, to keep other inverters off.
const (
	// No European generator need stay connected beyond these, so no grid is found there.
	highestMains, lowestMains unit.Millihertz = 2000, -3000
	// Nor does one stay strayBy from nominal for longestStray.
	strayBy      unit.Millihertz = 1000
	longestStray                 = 30 * time.Second
)

// mains tells the grid's frequency from any other.
type mains struct {
	// strayed is since when it has been far out, on the side that the device does not answer. On its own side it must go on responding.
	strayed unit.Instant
}

// judge says why a reading is not the grid's, if it is not.
func (m *mains) judge(now unit.Instant, f, nominal unit.Millihertz, side plan.Side) error {
	if plan.NominalNear(f) != nominal {
		return fmt.Errorf("%g Hz is no reading of a %g Hz grid: check the sensor's wiring and scale", f.Hz(), nominal.Hz())
	}
	if m.strayed = cmp.Or(m.strayed, now); side.Frequency(f) < nominal+strayBy {
		m.strayed = 0
	}
	if f >= nominal+highestMains || f < nominal+lowestMains || m.strayed != 0 && now.Sub(m.strayed) >= longestStray {
		return fmt.Errorf("%g Hz is not the grid's: the house seems to be running as an island", f.Hz())
	}
	return nil
}
