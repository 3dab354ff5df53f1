package settlement

import (
	"slices"

	"prearm/protocol/unit"
)

// A sale is dated by the meter's clock. So replacing a wrong meter's samples can move a timed product over events far from them (promise 10).

// Rewatch changes the watches. It finds again the events that they bear on, and those in a span, which may just have been given some samples.
func (m *Meter) Rewatch(watches Watches, s Span, samples Trace) {
	if slices.Equal(watches, m.Watches) {
		return
	}
	spans := []Span{s}
	for _, e := range m.Rewatched(watches) {
		spans = append(spans, e.stay().Hull(watches.timedTail(e)))
	}
	m.Watches = watches
	m.review(spans, samples)
}

// Rewatched returns the events in which other watches differ from the meter's.
func (m *Meter) Rewatched(watches Watches) (events []Event) {
	edges := []unit.UTC{endOfTime}
	for _, ws := range []Watches{m.Watches, watches} {
		for i, w := range ws {
			edges = append(edges, w.From, w.From.Add(ws[max(i-1, 0)].Lease))
		}
	}
	slices.Sort(edges)
	for i, from := range edges[:len(edges)-1] {
		was, is := m.Watches.inForce(from), watches.inForce(from)
		if is.From, is.Lease = was.From, was.Lease; is != was {
			events = append(events, meeting(m.Events, Span{from, edges[i+1]})...)
		}
	}
	return slices.Compact(events)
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
