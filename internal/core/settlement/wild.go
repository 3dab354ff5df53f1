package settlement

import (
	"time"

	"prearm/protocol/plan"
)

// This file filters spikes out of a trace. Devices take a median of their readings, so a
// spike of two samples at 20 Hz trips none of them, and it must make no event either.
// The limits are times, not counts of samples, so that thinning a trace does not change the result.
const (
	// A leap is a change of at least leastLeap (50 mHz) between samples at most maxLeapTime
	// apart, which no grid can make. A slower trace has no leaps, so nothing is filtered from it.
	leastLeap   = plan.Release - plan.Trigger
	maxLeapTime = 125 * time.Millisecond
	// longestSpike is the longest time from a spike's first sample to its last.
	longestSpike = 75 * time.Millisecond
)

// tamed returns the trace without its downward spikes.
func (tr Trace) tamed() Trace {
	tame := make(Trace, 0, len(tr))
	for i := 0; i < len(tr); i++ {
		if n := tr.spike(i); n > 0 {
			i += n - 1
		} else {
			tame = append(tame, tr[i])
		}
	}
	return tame
}

// spike returns the length in samples of the spike that begins at i, or zero. A spike
// is a leap down and a leap back up. At either end of the trace one leap is enough,
// until more samples come, so that no event is opened only to be withdrawn.
func (tr Trace) spike(i int) int {
	fell := tr.leap(i) < 0
	if !fell && i > 0 {
		return 0
	}
	for end := i + 1; end <= len(tr) && tr[end-1].At.Sub(tr[i].At) <= longestSpike; end++ {
		if tr.leap(end) > 0 || fell && end == len(tr) {
			return end - i
		}
	}
	return 0
}

// leap returns -1 if frequency leaps down to sample i, +1 if up, and else 0.
func (tr Trace) leap(i int) int {
	switch {
	case i == 0 || i == len(tr) || tr[i].At.Sub(tr[i-1].At) > maxLeapTime:
	case tr[i-1].Frequency-tr[i].Frequency >= leastLeap:
		return -1
	case tr[i].Frequency-tr[i-1].Frequency >= leastLeap:
		return +1
	}
	return 0
}
