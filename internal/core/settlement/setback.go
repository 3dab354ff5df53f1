package settlement

import (
	"cmp"
	"slices"

	"prearm/internal/core/timeline"
	"prearm/protocol/unit"
)

// A meter can be up to MaxAhead fast before its posts are refused. When its clock is set, the step says how fast it was. So the
// end of the trace is moved back by that much, and the dips that follow have their true times at once (promise 10).

// A setBack moves a span at the end of a run, which may be empty, onto the calm or the hole before it.
type setBack struct {
	run  Run
	span Span
	by   unit.UTC
}

// setBackFor returns how a post would move the trace, if its clock is behind the trace's and cluster time does not side with that.
func (m *Meter) setBackFor(p post) (s setBack, found bool) {
	runs := m.runsFor(p)
	if len(runs) == 0 || len(p.samples) == 0 {
		return s, false
	}
	last := m.viewOf(runs[len(runs)-1], p)
	s = setBack{last.Run, Span{max(last.Left.From, last.Left.To.Add(-Recent/2)), last.Left.To}, -last.ahead}
	by := s.by.Sub(0)
	if !last.known || last.gone() || by <= alike || by > MaxAhead+maxStep || p.samples[0].At+s.by <= s.span.To {
		return s, false
	}
	posted, now := p.samples.span().To+s.by, p.latest.Add(-MaxAhead)
	shownFast := posted > now.Add(unit.MeterTolerance)
	if !shownFast && (posted >= now.Add(-MaxAhead) || !last.sameSensor) {
		return s, false
	}
	// Most nodes' clocks can be as wrong as the step, so samples move only if it also undoes a leap. Otherwise the new ones only take the place of calm.
	if before := m.viewOf(runs[max(len(runs)-2, 0)], p); !shownFast || !before.known || before.ahead.Sub(0).Abs() > alike {
		s.span.From = s.span.To + 1
	}
	room := by + calmToStep
	near := Span{s.span.From.Add(-room), s.span.To}
	stays := slices.Concat(meeting(m.Events, near), meeting(m.NearMisses, near))
	slices.SortFunc(stays, func(a, b Event) int { return cmp.Compare(a.Start, b.Start) })
	for _, stay := range stays {
		if stay.Start < s.span.From || stay.Closed {
			s.span.From = max(s.span.From, stay.End.Add(room)+1)
		}
	}
	return s, s.span.From <= s.span.To+1 && !anyMeets(m.Replaced, near)
}

// Moved returns the events that [Meter.AddLive] would move.
func (m *Meter) Moved(run timeline.RunID, samples Trace, trips []timeline.Tie, now unit.UTC) []Event {
	if s, found := m.setBackFor(post{run, samples, trips, now.Add(MaxAhead)}); found {
		return meeting(m.Events, s.span)
	}
	return nil
}

// apply moves the samples, and the stays with them so that events keep their ids. The clock is the one that was set.
func (s setBack) apply(m *Meter, clock timeline.RunID) {
	vacated, samples := Span{s.span.From - s.by, s.span.To}, m.Trace.during(s.span).shifted(-s.by)
	m.willChange(vacated)
	for _, stays := range [][]Event{meeting(m.Events, s.span), meeting(m.NearMisses, s.span)} {
		for i := range stays {
			stays[i].Start, stays[i].End = stays[i].Start-s.by, stays[i].End-s.by
		}
	}
	m.forget(vacated)
	run := Run{ID: s.run.ID, Moved: s.run.Moved - timeline.Millis(s.by), DatedBy: clock}
	run.ID.Stepped -= timeline.Millis(s.by)
	for _, posted := range samples.spans() {
		m.noteRun(run, posted)
	}
	m.tell(samples)
	m.review(append(m.know(samples), vacated), samples)
}
