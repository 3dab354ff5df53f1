package settlement

import (
	"slices"

	"prearm/internal/core/timeline"
	"prearm/protocol/unit"
)

// A Tap is told of every change to the trace, and so of the samples that a Meter does not keep.
type Tap interface {
	// Add takes samples that a line joins.
	Add(run Trace)
	Erase(Span)
}

// SetTap sets the meter's tap, or with nil removes it. It is no part of the meter's state.
func (m *Meter) SetTap(t Tap) { m.tap = t }

// tell gives the tap some new samples, with the kept one on each side if that is near.
func (m *Meter) tell(samples Trace) {
	if m.tap == nil || len(samples) == 0 {
		return
	}
	first, last := samples[0].At, samples[len(samples)-1].At
	before, after := m.Trace.during(Span{first.Add(-maxStep), first - 1}), m.Trace.during(Span{last + 1, last.Add(maxStep)})
	for _, run := range slices.Concat(before[max(len(before)-1, 0):], samples, after[:min(len(after), 1)]).tamed().steadyRuns() {
		m.tap.Add(run)
	}
}

// TiesSince returns the ties that have been posted, or have grown, since a time of the cluster's.
func (m *Meter) TiesSince(since unit.UTC) (ties timeline.Ties) {
	for _, t := range m.Ties {
		if t.LastPosted() >= since {
			ties = append(ties, t)
		}
	}
	return ties
}

// ClocksAround returns the evidence that dates a span, given some ties that the meter may have thinned out since it had them.
func (m *Meter) ClocksAround(s Span, old timeline.Ties) timeline.Evidence {
	with := *m
	with.Ties = m.Ties.Union(old)
	return with.evidenceAround(s, s.widened(tieMargin))
}
