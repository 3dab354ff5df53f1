package settlement

import "slices"

// changes are what [Meter.Changes] needs: the events from an index on, as they were. Those before it are untouched.
type changes struct {
	tracked bool
	from    int
	were    []Event
}

// Track begins to note what becomes of the events. Posting samples keeps a copy of only those that it comes near, and
// later ones, so its work does not grow with the years. For any other change, all must be true.
func (m *Meter) Track(all bool) {
	if m.changes = (changes{tracked: true, from: len(m.Events)}); all {
		m.changes.from, m.changes.were = 0, slices.Clone(m.Events)
	}
}

// willChange comes before each change that samples make to the events in a span.
func (m *Meter) willChange(s Span) {
	if from, _ := bounds(m.Events, s, Event.stay); m.changes.tracked && from < m.changes.from {
		m.changes.from, m.changes.were = from, slices.Concat(m.Events[from:m.changes.from], m.changes.were)
	}
}

// Changes ends what Track began. It returns the events that may have changed, as they were and as they are.
func (m *Meter) Changes() (before, after []Event) {
	if m.changes.tracked {
		before, after = m.changes.were, m.Events[m.changes.from:]
	}
	m.changes = changes{}
	return before, after
}
