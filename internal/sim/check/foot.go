package check

import (
	"slices"

	"prearm/internal/sim/history"
)

// Under droop, promise 5 holds a region whose static loads are still off to the greater of the line and their peak.
// Where those two meet, the line has only peak/limit of its watts. So each watt that is off takes the room of
// limit/peak watts of batteries on the line, which wait at its foot with no liar to blame. This file works out how many.

// staticLoadsOff returns how much a region's honest homes have off under old static responses, at each tick.
func (f *fleet) staticLoadsOff(region int, earlier [][]contract) []float64 {
	off := make([]float64, f.totals.ticks)
	for tick := range off {
		due, _ := f.contractsAt(f.totals.time(tick))
		if due.droop && slices.ContainsFunc(earlier[tick], func(c contract) bool { return !c.droop }) {
			off[tick] = f.totals.regions[region].oldResponsesAt(0, tick)
		}
	}
	return off
}

// displaced returns how many watts of the line those loads take the room of, at each tick.
func (f *fleet) displaced(region int) []float64 {
	watts, loans, unsure := make([]float64, f.totals.ticks), f.loans(region), f.peakInDoubt(region)
	var peak float64
	for tick, off := range f.outlasting.staticOff[region] {
		at := f.totals.time(tick)
		if off == 0 || anyHas(unsure, at) {
			peak = 0
		}
		if peak = max(peak, off); off > 0 {
			due, _ := f.contractsAt(at)
			watts[tick] = off * max(1, ceiling*(due.shares[region]+loans[tick])/peak)
		}
	}
	return watts
}

// peakInDoubt returns the times at which the cluster cannot be sure how many of a region's loads are off.
// It may rely only on the peak since the last of them.
func (f *fleet) peakInDoubt(region int) []span {
	spans, slow := slices.Clone(f.storms), f.slowTimes(region)
	for _, c := range f.contracts[1:] {
		spans = append(spans, span{c.from, c.binds})
	}
	for _, c := range f.cuts {
		if c.region == region {
			spans = append(spans, span{c.from, c.to + backWithin})
		}
	}
	for _, fault := range f.Faults {
		if s := f.lasting(fault); f.cutsPower(fault, region) {
			spans = append(spans, span{s.from, s.to + backWithin})
		} else if len(fault.Nodes) > 0 {
			spans = append(spans, f.slowedBy(fault, slow)...)
		}
	}
	return spans
}

// cutsPower reports whether a fault leaves some of a region's homes without power.
func (f *fleet) cutsPower(fault history.Fault, region int) bool {
	losesPower := fault.Do == "reboot_devices" || fault.Do == "rollback_devices"
	return losesPower && (fault.Region == "" || fault.Region == f.Regions[region].Name)
}

// mayWait returns how many watts of batteries may be at the foot during a call. The cluster learns at one check-in
// that a load is back, and a battery at another. No plan outlasts a lease.
func (f *fleet) mayWait(displaced []float64, c call) float64 {
	if due, _ := f.contractsAt(c.from); !due.droop {
		return 0
	}
	lag := min(f.Lease, f.Lease/2+backWithin)
	return slices.Max(displaced[f.totals.tick(c.from-lag) : f.totals.tick(c.from)+1])
}
