package settlement

import (
	"time"

	"prearm/protocol/plan"
)

// Devices take a median, so a spike of two samples at 20 Hz trips none, and it
// makes no event either. These limits go by time and not by counting samples,
// so that a trace gives the same answer once it is thinned.
const (
	// leastLeap is more than a grid falls and recovers by between two samples
	// that are at most near apart. Of a slower trace every sample is believed.
	leastLeap = plan.Release - plan.Trigger
	near      = 125 * time.Millisecond
	// longestSpike is from a spike's first sample to its last.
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

// spike returns how many samples from i on are wild: frequency leaps down to
// them, and at once back up. At either end of the trace one leap is enough to
// doubt them until more comes, so no event is opened only to be withdrawn.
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
	case i == 0 || i == len(tr) || tr[i].At.Sub(tr[i-1].At) > near:
	case tr[i-1].Frequency-tr[i].Frequency >= leastLeap:
		return -1
	case tr[i].Frequency-tr[i-1].Frequency >= leastLeap:
		return +1
	}
	return 0
}
