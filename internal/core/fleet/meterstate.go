package fleet

import "prearm/protocol/unit"

// A MeterState says whether a dip would be recorded.
type MeterState struct {
	// Newest is the time of the newest sample, or zero.
	Newest unit.UTC
	// ImportsOnly says that the operator has declared that there is no live meter.
	ImportsOnly bool
	// HoldsRefused says that the live meter has a recording which the operator must date and import.
	HoldsRefused bool
}

// MeterState returns the state of the reference meter's feed.
func (b *Books) MeterState() MeterState {
	state := MeterState{ImportsOnly: b.Meter.TrustWall, HoldsRefused: b.MeterHoldsRefused && !b.Meter.TrustWall}
	if trace := b.Frequency(0); len(trace) > 0 {
		state.Newest = trace[len(trace)-1].At
	}
	return state
}
