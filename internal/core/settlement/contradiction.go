package settlement

import "prearm/protocol/unit"

// What was measured first stands, until the authority replaces it. A recording adds only what the trace lacks. Two that
// were mixed would make false events, or one's dip would be taken for spikes among the other's calm.

const (
	// maxDisagreement is more than two working meters differ by, even while frequency is falling.
	maxDisagreement unit.Millihertz = 100
	// Two meters disagree on whether there was a dip only if one is over maxError from the trigger.
	maxError unit.Millihertz = 10
	// maxSkew is how far apart two working meters may date the same crossing.
	maxSkew = maxStep / 2
)

// outvotes reports whether a sample is of a time that was measured, and could change what that showed.
func (m *Meter) outvotes(s Sample) bool {
	around := m.Trace.Around(s.span())
	if len(around) > 0 && around.span().To.Sub(around[0].At) <= maxStep {
		return true
	}
	return m.wasCalm(s.At) && s.Frequency <= m.Watches.trigger(s)
}

// wasCalm is for a time with no samples kept. If any were posted, frequency was above the trigger.
func (m *Meter) wasCalm(t unit.UTC) bool { return anyHolds(m.Known, t) && !anyHolds(m.Silences, t) }

// Contradiction returns a sample that no working meter could have read, given what is known of its time.
func (m *Meter) Contradiction(samples Trace) (Sample, bool) {
	samples = samples.tamed()
	for i, s := range samples {
		// A finer recording may show what a silence hid.
		finer := i > 0 && !samples.silent(i) || i+1 < len(samples) && !samples.silent(i+1)
		if finer && anyHolds(m.Silences, s.At) {
			continue
		}
		kept := len(m.Trace.Around(s.span())) > 0
		if m.disagrees(s, m.Trace) || !kept && m.wasCalm(s.At) && m.surelyDips(s) {
			return s, true
		}
	}
	// What is kept must agree with the recording too, or calm would pass between the samples of a short dip.
	for _, run := range samples.steadyRuns() {
		for _, old := range m.Trace.Around(run.span().widened(maxStep)).tamed() {
			if m.disagrees(old, run) {
				return run.Around(old.span())[0], true
			}
		}
	}
	return Sample{}, false
}

func (m *Meter) surelyDips(s Sample) bool { return s.Frequency < m.Watches.trigger(s)-maxError }

// disagrees reports whether another recording is over maxDisagreement from a sample, or has no dip where that surely has one.
func (m *Meter) disagrees(s Sample, other Trace) bool {
	around := other.Around(s.span())
	if len(around) == 0 {
		return false
	}
	first, last := around[0].Frequency, around[len(around)-1].Frequency
	if s.Frequency < min(first, last)-maxDisagreement || s.Frequency > max(first, last)+maxDisagreement {
		return true
	}
	window := s.span().widened(maxSkew)
	near := other.Around(window)
	for _, o := range near {
		if o.Frequency <= m.Watches.trigger(s)+maxError {
			return false
		}
	}
	return m.surelyDips(s) && near[0].At <= window.From && window.To <= near[len(near)-1].At
}
