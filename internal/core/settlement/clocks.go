package settlement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"prearm/internal/core/timeline"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// This file keeps what puts the nodes' clocks on the trace: the live meter's runs and ties, and the operator's word.

const (
	// maxTies bounds Meter.Ties. A sound meter adds a few for each event, and up to 200 a day for each node.
	maxTies = 16_384
	// maxRuns bounds Meter.Runs. The oldest go first.
	maxRuns = 1024
	// tieMargin is how far round a period all ties are used to date it.
	tieMargin = 10 * time.Minute
)

// A Run is a stretch of the trace that a live meter dated by one clock, which did not jump.
// After a hole the same clock begins another, with the same ID.
type Run struct {
	ID timeline.RunID
	Span
	// Left holds the samples that the operator has not replaced or erased. It is zero if there are none.
	Left Span
}

// A Basis says which clock a statement trusted, to match its reports to the trace.
type Basis uint8

// The first of these that applies is an event's.
const (
	// Linked is the operator's word on how far cluster time was out.
	Linked Basis = iota + 1
	// Wall is the nodes' wall clocks, and the recording's.
	Wall
	// Recording is the clock of an imported recording.
	Recording
	// Measured is none: the live meter read the nodes' monotonic clocks.
	Measured
)

func (b Basis) String() string {
	return [...]string{"", "linked", "wall", "recording", "measured"}[b]
}

// Basis returns which clock an event's statement would trust.
func (m *Meter) Basis(e Event) Basis {
	stay := e.stay()
	live := slices.ContainsFunc(m.Runs, func(r Run) bool { return r.Holds(stay.From) && r.Holds(stay.To) })
	switch {
	case slices.ContainsFunc(m.Links, func(l timeline.Link) bool { return Span(l.OnTrace()).meets(stay) }):
		return Linked
	case m.TrustWall:
		return Wall
	case !live || anyMeets(m.Replaced, stay):
		return Recording
	}
	return Measured
}

// ErrRepeats is returned for a live meter's samples that lie before the end of its previous run.
var ErrRepeats = errors.New("the meter's clock has gone back")

// AddLive is [Meter.Add] for a live meter's samples, and its trips, which are readings of the nodes' clocks. There may be only trips.
//
// Dates rest on a trace whose times only rise. So it leaves out what a run says of the time before the
// previous one ended. If that is all of the samples, or shows a dip, it returns ErrRepeats and changes nothing.
func (m *Meter) AddLive(run timeline.RunID, samples Trace, trips []timeline.Tie) error {
	samples = m.notReplaced(samples)
	ended := m.endBefore(run)
	first := samples.search(ended + 1)
	if first > 0 && (first == len(samples) || samples[:first].lowest(Span{0, ended}) < plan.Trigger) {
		return fmt.Errorf("%w: its previous run ended at %v", ErrRepeats, ended)
	}
	for _, posted := range samples[first:].spans() {
		m.extendRun(run, posted)
	}
	m.Add(samples[first:])
	m.addTrips(run, trips)
	return nil
}

// addTrips keeps trips by the first clock of their boot, so they stay true whatever becomes of the run's samples.
func (m *Meter) addTrips(run timeline.RunID, trips []timeline.Tie) {
	for _, trip := range trips {
		trip.Boot = run.Boot
		trip.Zero.From -= unit.UTC(run.Stepped)
		trip.Zero.To -= unit.UTC(run.Stepped)
		m.Ties = m.Ties.With(trip)
	}
	if len(m.Ties) <= maxTies {
		return
	}
	steps := make(map[uint64][]unit.UTC)
	for _, r := range m.standingRuns() {
		steps[r.ID.Boot] = append(steps[r.ID.Boot], unit.UTC(r.ID.Stepped))
	}
	m.Ties = m.Ties.Thinned(maxTies*3/4, func(t timeline.Tie) bool {
		on := t.OnTrace()
		return slices.ContainsFunc(steps[t.Boot], func(step unit.UTC) bool { return len(m.Near(Span{on.From + step, on.To + step})) > 0 })
	})
}

// endBefore returns the last sample that is left of any run but the given one, or zero.
func (m *Meter) endBefore(run timeline.RunID) unit.UTC {
	for _, r := range slices.Backward(m.Runs) {
		if r.ID != run && r.Left != (Span{}) {
			return r.Left.To
		}
	}
	return 0
}

// extendRun notes that a run has posted a span. Other runs give up what they had posted from there on, which has been erased.
func (m *Meter) extendRun(id timeline.RunID, s Span) {
	if n := len(m.Runs); n > 0 && m.Runs[n-1].ID == id && s.From <= m.Runs[n-1].To.Add(MaxGap) {
		last := &m.Runs[n-1]
		last.To = max(last.To, s.To)
		if s.To >= last.From {
			last.Left = cmp.Or(last.Left, s).Hull(s).overlap(last.Span)
		}
		return
	}
	for i := range m.Runs {
		if r := &m.Runs[i]; r.To >= s.From {
			r.To = s.From - 1
		}
	}
	m.Runs = slices.DeleteFunc(m.Runs, func(r Run) bool { return r.From > r.To })
	m.Runs = append(m.Runs[max(len(m.Runs)-maxRuns+1, 0):], Run{ID: id, Span: s, Left: s})
}

// cutRuns notes that the samples of a period have been replaced or erased.
func (m *Meter) cutRuns(period Span) {
	for i, r := range m.Runs {
		m.Runs[i].Left = Span{}
		if parts := without([]Span{r.Left}, period); len(parts) > 0 {
			m.Runs[i].Left = parts[0].Hull(parts[len(parts)-1])
		}
	}
}

// Evidence returns all that puts the nodes' clocks on the trace.
func (m *Meter) Evidence() timeline.Evidence {
	evidence := timeline.Measured(m.Ties, m.standingRuns())
	evidence.Links = m.Links
	evidence.TrustWall = m.TrustWall
	return evidence
}

// standingRuns returns the runs that still have the trace's clock, which are those with any samples left.
// One that has none may have had the wrong time. Neighbours with the same clock are joined.
func (m *Meter) standingRuns() (runs []timeline.Run) {
	stands := make(map[timeline.RunID]bool)
	for _, r := range m.Runs {
		stands[r.ID] = stands[r.ID] || r.Left != Span{}
	}
	for _, r := range m.Runs {
		switch n := len(runs); {
		case !stands[r.ID]:
		case n > 0 && runs[n-1].ID == r.ID:
			runs[n-1].To = r.To
		default:
			runs = append(runs, timeline.Run{ID: r.ID, Range: timeline.Range(r.Span)})
		}
	}
	return runs
}

// evidenceAround returns the part of the evidence that dates a span, for placing among the events within a horizon.
func (m *Meter) evidenceAround(s, horizon Span) timeline.Evidence {
	evidence := m.Evidence()
	evidence.Ties = evidence.Ties.Around(timeline.Range(s.widened(tieMargin)))
	for _, tie := range evidence.Ties {
		horizon = horizon.Hull(Span(tie.OnTrace()))
	}
	evidence.Breaks = slices.DeleteFunc(evidence.Breaks, func(b timeline.Break) bool { return !horizon.meets(Span(b.Range)) })
	evidence.Links = slices.DeleteFunc(slices.Clone(m.Links), func(l timeline.Link) bool { return !horizon.meets(Span(l.OnTrace())) })
	return evidence
}
