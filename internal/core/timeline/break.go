package timeline

import (
	"slices"
	"sort"

	"prearm/protocol/unit"
)

// A RunID names a clock of the live meter that never jumps. It is the monotonic clock of one boot, plus a constant.
type RunID struct {
	Boot uint64
	// Stepped is how far the run's clock is ahead of the first in that boot.
	Stepped Millis `json:",omitempty"`
}

// A Run is a stretch of the trace that has the time of one such clock.
type Run struct {
	ID RunID
	Range
}

func (r Run) has(t Tie) bool { return t.Boot == r.ID.Boot && r.Meets(t.OnTrace()) }

// Measured returns the evidence that a live meter gives. The ties are by the first clock of their boots.
// The runs are in order of time, and neighbours have different clocks.
//
// A boot's clocks differ by known steps, so one run puts all of its boot's ties on the trace, even those
// from a time when the meter's wall clock was wrong. The run reaches as far as they do, short of its neighbours.
func Measured(ties Ties, runs []Run) (evidence Evidence) {
	byBoot := make(map[uint64]Ties)
	for _, t := range ties.bridged(runs) {
		byBoot[t.Boot] = append(byBoot[t.Boot], t)
	}
	reached := slices.Clone(runs)
	for i, run := range runs {
		room := unbounded
		if i > 0 {
			room.From = min(reached[i-1].To+1, run.From)
			if runs[i-1].ID.Boot == run.ID.Boot {
				room.From = run.From // so that no reading is put on the trace twice
			}
		}
		if i+1 < len(runs) {
			room.To = runs[i+1].From - 1
			if runs[i+1].ID.Boot == run.ID.Boot {
				room.To = run.To
			}
		}
		for _, t := range byBoot[run.ID.Boot] {
			t.Zero, t.Posted = t.Zero.shifted(run.ID.Stepped), 0
			t.From = max(t.From, Millis(room.From-t.Zero.From))
			t.To = min(t.To, Millis(room.To-t.Zero.To))
			if t.From <= t.To {
				evidence.Ties = append(evidence.Ties, t)
				reached[i].From = min(reached[i].From, max(t.Zero.shifted(t.From).To, room.From))
				reached[i].To = max(reached[i].To, t.Zero.shifted(t.To).From)
			}
		}
	}
	slices.SortStableFunc(evidence.Ties, byClock)
	for i := 1; i < len(runs); i++ {
		evidence.Breaks = append(evidence.Breaks, evidence.Ties.breakBetween(reached[i-1], reached[i]))
	}
	return evidence
}

// maxBridges bounds the boots in a row, none with a run, that [Ties.bridged] reaches across.
const maxBridges = 4

// A bridge says that another boot's first clock was ahead of some boot's by a time in ahead.
type bridge struct {
	to    uint64
	ahead Range
}

// bridged gives the ties of a boot that has no run to one that has, if both read the same node's clock.
func (ts Ties) bridged(runs []Run) Ties {
	hasRun := make(map[uint64]bool)
	for _, run := range runs {
		hasRun[run.ID.Boot] = true
	}
	ts = slices.Clone(ts)
	for range maxBridges {
		bridges := ts.narrowestBridges(hasRun)
		if len(bridges) == 0 {
			break
		}
		for i, t := range ts {
			if b, found := bridges[t.Boot]; found {
				ts[i].Boot = b.to
				ts[i].Zero = Range{t.Zero.From + b.ahead.From, t.Zero.To + b.ahead.To}
			}
		}
	}
	return ts
}

// narrowestBridges returns the best bridge from each boot that has no run, and has a bridge.
func (ts Ties) narrowestBridges(hasRun map[uint64]bool) map[uint64]bridge {
	bridges := make(map[uint64]bridge)
	for i := 1; i < len(ts); i++ {
		from, to := ts[i-1], ts[i]
		if from.Clock != to.Clock || hasRun[from.Boot] == hasRun[to.Boot] {
			continue
		}
		drifted := drift(to.From - from.To)
		if hasRun[from.Boot] {
			from, to = to, from
		}
		ahead := Range{to.Zero.From - from.Zero.To, to.Zero.To - from.Zero.From}.widened(drifted)
		if best, found := bridges[from.Boot]; !found || ahead.width() < best.ahead.width() {
			bridges[from.Boot] = bridge{to.Boot, ahead}
		}
	}
	return bridges
}

// A Break is the stretch of the trace between one run of the meter and the next. The two runs' clocks
// may disagree, so the break may truly have taken no time, or any time.
type Break struct {
	Range
	// The later run's clock is at most Slow behind the earlier one's, and at most Fast ahead of it.
	Slow, Fast Millis
}

// Measured reports whether the runs on both sides of the break have read one node's clock.
func (b Break) Measured() bool { return b.Slow < Millis(farOff) }

// Redate notes that a recording has replaced a stretch of the trace. If the meter's clock was set afterwards,
// the recording may have either time: the one that the meter had then, or the one that it was set to.
func (e *Evidence) Redate(stretch Range) {
	next := sort.Search(len(e.Breaks), func(i int) bool { return e.Breaks[i].To > stretch.From })
	for _, b := range e.Breaks[next:] {
		if !b.Measured() {
			return
		}
		if set := max(b.Slow-b.Fast, b.Fast-b.Slow); set > Millis(Sharp.Milliseconds()) {
			e.Redated = append(e.Redated, Break{Range: stretch, Slow: b.Slow, Fast: b.Fast})
			if b.Fast > b.Slow && stretch.To > b.From {
				// It lies in the gap that the step left, so it may show by the old clock what the ties put after that.
				e.Redated = append(e.Redated, Break{Range: stretch.and(b.Range), Slow: b.Fast, Fast: b.Slow})
			}
			return
		}
	}
}

// breakBetween returns the break between two runs. A node's clock that both runs have read measures it.
func (ts Ties) breakBetween(earlier, later Run) Break {
	stretch := Range{earlier.To, later.From}
	b := Break{Range: stretch, Slow: Millis(farOff), Fast: stretch.width()}
	for i := 1; i < len(ts); i++ {
		before, after := ts[i-1], ts[i]
		if before.Clock != after.Clock || !earlier.has(before) || !later.has(after) {
			continue
		}
		drifted := before.Zero.widened(drift(after.From - before.To))
		b.Slow = min(b.Slow, max(Millis(drifted.To-after.Zero.From), 0))
		b.Fast = min(b.Fast, max(Millis(after.Zero.To-drifted.From), 0))
	}
	return b
}

// forwards widens a range that was counted on into the break, or past it. However slow the later
// run's clock is, what came after the break stays after it.
func (b Break) forwards(r Range) Range {
	return Range{max(r.From-unit.UTC(b.Slow), min(r.From, b.To-1)), r.To + unit.UTC(b.Fast)}
}

// backwards widens a range that was counted back into the break, or past it. An earliest time
// that already lay within the break is by the earlier run's clock, and needs no widening.
func (b Break) backwards(r Range, fromLaterRun bool) Range {
	if fromLaterRun {
		r.From -= unit.UTC(b.Fast)
	}
	return Range{r.From, min(r.To+unit.UTC(b.Slow), max(r.To, b.From+1))}
}
