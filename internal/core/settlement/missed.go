package settlement

import (
	"slices"

	"prearm/internal/core/timeline"
	"prearm/protocol/unit"
)

// This file takes what a meter kept while it could not post, although another has posted since (promise 10).

// missed divides a run's samples into those that fill the trace between other runs, and the rest.
func (m *Meter) missed(run timeline.RunID, samples Trace, trips []timeline.Tie) (missed, rest Trace) {
	wanted := func(s Sample) bool {
		// The answer to a post may be lost, and its dip must not then be refused and dated again.
		again := s.low() && m.runHolds(run, s)
		return again || !anyHolds(m.Known, s.At) || anyHolds(m.Silences, s.At)
	}
	var rooms []Span
	var before Run
	last := m.runBefore(run)
	for _, after := range m.Runs {
		if after.ID == run || after.From > last.Left.To {
			continue
		}
		room := Span{max(before.To+1, m.Runs[0].From), after.From - 1}
		if room.From <= room.To && slices.ContainsFunc(samples.during(room), wanted) {
			if room = m.trulyBetween(room, before, after, run, trips); room.From <= room.To {
				rooms = append(rooms, room)
			}
		}
		before = after
	}
	for _, s := range samples {
		if anyHolds(rooms, s.At) && wanted(s) {
			missed = append(missed, s)
		} else {
			rest = append(rest, s)
		}
	}
	return missed, rest
}

func (m *Meter) runHolds(run timeline.RunID, s Sample) bool {
	from, to := bounds(m.Runs, s.span(), func(r Run) Span { return r.Span })
	return from < to && m.Runs[from].ID == run
}

// trulyBetween narrows the room between two runs to the times of a third that the nodes' clocks do not put outside it.
// So a clock that has gone back puts no dip into an old hole. The last run is the likeliest to share a node's clock with a live one.
// A clock that nothing connects to the trace is believed only as it would have been in its turn, which was in the latest outage.
func (m *Meter) trulyBetween(room Span, before, after Run, run timeline.RunID, trips []timeline.Tie) Span {
	connected := slices.ContainsFunc(m.Runs, func(r Run) bool { return r.ID == run })
	if ahead, known := m.ahead(run, before.ID, trips); known {
		room.From, connected = max(room.From, before.To+ahead+1), true
	}
	for _, later := range []Run{after, m.runBefore(run)} {
		if ahead, known := m.ahead(run, later.ID, trips); known {
			room.To, connected = min(room.To, after.From+ahead-1), true
		}
	}
	if !connected && m.holeAfter(after.From) {
		room.To = room.From - 1
	}
	return room
}

func (m *Meter) holeAfter(t unit.UTC) bool {
	return len(m.Known) > 0 && m.Known[len(m.Known)-1].From > t
}

// fill takes in the samples that were [Meter.missed].
func (m *Meter) fill(run timeline.RunID, samples Trace) {
	for rest := samples; len(rest) > 0; {
		_, next := bounds(m.Runs, rest[0].span(), func(r Run) Span { return r.Span })
		n := 1
		for rest.joined(n) && (next == len(m.Runs) || rest[n].At < m.Runs[next].From) {
			n++
		}
		m.putRun(next, run, rest[:n].span())
		rest = rest[n:]
	}
	m.Add(samples)
}

// leadIn takes out of a run's samples those of a dip at which another meter began, and dates them by that meter's clock.
// By their own, they would change the event's length, or be at times that are used.
func (m *Meter) leadIn(run timeline.RunID, samples Trace, trips []timeline.Tie) (into timeline.RunID, lead, rest Trace) {
	if !slices.ContainsFunc(samples, Sample.low) {
		return into, nil, samples
	}
	measured := func(s Sample) bool { return s.low() && anyHolds(m.Known, s.At) && !anyHolds(m.Silences, s.At) }
	for i := len(m.Runs) - 1; i > 0; i-- {
		before, after := m.Runs[i-1], m.Runs[i]
		if after.ID.Boot == run.Boot || after.From.Sub(before.To) <= maxStep || !samples.span().widened(maxAhead).Holds(after.From) {
			continue
		}
		ahead, known := m.ahead(run, after.ID, trips)
		if !known || max(ahead, -ahead).Add(-alike) <= 0 {
			continue
		}
		// Moving samples back takes room from the calm before them, and so moves any other dip that is there.
		began, back := after.From+ahead, max(ahead, 0)
		from, found := began.Add(mergeGap), false
		for _, s := range slices.Backward(samples.during(Span{0, began - 1})) {
			if s.low() && (from-back).Sub(s.At) < 2*mergeGap {
				from, found = s.At, true
			}
		}
		// A dip that goes on from the earlier run, or has no room to move back, stays where it is.
		if !found || (from-back).Sub(before.To) <= maxStep && (back > 0 || samples[0].low() || from <= before.To) {
			continue
		}
		from = from.Add(-mergeGap)
		lead = samples.during(Span{from, began - 1}).shifted(-ahead).during(Span{before.To + 1, after.From - 1})
		if lead = m.notReplaced(lead); !slices.ContainsFunc(lead, measured) {
			return after.ID, lead, slices.Concat(samples.during(Span{0, from - back - 1}), samples.during(Span{began, LastTime}))
		}
	}
	return into, nil, samples
}
