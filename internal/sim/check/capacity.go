package check

import (
	"fmt"
	"slices"
	"sort"
)

// This file judges promise 2: each figure in an answer was held at one moment of its call.

// addTogether adds the device's acknowledged shares to the sums by tick. A share counts wherever its host's clock may have put it.
func (d *device) addTogether() {
	t, uncertainty := d.totals, d.host.Uncertainty
	ticks := make([]int, 0, 2*len(d.shares))
	for _, change := range d.shares {
		ticks = append(ticks, t.tick(change.at-uncertainty), t.tick(change.at+uncertainty)+1)
	}
	slices.Sort(ticks)
	var last int32
	for _, tick := range ticks {
		begun := sort.Search(len(d.shares), func(i int) bool { return d.shares[i].at > t.time(tick)+uncertainty })
		watts := largestSince(d.shares[:begun], t.time(tick-1)-uncertainty)
		t.regions[d.life.Region].together.add(tick, int64(watts-last))
		last = watts
	}
}

// heldAtOnce returns the most that some regions' acknowledged, unexpired plans came to at one moment of a call.
func (f *fleet) heldAtOnce(c int, regions []regionTotals) int64 {
	var apart, most int64
	for i := range regions {
		apart += regions[i].acknowledged[c]
	}
	first, last := f.totals.tick(f.calls[c].from), f.totals.tick(f.calls[c].to)
	if last >= f.totals.ticks { // the call outlasted the run
		return apart
	}
	for tick := first; tick <= last; tick++ {
		var watts int64
		for i := range regions {
			watts += regions[i].together[tick]
		}
		most = max(most, watts)
	}
	return min(most, apart) // a tick may reach past the call's ends
}

// checkCapacity judges each region's figure, and then the fleet's, which is at least the sum of those.
// A liar counts at its rating (promise 8).
func (f *fleet) checkCapacity() {
	for c, call := range f.calls {
		var added, allLiars int64
		kept := true
		for i, said := range call.regions {
			liars := int64(f.findings.regions[i].liars)
			added, allLiars = added+int64(said.Armed), allLiars+liars
			kept = f.checkArmed(&call, f.Regions[i].Name, int64(said.Armed), f.heldAtOnce(c, f.totals.regions[i:i+1]), liars) && kept
		}
		if kept {
			f.checkArmed(&call, "the fleet", max(call.armed, added), f.heldAtOnce(c, f.totals.regions), allLiars)
		}
	}
}

func (f *fleet) checkArmed(call *call, where string, said, truth, liars int64) (kept bool) {
	if f.findings.Capacity.Checked++; said <= truth+liars {
		return true
	}
	example := fmt.Sprintf("asked from %s to %s, node %d reported %d W armed in %s, whose acknowledged, unexpired plans came to %d W at most at any one moment",
		seconds(call.from), seconds(call.to), call.node, said, where, truth)
	f.findings.Capacity.breaks(func() string { return example })
	if liars > 0 {
		f.findings.Contained.breaks(func() string { return fmt.Sprintf("%s, and whose liars are rated at %d W", example, liars) })
	}
	return false
}
