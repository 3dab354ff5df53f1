package fleet

import (
	"prearm/internal/core/settlement"
	"prearm/protocol/unit"
)

// A MeterState says whether a dip would be recorded.
type MeterState struct {
	// Newest is the time of the newest sample, or zero.
	Newest unit.UTC
	// ImportsOnly says that the operator has declared that there is no live meter.
	ImportsOnly bool
	// HoldsRefused says that the live meter has a recording which the operator must date and import.
	HoldsRefused bool
	// Deniable are the events that the homes may yet deny: see [Deny]. Denied is the start of the last that they have, or zero.
	Deniable []Deniable
	Denied   unit.UTC
}

// MeterState returns the state of the reference meter's feed.
func (b *Books) MeterState() MeterState {
	state := MeterState{ImportsOnly: b.Meter.TrustWall, HoldsRefused: b.MeterHoldsRefused && !b.Meter.TrustWall}
	if trace := b.Frequency(0); len(trace) > 0 {
		state.Newest = trace[len(trace)-1].At
	}
	state.Deniable = b.deniable(state.Newest.Add(-settlement.Recent))
	if n := len(b.Meter.Denied); n > 0 {
		state.Denied = b.Meter.Denied[n-1].From
	}
	return state
}
