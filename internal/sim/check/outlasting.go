package check

import (
	"slices"
	"time"

	"prearm/internal/sim/history"
)

// No change of contract ends a running response. This file works out what that allows: a region may be over
// its new limit with such responses, and other regions may be short by as much.
//
// A response is old if it began under an earlier contract: before a change, or in the lease for which the
// contract before it may still apply.

// oldFrom returns from when a response that began at a time is old, or forever.
func (w *world) oldFrom(began time.Duration) time.Duration {
	for _, c := range w.contracts[1:] {
		if began < c.binds {
			return c.from
		}
	}
	return forever
}

// addOldResponses adds the device's old responses to its region's sums.
func (d *device) addOldResponses() {
	sums := d.totals.regions[d.life.Region].oldResponses
	if len(sums) == 0 {
		return
	}
	first, _ := d.judgedLevels()
	for i := range d.moments {
		m := &d.moments[i]
		if m.activation < 0 {
			continue
		}
		inForce := m.inForce()
		var old [3]history.Curve
		from := m.to
		for k, began := range []time.Duration{d.activations[m.activation].sustainedFrom(), m.carriedFrom} {
			if since := d.oldFrom(began); inForce[1+k].Watts > 0 && since < m.to {
				old[k] = inForce[1+k]
				from = min(from, max(m.from, since))
			}
		}
		for j := 0; j < len(sums) && from < m.to; j++ {
			sums[j].add(d.totals.tick(from-d.host.Offset), most(old, first+j))
			sums[j].add(d.totals.tick(m.to-d.host.Offset), -most(old, first+j))
		}
	}
}

// outlasting holds what old responses allow, at each tick.
type outlasting struct {
	// earlier are the contracts under which the running old responses may have begun, and the one that is due.
	// There are none if no old response runs.
	earlier [][]contract
	// excess is by region and tick: the most share that its old responses have held beyond its new limit, and at
	// most what that limit fell by. It lasts until one lease after they have come under that limit.
	excess [][]float64
	// staticOff is by region and tick: see foot.go.
	staticOff [][]float64
}

// findOutlasting also raises each sum of old responses to its recent peak, until the last of those loads is
// restored. Loads come back in no fixed order, and each keeps whatever plan it was last given.
func (f *fleet) findOutlasting() {
	o := outlasting{earlier: make([][]contract, f.totals.ticks)}
	oldest := -1
	for tick := range o.earlier {
		running := slices.ContainsFunc(f.totals.regions, func(r regionTotals) bool { return r.oldResponsesAt(deepest, tick) > 0 })
		if !running {
			oldest = -1
			continue
		}
		due, old := f.contractsAt(f.totals.time(tick))
		if oldest < 0 {
			oldest = old.index
		}
		o.earlier[tick] = f.contracts[oldest : due.index+1]
	}
	for i := range f.totals.regions {
		r := &f.totals.regions[i]
		running := make([]bool, f.totals.ticks)
		for tick := range running {
			running[tick] = r.oldResponsesAt(deepest, tick) > 0
		}
		o.excess = append(o.excess, f.excessOf(i, o.earlier))
		o.staticOff = append(o.staticOff, f.staticLoadsOff(i, o.earlier))
		for _, level := range r.oldResponses {
			level.holdPeaks(running, int(max(f.Lease, restoreWithin+actWithin)/tickInterval))
		}
	}
	f.outlasting = o
}

// holdPeaks raises each value to the largest of those in the given number of ticks before it. It looks
// no further back than the last tick that was not held.
func (s sum) holdPeaks(held []bool, ticks int) {
	type peak struct {
		tick  int
		value int64
	}
	var peaks []peak // each is later and lower than the one before
	for tick, value := range s {
		for len(peaks) > 0 && (!held[tick] || peaks[len(peaks)-1].value <= value) {
			peaks = peaks[:len(peaks)-1]
		}
		peaks = append(peaks, peak{tick, value})
		if peaks[0].tick < tick-ticks {
			peaks = peaks[1:]
		}
		s[tick] = peaks[0].value
	}
}

// oldResponsesAt returns the sum of the region's old responses at a judged level.
func (r *regionTotals) oldResponsesAt(level, tick int) float64 {
	if len(r.oldResponses) == 0 {
		return 0
	}
	return float64(r.oldResponses[len(r.oldResponses)-1-(deepest-level)][tick])
}

func (f *fleet) excessOf(region int, earlier [][]contract) []float64 {
	r, loans, excess := &f.totals.regions[region], f.loans(region), make([]float64, f.totals.ticks)
	first, _ := f.judgedLevels()
	peak, ends := 0.0, -forever
	for tick := range excess {
		at := f.totals.time(tick)
		if at >= ends {
			peak = 0
		}
		due, _ := f.contractsAt(at)
		// Near the trigger a few watts stand for a large share, so the excess needs a bound.
		var fell float64
		for _, c := range earlier[tick] {
			fell = max(fell, ceiling*(c.shares[region]-due.shares[region])+f.findings.regions[region].rating)
		}
		for level := first; level <= deepest; level++ {
			if over := r.oldResponsesAt(level, tick)/due.height(level) - ceiling*(due.shares[region]+loans[tick]); over > 0 {
				peak = max(peak, min(over, fell))
				ends = at + f.Lease
			}
		}
		excess[tick] = peak
	}
	return excess
}

// allowed returns the limit of a region or of the fleet under a contract. While old responses run, a region
// may have those in force, but never more than an earlier contract allowed. The fleet may have what the
// largest of those contracts allowed.
func (p *plans) allowed(who int, c *contract, level int) float64 {
	limit := p.limit(who, c, level)
	for i := range p.outlasting.earlier[p.tick] {
		earlier := &p.outlasting.earlier[p.tick][i]
		if earlier.index >= c.index {
			break
		}
		most := p.limit(who, earlier, level)
		if who < len(p.Regions) {
			most = min(most, p.totals.regions[who].oldResponsesAt(level, p.tick)+p.findings.regions[who].rating)
		}
		limit = max(limit, most)
	}
	return limit
}

// shortByExcess reports whether other regions' old responses explain why a region is short at a tick: all the
// regions that are judged then are together short by no more than that excess.
func (f *fleet) shortByExcess(region, tick int, excused [][]span) bool {
	var short, excess float64
	for i := range f.Regions {
		if i != region {
			excess += f.outlasting.excess[i][tick]
		}
		if !anyHas(excused[i], f.totals.time(tick)) {
			short += f.shortfall(i, tick)
		}
	}
	return short <= excess
}

// keptLoan returns the largest loan that a region may have kept from an earlier contract, for old responses. It
// cannot give such a loan back until it knows that they have ended, which may be a lease after any load must be restored.
func (w *world) keptLoan(region int, t time.Duration) (watts float64) {
	for _, storm := range w.storms {
		restored := storm.to + restoreWithin + actWithin
		for i, c := range w.contracts[1:] {
			oldCover := w.contracts[i].shares[region] * float64(w.Regions[region].CoverPercent()) / 100
			if storm.from < c.binds && (span{c.binds, restored + w.Lease}).has(t) {
				for _, call := range w.answers(span{-forever, c.binds}) {
					watts = max(watts, min(oldCover, float64(call.regions[region].Borrowed)))
				}
			}
		}
	}
	return watts
}
