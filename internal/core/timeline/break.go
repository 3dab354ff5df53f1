package timeline

import "prearm/protocol/unit"

// A Break is the stretch of the trace between one run of the meter and the next. The two runs' clocks
// may disagree, so the break may truly have taken no time, or any time.
type Break struct {
	Range
	// The later run's clock is at most Slow behind the earlier one's, and at most Fast ahead of it.
	Slow, Fast Millis
}

// BreakBetween returns the break between two runs. A node's clock that both runs have read measures it.
func (ts Ties) BreakBetween(earlier, later uint64, stretch Range) Break {
	b := Break{Range: stretch, Slow: Millis(farOff), Fast: stretch.width()}
	for i := 1; i < len(ts); i++ {
		before, after := ts[i-1], ts[i]
		if before.Clock != after.Clock || before.Run != earlier || after.Run != later || !before.OnTrace().hull(after.OnTrace()).Meets(stretch) {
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
