package settlement

import (
	"iter"
	"slices"

	"prearm/protocol/unit"
)

// A sale is dated by the meter's clock. So replacing a wrong meter's samples can move a timed product over events far from them (promise 10).
// A declaration changes the watches of a past time too.

// Rewatch changes the watches. It finds again the events that they bear on, and those in a span, which may just have been given some samples.
func (m *Meter) Rewatch(watches Watches, s Span, samples Trace) {
	if slices.Equal(watches, m.Watches) {
		return
	}
	spans := []Span{s}
	for _, e := range m.Rewatched(watches) {
		spans = append(spans, e.stay().Hull(watches.timedTail(e)))
	}
	for span := range m.Watches.differences(watches) {
		if watches.at(span.From).Band > m.Watches.at(span.From).Band {
			m.doubtCalm(span)
		}
	}
	m.Watches = watches
	m.review(spans, samples)
}

// doubtCalm is for a span whose band has widened. Its samples that were dropped as calm may have shown events,
// so that time is no longer known, and a recording can fill it.
func (m *Meter) doubtCalm(s Span) {
	kept := m.Trace.during(s.widened(MaxGap))
	var steady []Span
	for _, run := range kept.steadyRuns() {
		steady = append(steady, run.span())
	}
	dropped, holes := outside([]Span{s}, steady), outside([]Span{s}, kept.spans())
	m.Known = slices.DeleteFunc(outside(m.Known, holes), m.betweenSamples)
	m.Silences = outside(m.Known, outside(outside(m.Known, m.Silences), dropped))
}

// Rewatched returns the events in which other watches differ from the meter's.
func (m *Meter) Rewatched(watches Watches) (events []Event) {
	for span := range m.Watches.differences(watches) {
		events = append(events, meeting(m.Events, span)...)
	}
	return slices.Compact(events)
}

// differences yields, in order, the spans in which other watches find events differently.
func (ws Watches) differences(other Watches) iter.Seq[Span] {
	edges := []unit.UTC{endOfTime}
	for _, list := range []Watches{ws, other} {
		for i, w := range list {
			edges = append(edges, w.From, w.From.Add(list[max(i-1, 0)].Lease))
		}
	}
	slices.Sort(edges)
	return func(yield func(Span) bool) {
		for i, from := range edges[:len(edges)-1] {
			was, is := ws.inForce(from), other.inForce(from)
			if is.From, is.Lease = was.From, was.Lease; is != was && !yield(Span{from, edges[i+1]}) {
				return
			}
		}
	}
}

// timedTail returns how far an event could run on, under any of the watches.
func (ws Watches) timedTail(e Event) Span {
	tail := Span{e.End, e.End}
	for _, w := range ws {
		if w.Timed > 0 && e.Nadir <= w.TimedAt+depthMargin {
			tail.To = max(tail.To, e.End.Add(w.Timed+margin))
		}
	}
	return tail
}

// replacedTails returns the tails of the replaced events that can reach a span. No meter can post those samples again,
// so they are kept in case a later replacement moves a timed product there.
func (m *Meter) replacedTails(s Span) (tails []Span) {
	for _, e := range meeting(m.Events, Span{s.From.Add(-maxUnseen), s.To}) {
		if anyMeets(m.Replaced, e.stay()) {
			tails = append(tails, m.Watches.timedTail(e))
		}
	}
	return tails
}
