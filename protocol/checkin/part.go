package checkin

import (
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A long response on the droop line has more points of power than fit in one request. The earlier points
// then go ahead of their report in parts, mostly while the activation is still running. The cluster
// archives each part, and whoever reads the report joins them to it. See journal/long-reports.md.

// MaxPoints is the most points that a report's power has, counting those that went ahead in parts.
const MaxPoints = 8192

// MaxEnergy is the most energy that a report can state.
const MaxEnergy unit.Millijoules = 1 << 50

// Flatten replaces the report's power by one step, which begins when the power did and holds the same
// energy. If the first points are not at hand, the step begins at the crossing.
func (p *Report) Flatten() {
	if len(p.Power) < 2 && p.Skipped == 0 {
		return
	}
	var start time.Duration
	if p.Skipped == 0 {
		start = p.Power[0].After
	}
	mean := unit.Watts(int64(p.Energy) / max((p.Duration-start).Milliseconds(), 1))
	if p.Skipped == 0 {
		mean = min(mean, p.Peak()) // a brief response's mean can be rounded far up
	}
	p.Power = []Breakpoint{{After: start, Watts: min(mean, MaxWatts)}}
	p.Skipped, p.Flattened = 0, true
}

// Peak returns the highest of the report's points, or zero.
func (p *Report) Peak() (peak unit.Watts) {
	for _, point := range p.Power {
		peak = max(peak, point.Watts)
	}
	return peak
}

// StayedOff reports whether it is of a load on a staircase whose power shows [plan.MaxSheds] sheddings.
func (p *Report) StayedOff() bool {
	if p.Curve.Level == 0 {
		return false
	}
	sheds, off := 0, false
	for _, point := range p.Power {
		was := off
		if off = 2*point.Watts > p.Curve.Watts; off && !was {
			sheds++
		}
	}
	return sheds >= plan.MaxSheds
}
