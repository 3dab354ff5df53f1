package main

// This file works out the true frequency, its dips and its events.

import (
	"cmp"
	"slices"
)

// trace works out the truth at each tick, and the dips and events in it.
func (w *world) trace(end int64) {
	p, inDip := w.Frequency, false
	w.low = []int{0}
	for t := int64(0); t <= end; t += tick {
		for len(p) > 1 && p[1].At <= t {
			p = p[1:]
		}
		hz := p[0].Hz
		if len(p) > 1 && t > p[0].At {
			hz += (p[1].Hz - hz) * float64(t-p[0].At) / float64(p[1].At-p[0].At)
		}
		w.hz = append(w.hz, hz)
		w.high = append(w.high, max(slices.Max(w.hz[max(len(w.hz)-101, 0):]), slices.Max(w.hz[max(len(w.hz)-51, 0):])+w.margin))
		w.low = append(w.low, w.low[len(w.low)-1]+int(count(w.high[len(w.high)-1] < trigger)))
		if !inDip && hz < trigger {
			w.dips, inDip = append(w.dips, span{w.crossed(trigger, t), end}), true
		} else if inDip && hz > release {
			w.dips[len(w.dips)-1].to, inDip = w.crossed(release, t), false
		}
	}
	// Stays under 5 s apart count as one, and an event is a stay that reaches 49.8 Hz (prearm's docs/statements.md).
	var stays []span
	for i, hz := range w.hz {
		if t := int64(i) * tick; hz < release && (i == 0 || w.hz[i-1] >= release) {
			stays = append(stays, span{max(w.crossed(release, t), 0), end})
		} else if hz >= release && i > 0 && w.hz[i-1] < release {
			stays[len(stays)-1].to = w.crossed(release, t)
		}
	}
	w.timed = w.timedStays()
	all := slices.SortedFunc(slices.Values(append(stays, w.timedEvents()...)), func(a, b span) int { return cmp.Compare(a.from, b.from) })
	stays = nil
	for _, s := range all {
		if n := len(stays) - 1; n >= 0 && s.from-stays[n].to < 5*second {
			stays[n].to = max(stays[n].to, s.to)
		} else {
			stays = append(stays, s)
		}
	}
	w.events = slices.DeleteFunc(stays, func(s span) bool { return w.lowest(s.from, s.to) > trigger })
}

func (w *world) ticks(t int64) int { return int(min(max((t+tick-1)/tick, 0), int64(len(w.hz)-1))) }

// crossed returns when the truth last passed through a level, either way, up to t.
func (w *world) crossed(level float64, t int64) int64 {
	for i := w.ticks(t); i > 0 && int64(i)*tick > t-30*second; i-- {
		if a, b := w.hz[i-1], w.hz[i]; (a < level) != (b < level) {
			return int64((float64(i-1) + (level-a)/(b-a)) * float64(tick))
		}
	}
	return -never
}

func (w *world) lowest(from, to int64) float64 {
	return slices.Min(w.hz[w.ticks(from) : w.ticks(to)+1])
}

func (w *world) lowestHigh(from, to int64) float64 {
	if i, j := w.ticks(from), w.ticks(to); w.low[j] > w.low[i] {
		return slices.Min(w.high[i:j])
	}
	return 50
}

// eventAt returns the event that an activation belongs to. Noise may start one early, but not from above 49.85 Hz.
func (w *world) eventAt(t int64) int {
	return slices.IndexFunc(w.events, func(e span) bool { return e.from <= t && t <= e.to+second })
}

// near says whether the truth was within 2 mHz of the release level within 100 ms of a date, and that is the edge meant.
func (w *world) near(dateMs, edge int64) bool {
	t := dateMs*ms - w.Zero
	from, to := min(t, edge), max(t, edge)
	if to-from <= 100*ms {
		return true
	} else if t < edge {
		from += 100 * ms
	} else {
		to -= 100 * ms
	}
	between := w.hz[w.ticks(from) : w.ticks(to)+1]
	return slices.Min(between) >= release-0.002 && slices.Max(between) <= release+0.002
}

func (w *world) cut(region int, t int64) bool {
	for _, f := range w.Faults {
		if f.Do == "cut_region" && f.Region == w.Regions[region].Name && f.From <= t+w.Zero && (f.Until == 0 || t+w.Zero <= f.Until) {
			return true
		}
	}
	return false
}
