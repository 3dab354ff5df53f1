package settlement

import (
	"fmt"
	"slices"
	"time"

	"prearm/internal/core/timeline"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// This file keeps a dip that two live meters saw from being stated twice (promise 10).

// maxHeldBack is how many samples a meter may be made to keep until a dip is over. It posts more than that at once.
const maxHeldBack = 2000

// maxAhead is how far in the future the API lets a sample be.
const maxAhead = time.Minute

// alike is by how much two meters' clocks may differ, and each still date its own part of a dip.
const alike = 500 * time.Millisecond

// withoutSharedDip returns the samples that a run may post by its own clock. It leaves out those of a dip that
// the last run, of another meter, has made an event. The nodes' clocks say which those are, since either wall clock may be wrong.
//
// If the other meter stopped in the dip, it takes in the rest by that meter's clock. That is done in one post, since
// nothing would connect a later one to the dip. So until the samples show the end, it returns ErrRepeats and changes nothing,
// if the meter may wait. One whose post is full cannot: see [Unfinished].
func (m *Meter) withoutSharedDip(run timeline.RunID, samples Trace, trips []timeline.Tie, now unit.UTC, mayWait bool) (Trace, error) {
	other := m.runBefore(run)
	if other.ID.Boot == 0 || other.ID.Boot == run.Boot || other != m.Runs[len(m.Runs)-1] || !slices.ContainsFunc(samples, Sample.low) {
		return samples, nil
	}
	ahead, known := m.ahead(run, other.ID, trips)
	first := samples.search(other.Left.To + ahead + 1)
	shared, rest := samples[:first].shifted(-ahead), samples[first:]
	// By a slow clock, a dip soon after the other meter stopped is at times that are used, and would be refused for ever.
	behind := m.ranBeside(run, other, ahead, trips) && !m.showsNewDip(shared) && slices.ContainsFunc(rest.during(Span{0, other.Left.To}), Sample.low)
	if !known || !behind && !m.showsOnlyKnownDips(shared) && !m.goesOnByAnotherClock(other, samples, ahead) {
		return samples, nil
	}
	if !behind && (len(rest) == 0 || !rest[0].low()) {
		return rest, nil
	}
	end := rest.span().To
	over := !slices.ContainsFunc(rest.during(Span{end.Add(-mergeGap), end}), Sample.low)
	// Forged trips must not put samples further into the future than any post could.
	if early := ahead < 0 && end-ahead > now.Add(maxAhead); early || !over && mayWait {
		return nil, fmt.Errorf("%w, or another meter is posting this dip", ErrRepeats)
	}
	m.addToRun(other.ID, m.notReplaced(rest.shifted(-ahead)))
	return nil, nil
}

// withoutWhatWasShared is [Meter.withoutSharedDip] for a post that is sent again, since its answer was lost. The run is the last by then.
func (m *Meter) withoutWhatWasShared(run timeline.RunID, samples Trace, trips []timeline.Tie) Trace {
	other := m.runBefore(run)
	if other.ID.Boot == 0 || other.ID.Boot == run.Boot || m.Runs[len(m.Runs)-1].ID != run {
		return samples
	}
	first := samples.search(m.Runs[len(m.Runs)-1].From)
	if first == 0 || first == len(samples) {
		return samples
	}
	// The other meter may have stepped its clock since the dip.
	for _, r := range m.Runs {
		if r.ID.Boot != other.ID.Boot || !samples.span().widened(maxAhead).Holds(r.From) && r.ID != other.ID {
			continue
		}
		if ahead, known := m.ahead(run, r.ID, trips); known && m.showsOnlyKnownDips(samples[:first].shifted(-ahead)) {
			return samples[first:]
		}
	}
	return samples
}

// goesOnByAnotherClock reports whether samples begin soon after a run that stopped in a dip, still in it, by a clock
// that would change its length or be refused.
func (m *Meter) goesOnByAnotherClock(other Run, samples Trace, ahead unit.UTC) bool {
	ended, began := other.Left.To, samples[0]
	gap := (began.At - ahead).Sub(ended)
	stoppedInADip := slices.ContainsFunc(m.Trace.during(Span{ended.Add(-grain), ended}), Sample.low) && len(m.EventsMeeting(Span{ended.Add(-maxStep), ended})) > 0
	return stoppedInADip && began.low() && gap > 0 && gap <= MaxGap && (max(ahead, -ahead).Add(-alike) > 0 || began.At <= ended)
}

// ranBeside reports whether a run that is slow read a node's clock before another ended. One that
// began later can move its own dips past the other's end, since they are in its first minute.
func (m *Meter) ranBeside(run timeline.RunID, other Run, ahead unit.UTC, trips []timeline.Tie) bool {
	before := func(t timeline.Tie, stepped timeline.Millis) bool {
		return t.OnTrace().From+unit.UTC(stepped)-ahead < other.Left.To
	}
	return ahead < 0 && (slices.ContainsFunc(trips, func(t timeline.Tie) bool { return before(t, 0) }) ||
		slices.ContainsFunc(m.Ties, func(t timeline.Tie) bool { return t.Boot == run.Boot && before(t, run.Stepped) }))
}

// low reports whether a sample is in a stay.
func (s Sample) low() bool { return s.Frequency < plan.Release }

// showsOnlyKnownDips reports whether some samples are in an event, and none has a dip elsewhere.
func (m *Meter) showsOnlyKnownDips(samples Trace) bool {
	return slices.ContainsFunc(samples, func(s Sample) bool { return s.low() && m.inEvent(s) }) && !m.showsNewDip(samples)
}

func (m *Meter) showsNewDip(samples Trace) bool {
	return slices.ContainsFunc(samples, func(s Sample) bool { return s.Frequency <= plan.Trigger && !m.inEvent(s) })
}

func (m *Meter) inEvent(s Sample) bool { return len(m.EventsMeeting(s.span().widened(maxStep))) > 0 }

func (tr Trace) shifted(by unit.UTC) Trace {
	moved := slices.Clone(tr)
	for i := range moved {
		moved[i].At += by
	}
	return moved
}

// ahead returns how far a run's clock is ahead of another's, if they are of one boot or have both read some node's. The trips are the run's.
func (m *Meter) ahead(run, other timeline.RunID, trips []timeline.Tie) (ahead unit.UTC, known bool) {
	if run.Boot == other.Boot {
		return unit.UTC(run.Stepped - other.Stepped), true
	}
	// Each holds when the nodes' clocks read zero, by their latest ties.
	own, others := make(map[uint64]Span), make(map[uint64]Span)
	for _, t := range m.Ties {
		switch t.Boot {
		case run.Boot:
			own[t.Clock] = Span(t.Zero).shifted(time.Duration(run.Stepped) * time.Millisecond)
		case other.Boot:
			others[t.Clock] = Span(t.Zero).shifted(time.Duration(other.Stepped) * time.Millisecond)
		}
	}
	for _, t := range trips {
		own[t.Clock] = Span(t.Zero)
	}
	var leads []unit.UTC
	for clock, zero := range own {
		if otherZero, read := others[clock]; read {
			leads = append(leads, likeliestLead(Span{zero.From - otherZero.To, zero.To - otherZero.From}))
		}
	}
	if len(leads) == 0 {
		return 0, false
	}
	slices.Sort(leads) // the median, since one node may lie
	return leads[len(leads)/2], true
}

// likeliestLead picks from the times by which one clock may be ahead of another. A slow round trip leaves many,
// and is no reason to move samples: clocks that follow UTC are taken to agree as nearly as the readings allow.
func likeliestLead(leads Span) unit.UTC {
	const inStep = 100 * time.Millisecond
	if leads.widened(inStep).Holds(0) {
		return leads.nearest(0)
	}
	return (leads.From + leads.To) / 2
}
