package settlement

import (
	"slices"

	"prearm/internal/core/timeline"
	"prearm/protocol/unit"
)

// This file joins a kept dip that was too long for one post. Only a whole dip can be set against what another meter posted of it (promise 10).

const (
	// fullPost is how many samples a meter posts at once on a slow line.
	fullPost = 5000
	// maxParts bounds the samples of an Unfinished dip. A meter keeps no more.
	maxParts = 200_000
)

// An Unfinished is the last long post that ended in a dip, from that dip's start on, with the posts that have gone on from it.
// They were taken as they came, so the trace may have them thinned, by another clock, or not at all.
type Unfinished struct {
	Run     timeline.RunID
	Samples Trace
}

// before returns the parts that a run's samples go on from, if any.
func (u Unfinished) before(run timeline.RunID, samples Trace) Trace {
	if u.Run != run || len(samples) == 0 {
		return nil
	}
	parts := u.Samples.during(Span{0, samples[0].At - 1})
	if len(parts) == 0 || samples[0].At.Sub(parts.span().To) > MaxGap {
		return nil
	}
	return parts
}

// noteUnfinished keeps the dip in which a run's samples end, if they do.
func (m *Meter) noteUnfinished(run timeline.RunID, samples Trace) {
	if m.Unfinished.Run == run {
		m.Unfinished = Unfinished{}
	}
	runs := samples.runs()
	found := stays(runs[len(runs)-1])
	if len(found) == 0 || found[len(found)-1].Over {
		return
	}
	if dip := samples.during(Span{found[len(found)-1].Start.Add(-dipMargin), LastTime}); len(dip) <= maxParts {
		m.Unfinished = Unfinished{run, slices.Clone(dip)}
	}
}

// restate takes in a dip as a whole, if it is over and its parts have left it misstated. It reports whether it did.
func (m *Meter) restate(run timeline.RunID, whole Trace, trips []timeline.Tie, now unit.UTC) bool {
	b, kept := m.backlogOf(run, whole, trips, now)
	if !kept || !b.dips[0].Over || b.isStatedIn(m, b.dips[0]) {
		return false
	}
	again := m.clone()
	if again.addBacklog(b) != nil {
		if !again.takeBack(run, b.dips[0].stay()) || again.addBacklog(b) != nil {
			return false
		}
	}
	*m = again
	return true
}

func (b backlog) isStatedIn(m *Meter, dip Event) bool {
	seen, live := m.trueEvents(b)
	return live && b.isStated(dip, seen, alike)
}

// takeBack forgets what a run has put on the trace in a stay, so that another clock can date it. A closed statement prevents that.
func (m *Meter) takeBack(run timeline.RunID, stay Span) bool {
	stay = stay.widened(maxStep)
	if slices.ContainsFunc(m.Near(stay), func(e Event) bool { return e.Closed }) {
		return false
	}
	var taken []Span
	for _, r := range m.Runs {
		if r.ID == run && r.meets(stay) {
			taken = append(taken, r.overlap(stay))
		}
	}
	for _, s := range taken {
		m.vacate(s)
		m.dropSpareRun()
		m.Known = without(m.Known, s)
	}
	m.review(append(m.know(nil), taken...), nil)
	return len(taken) > 0
}
