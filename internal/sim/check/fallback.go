package check

import (
	"slices"

	"prearm/internal/sim/history"
)

// A device's fallback is the one that came with the plan on its disk. That is known exactly, unless the
// power failed before the device had shown that its last plan was written.

// fallbackOf returns the fallback that came with a version. With none, it is the credential's.
func (d *device) fallbackOf(version uint64) history.Curve {
	if g := d.grant(version); g != nil {
		return g.fallback
	}
	return d.life.Fallback
}

// keepsFallback notes that the plan on the device's disk is one of two versions.
func (d *device) keepsFallback(one, other uint64) {
	d.now.fallbacks = [2]history.Curve{d.fallbackOf(one), d.fallbackOf(other)}
}

// owedFallback returns the fallback to which a device is held.
func (m *moment) owedFallback() history.Curve {
	if m.fallback && slices.Contains(m.fallbacks[:], m.owes) {
		return m.owes
	}
	return m.fallbacks[0]
}
