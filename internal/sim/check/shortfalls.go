package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// This file judges the 97% rule in a run with any faults. No server can end a response, and promise 5 counts it, so
// running responses can force a shortfall. That must be reported, and be no larger or longer than they force.

func (f *fleet) checkShortfalls(s *Summary) {
	var outages, disturbed [][]span
	leaderless := f.withoutMajority()
	for i := range f.Regions {
		all := slices.Concat(f.outages(i), leaderless)
		slices.SortFunc(all, func(a, b span) int { return cmp.Compare(a.from, b.from) })
		outages = append(outages, merged(all, tickInterval))
		disturbed = append(disturbed, slices.Concat(f.excused(i), outages[i]))
	}
	for i := range f.Regions {
		f.checkShortfallsOf(i, outages[i], disturbed, s)
	}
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

// addDark adds the home's last share to its region's sums while it has no power, and until it can have been heard again.
// No node can tell it from a home that is cut off, so it counts for as long as such a home could hold that share.
func (d *device) addDark() {
	dark, counted, mayHold := d.totals.regions[d.life.Region].dark, -forever, -forever
	for i := range d.moments {
		m := &d.moments[i]
		if m.on {
			continue
		}
		if i > 0 && d.moments[i-1].on {
			mayHold = d.heldUnheard(m.from + d.Lease)
		}
		if from, to := max(m.from, counted), min(m.to+handBackWithin, mayHold); from < to {
			dark.add(d.totals.tick(from), int64(m.planned))
			dark.add(d.totals.tick(to), -int64(m.planned))
			counted = to
		}
	}
}

// addPowerless adds what forcedByDarkness needs of the home.
func (d *device) addPowerless() {
	r, held, back := &d.totals.regions[d.life.Region], int32(0), -forever
	during := func(total sum, s span, watts int32) {
		if s.from < s.to {
			total.add(d.totals.tick(s.from), int64(watts))
			total.add(d.totals.tick(min(s.to, d.Duration)), -int64(watts))
		}
	}
	for i := range d.moments {
		m := &d.moments[i]
		if !m.on {
			if i > 0 && d.moments[i-1].on && m.from >= back {
				held = d.moments[i-1].planned
			}
			back = min(m.to, d.Duration) + handBackWithin
		}
		recovering := span{m.from, min(m.to, back)}
		during(r.wasHeld, recovering, held)
		during(r.justBack, recovering, m.couldGive())
	}
}

// forcedByDarkness returns how short a region must be because homes have no power, or have only just got it back. That is no more
// than they held, so a region that was sold beyond its homes is not excused, and no more than its other homes are unable to give.
func (f *fleet) forcedByDarkness(region, tick int) float64 {
	r := &f.totals.regions[region]
	return max(0, min(float64(r.wasHeld[tick]), enough*f.share(region, f.totals.time(tick))-float64(r.able[tick]-r.justBack[tick])))
}

// heldUnheard returns by when others can have the room of a lease that ends at a time, and of any response under it.
func (w *world) heldUnheard(expiry time.Duration) time.Duration {
	held, free := expiry, expiry+handBackWithin
	for _, s := range w.unsettled {
		if s.from <= held {
			restored := s.to + releaseDwell + w.restoreTime()
			held, free = max(held, restored), max(free, restored+backWithin)
		}
	}
	return free
}

// addUnheard adds what the home lacks of its acknowledged share, from a request that says so until the reply.
func (d *device) addUnheard() {
	unheard, moments, told := d.totals.regions[d.life.Region].unheard, d.moments, d.told
	for i, r := range d.requests {
		end := forever
		if i+1 < len(d.requests) {
			end = d.requests[i+1].sent
		}
		for len(told) > 0 && told[0].asked < r.sent {
			told = told[1:]
		}
		if len(told) > 0 {
			end = min(end, told[0].at)
		}
		for len(moments) > 0 && moments[0].to <= r.sent {
			moments = moments[1:]
		}
		lacks := int32(math.MaxInt32)
		for j := 0; j < len(moments) && moments[j].from < end && moments[j].on; j++ {
			m := &moments[j]
			if lacks = min(lacks, m.acked-m.deliverable(deepest)); lacks <= 0 {
				break
			}
			unheard.add(d.totals.tick(max(m.from, r.sent)-d.host.Offset), int64(lacks))
			unheard.add(d.totals.tick(min(m.to, end)-d.host.Offset), -int64(lacks))
		}
	}
}

// addLost adds each fall in the home's reserve that no new plan caused.
func (d *device) addLost() {
	for i := 1; i < len(d.moments); i++ {
		if last, m := &d.moments[i-1], &d.moments[i]; !m.leased || m.planVersion == last.planVersion {
			d.totals.regions[d.life.Region].lost.add(d.totals.tick(m.from-d.host.Offset), int64(max(last.deliverable(deepest)-m.deliverable(deepest), 0)))
		}
	}
}

// forcedByOutages returns, by tick, how short a region may be because faults of nodes keep the cluster from planning. That is
// what it lacked as they began, what its homes have lost by themselves since, and any rise in its share.
func (f *fleet) forcedByOutages(region int, outages []span) []float64 {
	forced, r := make([]float64, f.totals.ticks), &f.totals.regions[region]
	for _, outage := range outages {
		first, least := f.totals.tick(outage.from), f.share(region, outage.from)
		for tick := first; tick < min(f.totals.tick(min(outage.to, f.Duration)), len(forced)); tick++ {
			at := f.totals.time(tick)
			least = min(least, f.share(region, at))
			had := min(least, float64(r.deliverable(f.droopAt(region, at))[first]))
			forced[tick] = max(0, enough*f.share(region, at)-had+float64(r.lost[tick]-r.lost[first]))
		}
	}
	return forced
}

// emptied returns when a region may lack homes for its share because its operator has moved every home out. A home gives up its
// share once it is to move, and goes when its load is back. That lasts until those that replace them have all come.
func (f *fleet) emptied(region int) span {
	r, end := &f.totals.regions[region], f.totals.ticks-1
	first := slices.IndexFunc(r.left, func(homes int64) bool { return homes > 0 })
	if first < 0 || !slices.Contains(r.homes[1:], 0) || r.left[end] < r.came[first] {
		return span{}
	}
	refilled := forever
	if last := slices.Index(r.came, r.came[end]); last > first {
		refilled = f.totals.time(last) + handBackWithin
	}
	return span{f.totals.time(first) - f.restoreTime(), refilled}
}

// checkShortfallsOf counts one unbroken stretch as one breach. disturbed is by region.
func (f *fleet) checkShortfallsOf(i int, outages []span, disturbed [][]span, s *Summary) {
	tally := &s.Shortfalls
	found, lent, name := f.findings.regions[i], f.heldByBorrowers(i), f.Regions[i].Name
	excused, unplanned, emptied := f.excused(i), f.forcedByOutages(i, outages), f.emptied(i)
	short := make([]float64, f.totals.ticks)
	type stretch struct {
		first, last  int
		held, faults float64
	}
	var breaches []stretch
	for tick := f.totals.tick(0); tick < f.totals.ticks; tick++ {
		at := f.totals.time(tick)
		if anyHas(excused, at) {
			continue
		}
		tally.Checked++
		// Liars may take shares and deliver nothing (promise 8).
		if short[tick] = f.shortfall(i, tick) - found.liars; short[tick] <= 0 {
			continue
		}
		held, faults := max(f.heldByOldResponses(i, at, disturbed), lent[tick]), max(float64(f.totals.regions[i].dark[tick]), f.forcedByDarkness(i, tick))+unplanned[tick]
		if emptied.has(at) {
			faults += max(0, enough*f.share(i, at)-float64(f.totals.regions[i].staying[tick]))
		}
		if short[tick] <= held+faults {
			continue
		}
		if n := len(breaches); n == 0 || breaches[n-1].last < tick-1 {
			breaches = append(breaches, stretch{first: tick, held: held, faults: faults})
		}
		breaches[len(breaches)-1].last = tick
	}
	for _, b := range breaches {
		from, to, most := f.totals.time(b.first), f.totals.time(b.last), slices.Max(short[b.first:b.last+1])
		text := fmt.Sprintf("at %s %s was %.0f W short, where running responses hold %.0f W and faults force %.0f W, and up to %.0f W until %s",
			seconds(from), name, short[b.first], b.held, b.faults, most, seconds(to))
		s.Unforced = append(s.Unforced, Shortfall{name, from.Seconds(), to.Seconds(), most, text})
		tally.breaks(func() string { return text })
	}
	for _, call := range f.answers(span{0, f.Duration}) {
		from, to := f.totals.tick(call.from), f.totals.tick(call.to)
		if to >= len(short) {
			continue
		}
		lacking, armed := slices.Min(short[from:to+1]), float64(call.regions[i].Armed)
		var unheard float64
		if anyHas(outages, call.from) { // a new leader can be asked before the homes that were waiting for it are heard
			unheard = float64(f.totals.regions[i].unheard[from])
		}
		// What it lacks is measured at ticks, so the share must be too: a new one can fall due between the call and its first tick.
		if lacking > 0 && armed-unheard > f.share(i, f.totals.time(from))-lacking {
			tally.breaks(func() string {
				return fmt.Sprintf("at %s %s was %.0f W short, but %.0f W were reported", seconds(call.from), name, lacking, armed)
			})
		}
	}
}
