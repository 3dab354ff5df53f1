package settlement

import (
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

const (
	// Reports that fit no event tell of a dip if they are from leastWitnesses homes, and from one in every homesPerWitness.
	// Fewer are taken for false trips, which never become events.
	leastWitnesses, homesPerWitness = 3, 1000
	// Homes are counted in two steps at a time, so that crossings which are within one of each other always count together.
	witnessStep = time.Minute
)

// A MissedDip is a time at which many homes reported a dip that is no event.
type MissedDip struct {
	// Span holds their crossings.
	Span
	Homes int
	last  checkin.DeviceID
}

// MissedDips finds them among the reports that are in no event. It has at most one entry for each step of time.
type MissedDips map[int64]MissedDip

// Note counts a report. One home's reports of the same time must come together.
func (m MissedDips) Note(home checkin.DeviceID, crossing unit.UTC) {
	step := crossing.Time().Unix() / int64(witnessStep/time.Second)
	for _, first := range []int64{step - 1, step} {
		dip, seen := m[first]
		if !seen {
			dip.Span = Span{crossing, crossing}
		}
		if !seen || dip.last != home {
			dip.Homes++
		}
		dip.Span, dip.last = Span{min(dip.From, crossing), max(dip.To, crossing)}, home
		m[first] = dip
	}
}

// First returns the earliest, in a fleet of so many homes.
func (m MissedDips) First(fleet int) (first MissedDip, ok bool) {
	for _, dip := range m {
		if dip.Homes < max(leastWitnesses, fleet/homesPerWitness) {
			continue
		}
		if !ok || dip.From < first.From || dip.From == first.From && dip.To > first.To {
			first, ok = dip, true
		}
	}
	return first, ok
}
