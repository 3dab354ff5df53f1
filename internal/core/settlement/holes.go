package settlement

import "time"

// maxUnseen is how long an event is taken to have run, at most, before the meter came back and saw it.
const maxUnseen = time.Hour

// Holes are the spans in which the meter was silent, from its first sample on, in order of time.
type Holes []Span

// Holes returns the holes in the trace. The last has no end.
func (m *Meter) Holes() Holes {
	var holes Holes
	for i, known := range m.Known {
		hole := Span{known.To, endOfTime}
		if i+1 < len(m.Known) {
			hole.To = m.Known[i+1].From - 1
		}
		holes = append(holes, hole)
	}
	return holes
}

// Reports is [Event.Reports], but reaches back into a hole in which the event may have begun.
func (h Holes) Reports(e Event) Span { return ReportsFor(h.widestStay(e)) }

// widestStay returns the event's stay. If frequency was already low when a hole
// ended, the stay includes that hole, or its last maxUnseen.
func (h Holes) widestStay(e Event) Span {
	stay := e.stay()
	justBefore := Span{e.Start - 1, e.Start - 1}
	for _, hole := range spansMeeting(h, justBefore) {
		stay.From = max(hole.From, e.Start.Add(-maxUnseen))
	}
	return stay
}
