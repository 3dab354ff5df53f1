package settlement

import (
	"cmp"
	"slices"

	"prearm/protocol/unit"
)

// This file finds the events again wherever the trace has changed, and thins the trace there.

// review merges samples into the trace, finds the stays near the touched spans again,
// and thins the trace there.
func (m *Meter) review(touched []Span, samples Trace) {
	spans := m.wholeStays(touched)
	open := m.open()
	traces := make([]Trace, len(spans))
	var events, nearMisses []Event
	var grazes []Span
	take := func(stay Event, run Trace, reviewed Span) {
		if stay.Crossing == 0 && stay.Over && stay.Nadir <= stay.Band.Trigger()+levelMargin {
			grazes = append(grazes, stay.stay())
		}
		switch {
		case slices.ContainsFunc(meeting(m.Events, stay.stay()), func(e Event) bool { return e.Closed && e.stay() != stay.stay() }):
			// Its samples are kept, and so are the open events in it, until it can become one event.
			nearMisses = append(nearMisses, stay)
			events = append(events, openWithin(stay, run, meeting(m.Events, reviewed))...)
		case m.denies(stay):
			nearMisses = append(nearMisses, stay)
		case stay.Crossing != 0:
			events = append(events, stay)
		case anyMeets(open, stay.stay()), stay.prolongs(m.Events), stay.prolongs(events):
			nearMisses = append(nearMisses, stay)
		}
	}
	for i, s := range spans {
		context := withContext(s)
		traces[i] = m.Trace.during(context).merged(samples.during(context)).withLongStaysEnded(m.Watches, m.frozen)
		for _, run := range traces[i].runs() {
			for _, stay := range meeting(m.Watches.stays(run), s) {
				take(stay, run, s)
			}
		}
	}
	m.replaceEvents(spans, slices.Compact(events))
	m.NearMisses = splice(m.NearMisses, spans, nearMisses, Event.stay)
	if grazes = union(grazes, 0); len(outside(grazes, m.Grazes)) > 0 {
		m.Grazes, _ = newest(union(slices.Concat(m.Grazes, grazes), 0), maxGrazes, nil)
	}

	var kept Trace
	for i, s := range spans {
		wanted := union(slices.Concat(m.spellsIn(traces[i]), m.replacedTails(withContext(s)), open), 0)
		for _, run := range traces[i].runs() {
			kept = m.appendThinned(kept, run, s.widened(margin), wanted)
		}
		spans[i] = withContext(s)
	}
	m.Trace = splice(m.Trace, spans, kept, Sample.span)
}

// openWithin returns those of the old events that are open and meet one of a run's stays, cut to it. New samples may have split an
// event, and its other part then belongs to another stay: no two events overlap (promise 10).
func openWithin(stay Event, run Trace, old []Event) (events []Event) {
	for _, e := range meeting(old, stay.stay()) {
		if !e.Closed && (e.Start < stay.Start || e.End > stay.End) {
			e = e.cutTo(stay, run)
		}
		if !e.Closed && e.Crossing != 0 {
			events = append(events, e)
		}
	}
	return events
}

// withContext returns the span that is read to review s: one margin that may be
// thinned, and another that gives that margin's samples their neighbours.
func withContext(s Span) Span { return s.widened(2 * margin) }

// wholeStays widens the touched spans to take in every stay that they can
// affect. It joins those whose contexts would overlap.
func (m *Meter) wholeStays(touched []Span) []Span {
	spans := make([]Span, len(touched))
	for i, s := range touched {
		s = s.widened(margin)
		spans[i] = s
		for _, near := range [][]Event{meeting(m.Events, s), meeting(m.NearMisses, s)} {
			if len(near) > 0 {
				spans[i].From = min(spans[i].From, near[0].Start)
				spans[i].To = max(spans[i].To, near[len(near)-1].End)
			}
		}
	}
	return union(spans, 4*margin)
}

// replaceEvents puts found in place of the open events that meet the spans. An
// event keeps its id as it grows. Two events that merge keep the lower id.
func (m *Meter) replaceEvents(spans []Span, found []Event) {
	var events []Event
	taken := make(map[EventID]bool)
	for _, e := range found {
		e.ID = 0
		old := meeting(m.Events, e.stay())
		if slices.ContainsFunc(old, func(o Event) bool { return o.Closed }) {
			continue
		}
		for _, o := range old {
			if !taken[o.ID] && (e.ID == 0 || o.ID < e.ID) {
				e.ID = o.ID
			}
		}
		if e.ID == 0 {
			m.LastID++
			e.ID = m.LastID
		}
		taken[e.ID] = true
		events = append(events, e)
	}
	for _, s := range spans {
		for _, o := range meeting(m.Events, s) {
			if o.Closed && !taken[o.ID] {
				taken[o.ID] = true
				events = append(events, o)
			}
		}
	}
	slices.SortFunc(events, func(a, b Event) int { return cmp.Compare(a.Start, b.Start) })
	m.willChange(spans[0])
	m.Events = splice(m.Events, spans, events, Event.stay)
}

// appendThinned appends those of a run's samples that are worth keeping, and
// all that lie outside the given span.
func (m *Meter) appendThinned(kept, run Trace, s Span, open []Span) Trace {
	near := run.span().widened(margin)
	stays := slices.Concat(meeting(m.Events, near), meeting(m.NearMisses, near))
	slices.SortFunc(stays, func(a, b Event) int { return cmp.Compare(a.Start, b.Start) })
	// A stay that has outgrown a closed event stands for the events in it.
	stays = slices.DeleteFunc(stays, func(e Event) bool {
		return e.ID != 0 && slices.ContainsFunc(meeting(m.NearMisses, e.stay()), func(n Event) bool { return n.Start <= e.Start && e.End <= n.End })
	})
	lastIsSpare := false // the last sample that was kept may go, if it lies on a level line
	for i, sample := range run {
		for len(stays) > 1 && stays[1].Start.Sub(sample.At) <= sample.At.Sub(stays[0].End) {
			stays = stays[1:] // the next one is nearer
		}
		wanted := anyHolds(open, sample.At)
		nadir, late := false, false
		if len(stays) > 0 {
			stay := &stays[0]
			wanted = wanted || stay.stay().widened(margin).Holds(sample.At)
			if stay.stay().Holds(sample.At) {
				nadir = sample.Frequency == stay.Nadir && (i == 0 || run[i-1].Frequency > sample.Frequency)
				late = sample.At.Sub(stay.Start) > levelAfter
			}
		}
		if !s.Holds(sample.At) || wanted && (nadir || run.needed(i, m.Watches)) || m.frozen(sample.At) {
			if lastIsSpare && kept.levelUpTo(sample) {
				kept = kept[:len(kept)-1]
			}
			kept, lastIsSpare = append(kept, sample), late && s.Holds(sample.At) && !m.frozen(sample.At)
		}
	}
	return kept
}

// levelUpTo reports whether the last two samples equal the next, and no silence would come of dropping the last.
func (tr Trace) levelUpTo(next Sample) bool {
	n := len(tr)
	return n >= 2 && tr[n-2].Frequency == next.Frequency && tr[n-1].Frequency == next.Frequency && next.At.Sub(tr[n-2].At) <= maxStep
}

// withLongStaysEnded drops samples to leave a hole wherever a stay has gone on
// for longestStay or maxStaySamples. What follows the hole is a new stay. It drops none that is frozen.
func (tr Trace) withLongStaysEnded(watches Watches, frozen func(unit.UTC) bool) Trace {
	if len(tr) == 0 || len(tr) <= maxStaySamples && tr.span().length() <= longestStay {
		return tr
	}
	var holes []Span
	for _, run := range tr.runs() {
		for _, stay := range watches.stays(run) {
			for rest := stay.stay(); rest.From <= rest.To; {
				allowed := run.during(Span{rest.From, min(rest.To, rest.From.Add(longestStay))})
				if len(allowed) == 0 || len(allowed) <= maxStaySamples && rest.length() <= longestStay {
					break
				}
				last := allowed[min(len(allowed), maxStaySamples)-1].At
				holes = append(holes, Span{last + 1, last.Add(MaxGap)})
				rest.From = last.Add(MaxGap) + 1
			}
		}
	}
	holes = union(holes, 0)
	return slices.DeleteFunc(tr, func(s Sample) bool { return anyHolds(holes, s.At) && !frozen(s.At) })
}

// needed reports whether thinning must keep sample i: it is the first of its grain, or
// lies beside a leap, a gap, or a crossing of a level that bounds events.
func (tr Trace) needed(i int, ws Watches) bool {
	if i == 0 || i == len(tr)-1 || tr.leap(i) != 0 || tr.leap(i+1) != 0 {
		return true
	}
	before, s, after := tr[i-1], tr[i], tr[i+1]
	ms := unit.UTC(grain.Milliseconds())
	return before.At/ms != s.At/ms || after.At-s.At > 2*ms || ws.zone(before) != ws.zone(s) || ws.zone(s) != ws.zone(after)
}
