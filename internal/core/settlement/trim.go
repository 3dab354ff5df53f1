package settlement

import "slices"

// Trim forgets the samples of a span that were kept only in case its closed events should change.
// The caller must see that those are never reopened. All that they show stays.
func (m *Meter) Trim(s Span) {
	m.Grazes = outside(m.Grazes, []Span{{0, s.To}})
	wanted := m.open()
	for _, e := range meeting(m.Events, s.widened(margin)) {
		if shown := m.Trace.Around(e.Shown()); e.Closed && len(shown) > 0 {
			wanted = append(wanted, shown.span())
		} else {
			wanted = append(wanted, e.stay().widened(margin))
		}
	}
	wanted = union(wanted, 0)
	from, to := m.Trace.within(s)
	kept := slices.DeleteFunc(m.Trace[from:to], func(sample Sample) bool { return !anyHolds(wanted, sample.At) })
	m.Trace = slices.Delete(m.Trace, from+len(kept), to)
}
