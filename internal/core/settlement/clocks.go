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
	// maxRuns bounds Meter.Runs: see [Meter.leastNeededRun].
	maxRuns = 1024
	// StartTime is how long a live meter may take to read the nodes' clocks, once it has begun a run.
	StartTime = 5 * time.Second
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
	switch {
	case slices.ContainsFunc(m.Links, func(l timeline.Link) bool { return Span(l.OnTrace()).meets(stay) }):
		return Linked
	case m.TrustWall:
		return Wall
	case !m.sawLive(stay) || anyMeets(m.Replaced, stay):
		return Recording
	}
	return Measured
}

// sawLive reports whether live meters posted a span's samples. It may have taken several runs, as when one restarts in a dip.
func (m *Meter) sawLive(s Span) bool {
	var runs []Span
	for _, r := range m.Runs {
		if r.meets(s) {
			runs = append(runs, r.Span)
		}
	}
	imported := func(gap Span) bool { return gap.length() > MaxGap || len(m.Trace.during(gap)) > 0 }
	return len(runs) > 0 && !slices.ContainsFunc(outside([]Span{s}, runs), imported)
}

// ErrRepeats is returned for a live meter's samples that lie before the end of its previous run.
var ErrRepeats = errors.New("the meter's clock has gone back")

// AddLive is [Meter.Add] for a live meter's samples, and its trips, which are readings of the nodes' clocks. There may be only trips.
//
// Dates rest on a trace whose times only rise. So it leaves out what a run says of the time before the
// previous one ended. If that is all of the samples, or shows a dip, it returns ErrRepeats and changes nothing.
// For a dip that another meter has posted too, see [Meter.withoutSharedDip], and for one that it missed, [Meter.missed], [backlog] and [Unfinished].
func (m *Meter) AddLive(run timeline.RunID, samples Trace, trips []timeline.Tie, now unit.UTC) error {
	parts := m.Unfinished.before(run, samples)
	err := m.addPost(run, samples, trips, now)
	if len(parts) == 0 && len(samples) < maxHeldBack {
		return err
	}
	whole := slices.Concat(parts, samples)
	if restated := len(parts) > 0 && m.restate(run, whole, trips, now); err != nil && !restated {
		return err
	}
	m.noteUnfinished(run, whole)
	return nil
}

// addPost is [Meter.AddLive] with no look at earlier posts' samples.
func (m *Meter) addPost(run timeline.RunID, samples Trace, trips []timeline.Tie, now unit.UTC) error {
	if b, kept := m.backlogOf(run, samples, trips, now); kept {
		return m.addBacklog(b)
	}
	return m.addAsPosted(run, samples, trips, now)
}

// addAsPosted is [Meter.AddLive] with no look at the events that result.
func (m *Meter) addAsPosted(run timeline.RunID, samples Trace, trips []timeline.Tie, now unit.UTC) error {
	full := len(samples) >= fullPost
	into, lead, samples := m.leadIn(run, m.notReplaced(samples), trips)
	missed, samples := m.missed(run, samples, trips)
	samples = m.withoutWhatWasShared(run, samples, trips)
	samples, err := m.withoutSharedDip(run, samples, trips, now, !full && len(samples) < maxHeldBack)
	if err != nil {
		return err
	}
	ended := m.runBefore(run).Left.To
	first := samples.search(ended + 1)
	refused := first > 0 && (first == len(samples) || samples[:first].lowest(Span{0, ended}) < plan.Trigger)
	if len(missed)+len(lead) > 0 {
		refused = m.showsNewDip(samples[:first])
	}
	if refused {
		return fmt.Errorf("%w: its previous run ended at %v", ErrRepeats, ended)
	}
	m.fill(run, missed)
	m.fill(into, lead)
	m.addToRun(run, samples[first:])
	m.addTrips(run, trips)
	return nil
}

func (m *Meter) addToRun(run timeline.RunID, samples Trace) {
	for _, posted := range samples.spans() {
		m.extendRun(run, posted)
	}
	m.Add(samples)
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
	near := func(counts func(Event) bool) func(timeline.Tie) bool {
		return func(t timeline.Tie) bool {
			on := t.OnTrace()
			return slices.ContainsFunc(steps[t.Boot], func(step unit.UTC) bool {
				return slices.ContainsFunc(m.Near(Span{on.From + step, on.To + step}), counts)
			})
		}
	}
	m.Ties = m.Ties.Thinned(maxTies*3/4, near(func(Event) bool { return true }), near(func(e Event) bool { return !e.Closed }))
}

// runBefore returns the last run but the given one that has any samples left, or the zero Run.
func (m *Meter) runBefore(run timeline.RunID) Run {
	for _, r := range slices.Backward(m.Runs) {
		if r.ID != run && r.Left != (Span{}) {
			return r
		}
	}
	return Run{}
}

// extendRun notes that a run has posted a span. Other runs give up what they had posted from there on, which has been erased.
func (m *Meter) extendRun(id timeline.RunID, s Span) {
	if !m.goesOn(len(m.Runs), id, s) {
		for i := range m.Runs {
			if r := &m.Runs[i]; r.To >= s.From {
				r.To = s.From - 1
			}
		}
		m.Runs = slices.DeleteFunc(m.Runs, func(r Run) bool { return r.From > r.To })
	}
	m.putRun(len(m.Runs), id, s)
}

// goesOn reports whether a span continues the run before index next.
func (m *Meter) goesOn(next int, id timeline.RunID, s Span) bool {
	return next > 0 && m.Runs[next-1].ID == id && s.From <= m.Runs[next-1].To.Add(MaxGap)
}

// putRun notes a span that a run has posted, which comes before the run at index next.
func (m *Meter) putRun(next int, id timeline.RunID, s Span) {
	if m.goesOn(next, id, s) {
		last := &m.Runs[next-1]
		last.To = max(last.To, s.To)
		if s.To >= last.From {
			last.Left = cmp.Or(last.Left, s).Hull(s).overlap(last.Span)
		}
		return
	}
	if len(m.Runs) >= maxRuns {
		i := m.leastNeededRun()
		m.Runs = slices.Delete(m.Runs, i, i+1)
		if i < next {
			next--
		}
	}
	m.Runs = slices.Insert(m.Runs, next, Run{ID: id, Span: s, Left: s})
}

// leastNeededRun returns the index of the shortest run that dates no event, or else no open one, or else of the shortest.
// Two meters that post in turn make a run with each post. Those are too brief to date anything, even in an event,
// and must not push out the runs that do.
// The last run is spared, since its trace may yet become an event.
func (m *Meter) leastNeededRun() (least int) {
	need := func(r Run) int {
		switch near := m.Near(r.Span); {
		case r.length() < StartTime || len(near) == 0:
			return 0
		case !slices.ContainsFunc(near, func(e Event) bool { return !e.Closed }):
			return 1
		}
		return 2
	}
	leastNeed := need(m.Runs[0])
	for i, r := range m.Runs[:len(m.Runs)-1] {
		if n := need(r); n < leastNeed || n == leastNeed && r.length() < m.Runs[least].length() {
			least, leastNeed = i, n
		}
	}
	return least
}

// starting is [Surroundings.Starting].
func (m *Meter) starting() bool {
	if n := len(m.Runs); n < 2 || m.Runs[n-1].length() >= StartTime || m.TrustWall {
		return false
	}
	breaks := m.Evidence().Breaks
	return len(breaks) > 0 && !breaks[len(breaks)-1].Measured()
}

// ForgetTies drops the readings of the nodes' clocks that were posted in a period, whatever time they claim to be of.
func (m *Meter) ForgetTies(posted Span) {
	m.Ties = slices.DeleteFunc(m.Ties, func(t timeline.Tie) bool { return posted.Holds(t.Posted) })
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
	for _, replaced := range m.Replaced {
		evidence.Redate(timeline.Range(replaced))
	}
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
	evidence.Redated = slices.DeleteFunc(evidence.Redated, func(b timeline.Break) bool { return !horizon.meets(Span(b.Range)) })
	evidence.Links = slices.DeleteFunc(slices.Clone(m.Links), func(l timeline.Link) bool { return !horizon.meets(Span(l.OnTrace())) })
	return evidence
}
