package check

import (
	"time"

	"prearm/internal/sim/history"
)

// A managed battery's energy is judged against the baseline that it was commanded to (promise 10). That is only worth
// paying for if the baseline stands still in a dip: one that rose would take back at the meter what the response gives.

// Outside normalHz of nominal a baseline must stand still, for up to longestStill.
const (
	normalHz     = 0.1
	longestStill = 30 * time.Minute
)

// commanded takes a managed battery's new baseline. Only its owner may raise that in a dip, by a limit or by opting out.
func (d *device) commanded(r *history.Record) {
	now := &d.now
	if now.commanded && now.limits&history.OptOut == 0 && (now.asked > 0 || d.outsideNormal(now.from)) {
		if d.findings.Energy.Checked++; r.Watts > max(now.baseline, r.Least) {
			d.breaks(&d.findings.Energy, now.from, "its commanded baseline went from %d W to %d W in a dip, which undoes the response", d.seenDraw(now.baseline), d.seenDraw(r.Watts))
		}
	}
	now.baseline, now.commanded = r.Watts, true
}

// outsideNormal reports whether the device has surely seen frequency under the normal band, and has not yet waited for too long.
func (d *device) outsideNormal(t time.Duration) bool {
	edge := nominalNear(d.trace.at(0)) - normalHz
	if _, lately := d.trace.extremes(t-actWithin-d.host.Lag, t); lately >= edge-sensorErrorHz-d.margin {
		return false
	}
	_, longAgo := d.trace.extremes(t-longestStill+time.Minute, t)
	return longAgo > edge
}

// commandedBefore returns a managed battery's baseline just before a time. Restoring may fall in the very command that begins a response.
func (d *device) commandedBefore(t time.Duration) (baseline []int32) {
	for _, m := range d.during(span{t - time.Nanosecond, t}) {
		if m.commanded {
			baseline = append(baseline, m.baseline)
		}
	}
	return baseline
}
