package check

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"prearm/internal/sim/history"
)

// A span is a stretch of time since the run's zero. It includes from, and excludes to.
type span struct{ from, to time.Duration }

func (s span) has(t time.Duration) bool { return s.from <= t && t < s.to }

func (s span) meets(o span) bool { return max(s.from, o.from) < min(s.to, o.to) }

func (s span) covers(o span) bool { return s.from <= o.from && o.to <= s.to }

func (s span) widened(by time.Duration) span { return span{s.from - by, s.to + by} }

func anyHas(spans []span, t time.Duration) bool {
	return slices.ContainsFunc(spans, func(s span) bool { return s.has(t) })
}

// A trace is the true frequency. Before time zero it is nominal.
type trace []history.Point

func newTrace(points []history.Point) trace {
	if len(points) == 0 {
		return trace{{Hz: 50}}
	}
	return append(trace{{Hz: nominalNear(points[0].Hz)}, {Hz: points[0].Hz}}, points...)
}

func (f trace) after(t time.Duration) int {
	return sort.Search(len(f), func(i int) bool { return f[i].At > t })
}

func (f trace) at(t time.Duration) float64 {
	i := f.after(t)
	if i == 0 || i == len(f) {
		return f[max(i-1, 0)].Hz
	}
	a, b := f[i-1], f[i]
	return a.Hz + (b.Hz-a.Hz)*float64(t-a.At)/float64(b.At-a.At)
}

// extremes returns the lowest and the highest frequency between two times.
func (f trace) extremes(from, to time.Duration) (low, high float64) {
	a, b := f.at(from), f.at(to)
	low = min(a, b)
	high = max(a, b)
	for i := f.after(from); i < len(f) && f[i].At <= to; i++ {
		low = min(low, f[i].Hz)
		high = max(high, f[i].Hz)
	}
	return low, high
}

// passing returns when the line from a to b passes a frequency.
func passing(a, b history.Point, hz float64) time.Duration {
	return a.At + time.Duration(float64(b.At-a.At)*(hz-a.Hz)/(b.Hz-a.Hz))
}

// readBy returns the trace as it is read by a sensor that fails at a time.
func (f trace) readBy(sensor history.Sensor, from time.Duration) trace {
	i, failing := f.after(from), history.Point{At: from, Hz: f.at(from)}
	read := slices.Concat(f[:i], trace{failing, failing}, f[i:])
	for j := i + 1; j < len(read); j++ {
		if sensor.Stuck {
			read[j].Hz = 0
		}
		read[j].Hz = math.Round(read[j].Hz*1e6+float64(sensor.Millihertz)*1e3) / 1e6
	}
	return read
}

// below returns the spans in which the frequency is under a level, in order.
func (f trace) below(hz float64) (stays []span) {
	for i := 1; i < len(f); i++ {
		a, b := f[i-1], f[i]
		if (a.Hz < hz) == (b.Hz < hz) {
			continue
		}
		t := passing(a, b, hz)
		if b.Hz < hz {
			stays = append(stays, span{t, forever})
		} else if len(stays) > 0 {
			stays[len(stays)-1].to = t
		}
	}
	return stays
}

// without returns the trace less its glitches: steps down that a step up undoes within the given time.
func (f trace) without(longest time.Duration) trace {
	f = slices.Clone(f)
	for i := 0; i+3 < len(f); i++ {
		top, fell, rises, back := f[i], f[i+1], f[i+2], f[i+3]
		sheer := top.At == fell.At && rises.At == back.At && min(top.Hz-fell.Hz, back.Hz-rises.Hz) >= hysteresisHz
		if sheer && back.At-top.At <= longest {
			f = slices.Delete(f, i+1, i+3)
		}
	}
	return f
}

// withoutSpikes returns the trace less any fall and rise that together take no longer than the given time, however
// they slope. A meter reads those too seldom to be sure of them.
func (f trace) withoutSpikes(longest time.Duration) trace {
	f = slices.Clone(f)
	for i := 0; i+2 < len(f); i++ {
		lowest := f[i+1].Hz
		for j := i + 2; j < len(f) && f[j].At-f[i].At <= longest; j++ {
			if min(f[i].Hz, f[j].Hz)-lowest >= hysteresisHz {
				f = slices.Delete(f, i+1, j)
				break
			}
			lowest = min(lowest, f[j].Hz)
		}
	}
	return f
}

// stays returns the spans in which the frequency is under one level and reaches a lower one. Spans
// that are less than gap apart count as one, even if only one of them reaches the lower level. Any further spans count as under the first.
func (f trace) stays(under, touch float64, gap time.Duration, also ...span) []span {
	low := append(f.below(under), also...)
	slices.SortStableFunc(low, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	return slices.DeleteFunc(merged(low, gap), func(s span) bool {
		nadir, _ := f.extremes(s.from, s.to)
		return nadir > touch
	})
}

// activations returns when a device with a perfect sensor would be activated, if its trigger and
// release levels were both higher by margin.
func (f trace) activations(triggerHz, margin float64) (spans []span) {
	crossings := f.below(triggerHz + margin)
	for _, stay := range merged(f.below(releaseOver(triggerHz)+margin), releaseDwell) {
		if i := slices.IndexFunc(crossings, stay.meets); i >= 0 {
			spans = append(spans, span{crossings[i].from, stay.to + releaseDwell})
		}
	}
	return spans
}

func merged(spans []span, gap time.Duration) (out []span) {
	for _, s := range spans {
		if n := len(out); n > 0 && s.from-out[n-1].to < gap {
			out[n-1].to = max(out[n-1].to, s.to)
		} else {
			out = append(out, s)
		}
	}
	return out
}

// A demand is a time during which a level's power is owed beyond uncertainty.
type demand struct {
	span
	crossed time.Duration // when the true frequency passed the level
}

// demands returns when promise 1 applies at a level: from a second after the true crossing, while the
// frequency is so far under the level that noise cannot hide it. If it sinks slowly, a device has half
// a second from when it is that far under.
func (f trace) demands(thresholdHz, noise float64) (demands []demand) {
	stays := f.below(thresholdHz)
	// Thresholds are whole millihertz, and readings are rounded to them.
	for _, sure := range f.below(thresholdHz - 0.002 - sureSigmas*noise) {
		i := slices.IndexFunc(stays, sure.meets)
		if i < 0 {
			continue
		}
		if due := max(stays[i].from+actWithin, sure.from+actWithin/2); due < sure.to {
			demands = append(demands, demand{span{due, sure.to}, stays[i].from})
		}
	}
	return demands
}
