package chaos

import (
	"math/rand/v2"

	"prearm/internal/sim/scenario"
)

// rebootMeter reboots the meter in one run in four, round one of the dips. Like upgrade, it has its own
// random source, and its fault is listed after those that strike homes.
func (d drawing) rebootMeter(dice *rand.Rand) {
	d.rng = dice
	storms := d.storms()
	if !d.oneIn(4) || len(storms) == 0 {
		return
	}
	dip := pick(d.rng, storms...)
	f := scenario.Fault{At: d.moment(dip), Do: scenario.RebootMeter, For: new(d.length())}
	d.coverDip(&f, dip)
	d.Faults = append(d.Faults, f)
	d.last(f.Until() + recovery)
}
