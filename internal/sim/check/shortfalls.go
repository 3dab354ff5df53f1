package check

import (
	"fmt"
	"slices"
	"time"

	"prearm/internal/sim/history"
)

// This file judges the 97% rule in a run with any faults. No server can end a response, and promise 5 counts it, so
// running responses can force a shortfall. That must be reported, and be no larger or longer than they force.

func (f *fleet) checkShortfalls() (tally Tally) {
	var unjudged [][]span
	leaderless := f.withoutMajority()
	for i := range f.Regions {
		unjudged = append(unjudged, slices.Concat(f.excused(i), f.outages(i), leaderless))
	}
	for i := range f.Regions {
		f.checkShortfallsOf(i, unjudged, &tally)
	}
	return tally
}

// withoutMajority returns when three nodes were down at once, each with a lease to take shares back, but at most 30 s.
func (w *world) withoutMajority() (spans []span) {
	for t := time.Duration(0); t < w.Duration; t += tickInterval {
		if w.struck(span{t, t + 1}) > 2 {
			spans = append(spans, span{t, t + min(w.Lease, afterCut)})
		}
	}
	return merged(spans, tickInterval)
}

// inDoubt is why [Summary.Shortfalls] leaves a shortfall unjudged. It still keeps the waits from counting.
const inDoubt = "homes have lost power, and no node can tell that from a cut, behind which they could respond"

// addDark adds the home's last share to its region's sums while it has no power, and until it can have been heard again.
func (d *device) addDark() {
	dark, counted := d.totals.regions[d.life.Region].dark, -forever
	for i := range d.moments {
		if m := &d.moments[i]; !m.on {
			dark.add(d.totals.tick(max(m.from, counted)), int64(m.planned))
			counted = m.to + handBackWithin
			dark.add(d.totals.tick(counted), -int64(m.planned))
		}
	}
}

// heldInDoubt returns the shares of a region's dark homes, for as long as a response that they began could last,
// or until others can have taken the room of their leases.
func (f *fleet) heldInDoubt(region, tick int) float64 {
	at := f.totals.time(tick)
	justEnded := func(fault history.Fault) bool {
		from := f.lasting(fault).from
		return f.cutsPower(fault, region) && span{from, from + f.Lease + handBackWithin}.has(at)
	}
	if !slices.ContainsFunc(f.Faults, justEnded) && !slices.ContainsFunc(f.unsettled, span{at - f.restoreTime() - releaseDwell - backWithin, at}.meets) {
		return 0
	}
	return float64(f.totals.regions[region].dark[tick])
}

// turnsAgain reports whether a region is in the lease of a change of product that came while its last could be unfinished.
func (f *fleet) turnsAgain(region int, at time.Duration) bool {
	due, old := f.contractsAt(at)
	if old.index == 0 || due.products[region] == old.products[region] || old.products[region] == f.contracts[old.index-1].products[region] {
		return false
	}
	return due.from < old.binds || len(f.outlasting.earlier[f.totals.tick(max(old.from, due.from-f.Lease))]) > 0
}

// checkShortfallsOf counts one unbroken stretch as one breach. unjudged is by region.
func (f *fleet) checkShortfallsOf(i int, unjudged [][]span, tally *Tally) {
	found, lent, name := f.findings.regions[i], f.heldByBorrowers(i), f.Regions[i].Name
	short, brokenAt := make([]float64, f.totals.ticks), -2
	for tick := f.totals.tick(0); tick < f.totals.ticks; tick++ {
		at := f.totals.time(tick)
		if anyHas(unjudged[i], at) {
			continue
		}
		tally.Checked++
		// Liars may take shares and deliver nothing (promise 8).
		if short[tick] = f.shortfall(i, tick) - found.liars; short[tick] <= 0 {
			continue
		}
		switch held := max(f.heldByOldResponses(i, at, unjudged), lent[tick]); {
		case short[tick] <= held:
		case short[tick] <= held+f.heldInDoubt(i, tick):
			tally.cannotJudge(inDoubt)
		case f.turnsAgain(i, at):
			tally.cannotJudge("a region changed its product again before the last change was over, and then keeps no earlier plans")
		default:
			if brokenAt < tick-1 {
				tally.breaks(func() string {
					return fmt.Sprintf("at %s %s was %.0f W short, where running responses hold %.0f W", seconds(at), name, short[tick], held)
				})
			}
			brokenAt = tick
		}
	}
	for _, call := range f.answers(span{0, f.Duration}) {
		from, to := f.totals.tick(call.from), f.totals.tick(call.to)
		if to >= len(short) {
			continue
		}
		lacking, armed := slices.Min(short[from:to+1]), float64(call.regions[i].Armed)
		if lacking > 0 && armed > f.share(i, call.from)-lacking {
			tally.breaks(func() string {
				return fmt.Sprintf("at %s %s was %.0f W short, but %.0f W were reported", seconds(call.from), name, lacking, armed)
			})
		}
	}
}
