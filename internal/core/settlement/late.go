package settlement

import (
	"slices"
	"time"

	"prearm/internal/core/timeline"
)

// An event keeps the time that the trace gave it, unless a [setBack] moves it. So it says how wrong a later clock makes that (promise 10).

// Late returns by how much an event's times may be late, or zero. Either the trace still kept to an earlier clock than its
// meter's, or the clock that dated it has since been set back. Nothing says which of the two clocks was wrong, or since when.
func (m *Meter) Late(e Event) (late time.Duration) {
	start := Span{e.Start, e.Crossing}
	if len(outside([]Span{start}, m.Replaced)) == 0 {
		return 0
	}
	from, to := bounds(m.Runs, start, Run.span)
	for i := from; i < to; i++ {
		if r := m.Runs[i]; r.meets(start) && millis(r.Moved) > alike {
			late = max(late, millis(r.Moved))
		} else if r.meets(start) {
			late = max(late, setBackAfter(r, m.Runs[i+1:]))
		}
	}
	return late
}

// setBackAfter returns how far the first clock that is behind a run's is so. A step says nothing if the next one undoes it, or
// if it is longer than any meter can be fast. Later steps are of later errors.
func setBackAfter(r Run, later []Run) (first time.Duration) {
	var trace timeline.Millis // how far the trace's clock is behind by then
	for _, next := range later {
		if next.gone() {
			continue
		}
		if trace += next.Behind; next.ID.Boot == r.ID.Boot {
			trace += r.ID.Stepped - next.ID.Stepped
		}
		r = next
		switch behind := millis(trace + max(next.Moved, 0)); {
		case first == 0 && behind > alike && behind <= MaxAhead+maxStep:
			first = behind
		case behind.Abs() <= alike:
			first = 0
		case first != 0 && (behind-first).Abs() > alike:
			return first
		}
	}
	return first
}

func millis(m timeline.Millis) time.Duration { return time.Duration(m) * time.Millisecond }

// noteStep sets [Run.Behind] while the last run is young, so that the readings which compare the two clocks are of about one time.
func (m *Meter) noteStep() {
	n := len(m.Runs) - 1
	if n < 0 || m.Runs[n].Behind != 0 || m.Runs[n].length() > 2*MaxAhead {
		return
	}
	for _, before := range slices.Backward(m.Runs[:n]) {
		if last := &m.Runs[n]; !before.gone() {
			if ahead, _ := m.ahead(before.ID, last.ID, nil); before.ID.Boot != last.ID.Boot && ahead.Sub(0).Abs() > alike {
				last.Behind = timeline.Millis(ahead)
			}
			return
		}
	}
}
