package settlement

import (
	"sort"
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// mergeGap is the least time between two stays. Closer ones are merged.
const mergeGap = 5 * time.Second

// An EventID numbers events, from 1, in the order that they became known. Many are skipped after a restore.
type EventID uint64

// An Event is a stay that reaches its band's trigger, usually 49.8 Hz. A stay is a time for which frequency is below the
// band's release, usually 49.85 Hz, once spikes are filtered out, and for which timed responses then run on.
type Event struct {
	ID                   EventID
	Start, Crossing, End unit.UTC
	Nadir                unit.Millihertz
	Band                 plan.Band `json:",omitempty"`
	// Timed says that it began timed responses.
	Timed bool `json:",omitempty"`
	// Over says that the trace runs on for long enough to rule out a merge.
	Over bool
	// Closed says that the statement is final, and nothing here changes again.
	Closed bool
}

func (e Event) stay() Span { return Span{e.Start, e.End} }

// Reports returns the times for which to ask a shard for the event's reports.
func (e Event) Reports() Span { return ReportsFor(e.stay()) }

// Shown returns the time that the event's series covers.
func (e Event) Shown() Span { return e.stay().widened(mergeGap) }

// stays finds the stays in a trace without holes. Those that never touch the trigger have no Crossing.
func (ws Watches) stays(run Trace) []Event {
	run = run.tamed()
	var found []Event
	var timedUntil unit.UTC
	for i, s := range run {
		if !ws.low(s) {
			continue
		}
		w := ws.inForce(s.At)
		if i == 0 || !ws.low(run[i-1]) {
			start := run.passing(i, w.Band.Release())
			if len(found) == 0 || start.Sub(found[len(found)-1].End) >= mergeGap {
				found = append(found, Event{Start: start, Nadir: s.Frequency})
			}
		}
		stay := &found[len(found)-1]
		stay.Nadir, stay.End = min(stay.Nadir, s.Frequency), s.At
		if stay.Crossing == 0 {
			if stay.Band = w.Band; s.Frequency <= w.Band.Trigger() {
				stay.Crossing = run.passing(i, w.Band.Trigger())
			}
		}
		if w.Timed > 0 && s.Frequency <= w.TimedAt {
			lastStart := s.At
			if i+1 < len(run) && run[i+1].Frequency > w.TimedAt {
				lastStart = run.passing(i+1, w.TimedAt)
			} else if ended := func(ms int) bool { return ws.inForce(s.At+unit.UTC(ms)).Timed < w.Timed }; i+1 < len(run) && ended(int(run[i+1].At-s.At)) {
				lastStart += unit.UTC(sort.Search(int(run[i+1].At-s.At), ended)) // the last such plan ended between the samples
			}
			stay.Timed, timedUntil = true, max(timedUntil, lastStart.Add(w.Timed))
		}
		if i+1 < len(run) && !ws.low(run[i+1]) {
			stay.End = run.passing(i+1, w.Band.Release())
		}
		stay.End = max(stay.End, min(timedUntil, run.span().To))
	}
	for i := range found {
		found[i].Over = run[len(run)-1].At.Sub(found[i].End) >= mergeGap
	}
	return found
}

// cutTo returns the part of an event that lies in one of a run's stays. It has no Crossing if it never touches plan.Trigger.
func (e Event) cutTo(stay Event, run Trace) Event {
	part := Event{ID: e.ID, Start: max(e.Start, stay.Start), End: min(e.End, stay.End), Nadir: e.Band.Release(), Band: e.Band, Timed: e.Timed, Over: e.Over}
	if part.End == stay.End {
		part.Over = stay.Over
	}
	run = run.tamed()
	from, to := run.within(part.stay())
	for i := from; i < to; i++ {
		part.Nadir = min(part.Nadir, run[i].Frequency)
		if part.Crossing == 0 && run[i].Frequency <= e.Band.Trigger() {
			part.Crossing = part.Start
			if i > 0 && run[i-1].Frequency > e.Band.Trigger() {
				part.Crossing = max(part.Start, run.passing(i, e.Band.Trigger()))
			}
		}
	}
	return part
}

// passing returns when the line that ends at sample i passes a level.
func (tr Trace) passing(i int, level unit.Millihertz) unit.UTC {
	if i == 0 {
		return tr[0].At
	}
	a, b := tr[i-1], tr[i]
	if max(a.Frequency, b.Frequency) < level {
		return b.At // it is the band that has moved
	}
	return a.At + (b.At-a.At)*unit.UTC(level-a.Frequency)/unit.UTC(b.Frequency-a.Frequency)
}
