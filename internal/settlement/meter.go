package settlement

import (
	"cmp"
	"slices"
	"time"

	"prearm/internal/plan"
	"prearm/internal/unit"
)

// What a Meter keeps. All else is calm, and is forgotten.
const (
	// Recent is how much of the newest trace is kept, for live display.
	Recent = 10 * time.Minute
	// margin is kept round each event, and beside each hole in case an event
	// turns up in it.
	margin = MaxGap + 2*mergeGap
	// maxKnown bounds the holes whose margins are kept; the oldest go first.
	maxKnown = 256

	// One sample is kept per grain, and any that moves an event's bounds.
	grain = 200 * time.Millisecond
	// A stuck meter makes an event without end, so a long one's tail is coarse.
	coarseAfter = 30 * time.Minute
	coarseGrain = 10 * time.Second
)

// A Meter is what is known of the reference meter's trace. Samples may come in
// any order, and more than once.
type Meter struct {
	Trace Trace
	// Known lists the stretches that have been posted, kept or not.
	Known  []Span
	Events []Event // in order of time
	LastID EventID
}

// Add takes in samples, and brings the events up to date.
func (m *Meter) Add(samples Trace) {
	frozen := m.frozen()
	samples = slices.DeleteFunc(slices.Clone(samples), func(s Sample) bool { return anyHolds(frozen, s.At) })
	if len(samples) == 0 {
		return
	}
	for _, run := range samples.runs() {
		m.know(run.span())
	}
	touched := samples.span()
	if len(m.Trace) > 0 {
		// What was recent may no longer be.
		if newest := m.Trace.span().To; newest < touched.To {
			touched.From = min(touched.From, newest.Add(-Recent))
		}
	}
	m.review(touched, samples, frozen)
	for len(m.Known) > maxKnown {
		oldest := m.Known[0]
		m.Known = m.Known[1:]
		m.review(oldest, nil, frozen)
	}
	frame(m.Events)
}

// Event returns the event with the given id, or nil.
func (m *Meter) Event(id EventID) *Event {
	if i := slices.IndexFunc(m.Events, func(e Event) bool { return e.ID == id }); i >= 0 {
		return &m.Events[i]
	}
	return nil
}

// Latest returns the recent samples that are later than t.
func (m *Meter) Latest(t unit.UTC) Trace {
	if len(m.Trace) == 0 {
		return nil
	}
	return m.Trace[m.Trace.search(max(t+1, m.Trace.span().To.Add(-Recent))):]
}

// frozen returns the stretches of trace that closed statements rest on.
func (m *Meter) frozen() []Span {
	var spans []Span
	for _, e := range m.Events {
		if e.Closed {
			shown, kept := e.Shown(), m.Trace.Around(e.Shown()).span()
			spans = append(spans, Span{min(shown.From, kept.From), max(shown.To, kept.To)})
		}
	}
	return union(spans, 0)
}

func (m *Meter) know(s Span) { m.Known = union(append(m.Known, s), MaxGap) }

// review works out afresh the events, and what to keep, in every run that
// comes near s.
func (m *Meter) review(s Span, samples Trace, frozen []Span) {
	s = s.widened(margin)
	from, to := m.Trace.search(s.From), m.Trace.search(s.To+1)
	for m.Trace.joined(from) {
		from--
	}
	for m.Trace.joined(to) {
		to++
	}
	all := m.Trace[from:to].merged(samples)
	if len(all) == 0 {
		return
	}
	var kept Trace
	var events []Event
	for _, run := range all.runs() {
		found := stays(run)
		kept = append(kept, m.thinned(run, found, frozen)...)
		events = append(events, slices.DeleteFunc(found, func(e Event) bool { return e.Crossing == 0 })...)
	}
	m.Trace = slices.Replace(m.Trace, from, to, kept...)
	m.replaceEvents(all.span(), events)
}

// replaceEvents puts found in place of the events in s. An event keeps its id
// as it grows, and of two that turn out to be one, the lower id lives on.
func (m *Meter) replaceEvents(s Span, found []Event) {
	var old []Event
	m.Events = slices.DeleteFunc(m.Events, func(e Event) bool {
		if e.stay().meets(s) {
			old = append(old, e)
		}
		return e.stay().meets(s) && !e.Closed
	})
	slices.SortFunc(old, func(a, b Event) int { return cmp.Compare(a.ID, b.ID) })
	for _, e := range found {
		same := func(o Event) bool { return o.stay().meets(e.stay()) }
		if slices.ContainsFunc(old, func(o Event) bool { return o.Closed && same(o) }) {
			continue
		}
		if i := slices.IndexFunc(old, same); i >= 0 {
			e.ID = old[i].ID
			old = slices.Delete(old, i, i+1)
		} else {
			m.LastID++
			e.ID = m.LastID
		}
		at, _ := slices.BinarySearchFunc(m.Events, e.Start, func(o Event, t unit.UTC) int { return cmp.Compare(o.Start, t) })
		m.Events = slices.Insert(m.Events, at, e)
	}
}

// thinned returns the samples of a run that are worth keeping.
func (m *Meter) thinned(run Trace, stays []Event, frozen []Span) Trace {
	wanted, recent := m.wanted(stays), m.recent()
	var kept Trace
	for i, s := range run {
		for len(stays) > 0 && stays[0].End < s.At {
			stays = stays[1:]
		}
		step, nadir := grain, false
		if len(stays) > 0 && stays[0].Start <= s.At {
			nadir = s.Frequency == stays[0].Nadir && (i == 0 || run[i-1].Frequency > s.Frequency)
			if s.At.Sub(stays[0].Start) > coarseAfter && !recent.Holds(s.At) {
				step = coarseGrain
			}
		}
		if anyHolds(frozen, s.At) || anyHolds(wanted, s.At) && (nadir || run.telling(i, step)) {
			kept = append(kept, s)
		}
	}
	return kept
}

func (m *Meter) recent() Span {
	newest := m.Known[len(m.Known)-1].To
	return Span{newest.Add(-Recent), newest}
}

// wanted returns the times to keep. A stay that is no event is kept only while
// a sample that has not yet come could make it one.
func (m *Meter) wanted(stays []Event) []Span {
	open := []Span{m.recent()}
	for _, known := range m.Known {
		open = append(open, Span{known.From, known.From.Add(margin)}, Span{known.To.Add(-margin), known.To})
	}
	wanted := slices.Clone(open)
	for _, stay := range stays {
		if stay.Crossing != 0 || slices.ContainsFunc(open, stay.stay().meets) {
			wanted = append(wanted, stay.stay().widened(margin))
		}
	}
	return union(wanted, 0)
}

// telling reports whether sample i says something that its neighbours do not.
func (tr Trace) telling(i int, grain time.Duration) bool {
	if i == 0 || i == len(tr)-1 || tr.leap(i) != 0 || tr.leap(i+1) != 0 {
		return true
	}
	before, s, after := tr[i-1], tr[i], tr[i+1]
	ms := unit.UTC(grain.Milliseconds())
	return before.At/ms != s.At/ms || after.At-s.At > 2*ms || before.band() != s.band() || s.band() != after.band()
}

// band counts the levels that a sample has passed.
func (s Sample) band() int {
	switch {
	case s.Frequency <= plan.Trigger:
		return 2
	case s.Frequency < plan.Release:
		return 1
	}
	return 0
}

// union sorts spans, and joins those that are at most gap apart.
func union(spans []Span, gap time.Duration) []Span {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	joined := spans[:0]
	for _, s := range spans {
		if last := len(joined) - 1; last >= 0 && s.From.Sub(joined[last].To) <= gap {
			joined[last].To = max(joined[last].To, s.To)
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}

// anyHolds reports whether t lies in one of the spans of a union.
func anyHolds(spans []Span, t unit.UTC) bool {
	i, _ := slices.BinarySearchFunc(spans, t, func(s Span, t unit.UTC) int { return cmp.Compare(s.To, t) })
	return i < len(spans) && spans[i].Holds(t)
}
