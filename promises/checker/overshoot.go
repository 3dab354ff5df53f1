package main

// This file holds the plans in force to the contract.

import (
	"fmt"
	"slices"
)

// A part is some of the curves in force. Each has its own limit during a change of contract.
type part struct {
	form      // of its one product, or zero for all
	responses bool
}

func (p part) has(f form) bool { return p.form == form{} || p.form == f }

func (p part) String() string {
	plans := "plans"
	if p.form != (form{}) {
		plans = p.form.String() + " plans"
	}
	if p.responses {
		return plans + " in force"
	}
	return "valid " + plans
}

// atLevel returns what a device's valid plan and running response add to the part.
func (p part) atLevel(curves [2]curve, k int) (watts int64) {
	for i, c := range curves {
		if p.has(c.form()) && (i == 0 || p.responses) {
			watts = max(watts, c.atLevel(k))
		}
	}
	return watts
}

// curveOf returns the most that any of the part's contracts asks for at each level.
func (w *world) curveOf(p part, t int64) (watts [levels]int64) {
	var last form
	mixed := false
	for _, c := range w.applying(t, p.responses) {
		var total int64
		for region, share := range c.Shares {
			if f := c.product(region).form(); p.has(f) {
				total, mixed, last = total+share, mixed || last != form{} && last != f, f
			}
		}
		for k := range watts {
			watts[k] = max(watts[k], (total*max(int64(k), (levels-1)*count(last.span == 0))+levels-2)/(levels-1))
		}
	}
	if mixed {
		return [levels]int64(slices.Repeat(watts[levels-1:], levels)) // two products share only their watts
	}
	return watts
}

// binds returns when a change's one lease is over. It begins when a block falls due, or when the operator's call is
// confirmed, but a slow call gains no more than a second (journal/promise-check/two-rulings.md).
func (w *world) binds(c change) int64 {
	if w.patient {
		return max(c.At, c.Taken) + w.Lease
	}
	return min(max(c.At, c.Taken), c.At+second) + w.Lease
}

// A breach is a broken rule, and the words for it.
type breach struct{ rule, text string }

func breachOf(rule, format string, args ...any) breach {
	return breach{rule, fmt.Sprintf(format, args...)}
}

// ceilings judges plans and power against the contract. If they keep to it once each lease is counted from its
// confirmation, what is broken is that the change was confirmed late.
func (w *world) ceilings(calls []call) {
	breaches := slices.Concat(w.overshoot(calls), w.truePower())
	w.patient = true
	late := len(breaches) > 0 && len(w.overshoot(calls))+len(w.truePower()) == 0
	w.patient = false
	for _, b := range breaches {
		if late {
			b = breach{"confirmed", "a change was confirmed late, so " + b.text}
		}
		w.fail(b.rule, "%s", b.text)
	}
}

// applying returns the contracts that plans in force at t may be under: the one that is due, those of the last lease,
// and for responses, while loads may still be off, those of the lease before each dip.
func (w *world) applying(t int64, responses bool) (contracts []change) {
	since := t
	for _, d := range slices.Backward(w.dips) {
		if responses && d.from <= t && since <= w.restored(d) {
			since = min(since, d.from)
		}
	}
	for _, c := range w.contracts {
		if w.binds(c) < since {
			contracts = nil
		}
		if c.At <= t {
			contracts = append(contracts, c)
		}
	}
	return contracts
}

// restoreWithin is how long after a release load may stay off, with a second to read that.
func (w *world) restoreWithin() int64 { return (46 + 30*count(w.Slow)) * second }

// restored returns by when the loads that answered a dip are back.
func (w *world) restored(dip span) int64 {
	by := dip.to + w.restoreWithin() + second
	for _, stay := range w.timed {
		if stay.from <= dip.to && dip.from <= stay.to {
			by = max(by, stay.to+77*second)
		}
	}
	return by
}

// loans returns a region's at a moment: the most that any call around it showed, as far as a whole answer on either side.
func (w *world) loans(calls []call, region string, t int64) (most int64) {
	before, after := int64(-never), int64(never)
	for pass := range 2 {
		for _, c := range calls {
			for _, r := range c.Regions {
				switch from, to := c.Start-w.Zero, c.End-w.Zero; {
				case r.Region != region:
				case pass == 1 && to >= before && from <= after:
					most = max(most, r.Borrowed)
				case pass == 0 && !r.Partial && !r.Unknown && to < t:
					before = max(before, from)
				case pass == 0 && !r.Partial && from > t:
					after = min(after, to)
				}
			}
		}
	}
	return most
}

// overshoot judges what is in force: in the fleet at each level, and in each region at 49.5 Hz. It tells of each once.
func (w *world) overshoot(calls []call) (found []breach) {
	told := map[int]bool{}
	for t := int64(0); t <= w.Duration; t += tick {
		limits := make([]int64, len(w.Regions)+1)
		for _, c := range w.applying(t, true) {
			var total int64
			for i, share := range c.Shares {
				limits[i], total = max(limits[i], share), total+share
			}
			limits[len(c.Shares)] = max(limits[len(c.Shares)], total)
		}
		for p, sums := range w.byLevel {
			for k, limit := range w.curveOf(w.parts[p], t) {
				if force := sums[k].at(t); !told[-1-p] && force*100 > limit*105 {
					told[-1-p] = true
					found = append(found, breachOf("overshoot", "the %s came to %d W at level %d at %.2f s, where the contract is %d W", w.parts[p], force, k, seconds(t), limit))
				}
			}
		}
		for i, limit := range limits {
			switch force := w.sum[inForce][i].at(t); {
			case told[i] || force*100 <= limit*105:
			case i == len(w.Regions):
				told[i] = true
				found = append(found, breachOf("overshoot", "%d W were in force at %.2f s, of %d W", force, seconds(t), limit))
			case (force-w.largest[i])*100 > (limit+w.loans(calls, w.Regions[i].Name, t))*105:
				told[i] = true
				found = append(found, breachOf("region", "%d W were in force in %s at %.2f s, of %d W and loans of %d W", force, w.Regions[i].Name, seconds(t), limit, w.loans(calls, w.Regions[i].Name, t)))
			}
		}
	}
	return found
}

// addGiven counts what a home truly gave for a stretch, under a plan.
func (w *world) addGiven(c curve, watts int64, s span) {
	if given, sold := w.given[c.form()]; sold {
		given.add(s.from, watts)
		given.add(s.to, -watts)
	}
}

// truePower holds what homes gave under each product to its curve, at the deepest level that they can have read since they last gave nothing.
func (w *world) truePower() (found []breach) {
	for f, given := range w.given {
		low := w.hz[0]
		for t := int64(0); t <= w.Duration; t += tick {
			watts := given.at(t)
			if watts == 0 {
				low = w.lowest(t-2*second, t)
				continue
			}
			low = min(low, w.lowest(t, t))
			var limit int64
			if depth := f.trigger - int64(1000*(low-2*w.margin)); depth >= 0 {
				limit = w.curveOf(part{f, true}, t)[min(depth*(levels-1)/max(f.span, 1)+1, levels-1)]
			}
			if watts*100 > limit*105 {
				found = append(found, breachOf("power", "homes truly gave %d W under %v plans at %.2f s, and %.3f Hz asks for %d W", watts, f, seconds(t), low, limit))
				break
			}
		}
	}
	return found
}
