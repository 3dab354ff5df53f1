package availability

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sort"
	"time"

	"prearm/internal/core/armed"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A Query asks for the floor between two times on the trace.
type Query struct {
	From, To unit.UTC
	// Clocks puts the shard's timestamps on the trace.
	Clocks timeline.Evidence
	Sold   SoldTimes `json:",omitempty"`
	// FloorParts asks for [PeriodFloor.Parts].
	FloorParts bool `json:",omitempty"`
}

// A PeriodFloor is what is known of a shard's floor in one period.
type PeriodFloor struct {
	From unit.UTC
	// Covered is how much of the period is accounted for.
	Covered time.Duration
	// WattMillis is the floor's integral over time, in watt-milliseconds.
	WattMillis int64
	Lowest     unit.Watts
	// Disowned is the watt-milliseconds that were taken off WattMillis for devices that were never the fleet's.
	Disowned int64
	// Estimated is as in [armed.Figures].
	Estimated bool `json:",omitempty"`
	Basis     armed.Basis
	// Running says that the period has yet to end, so the floor may still fall in it.
	Running bool
	// Parts say how WattMillis was spread over the period. They may add up to a little more.
	Parts FloorParts `json:",omitempty"`
	// Lost are the times, from this period on, that the shard has lost. It may have held more in them. They come only with Parts.
	Lost []timeline.Range `json:",omitempty"`
}

// Whole reports whether all of the period is accounted for, so that Lowest holds throughout.
func (p PeriodFloor) Whole() bool { return p.Covered >= Period-unit.StepTolerance }

// Answer returns the floor in each period that overlaps the query's true times, in order. Periods in which nothing was armed are left out.
// Between each pair of log entries in doubted, unless it is nil, too much may have been disowned.
func (a *Record) Answer(t *timeline.Timeline, q Query, doubted iter.Seq2[uint64, uint64]) []PeriodFloor {
	times := t.Map(q.Clocks)
	floors := a.spans.withDatings(a.spans.periods(times, q.From, q.To, q.Sold), times, q)
	now := times.Locate(checkin.Moment{Era: t.Era(), Time: t.Now}).Best
	for i := range floors {
		floors[i].Running = floors[i].From == PeriodOf(now)
	}
	for p := range a.spans.holding(doubted).pieces(times, q.From, q.To) {
		if i := slices.IndexFunc(floors, func(f PeriodFloor) bool { return f.From == p.period }); i >= 0 {
			floors[i].Estimated = floors[i].Disowned > 0
		}
	}
	return floors
}

// WithLost adds the times that a shard has lost to its answer.
func WithLost(floors []PeriodFloor, lost []timeline.Range, q Query) []PeriodFloor {
	for _, r := range lost {
		if q.FloorParts && r.From <= q.To && r.To > q.From {
			var i int
			floors, i = withPeriod(floors, PeriodOf(max(r.From, q.From)))
			floors[i].Lost = append(floors[i].Lost, r)
		}
	}
	return floors
}

// withPeriod returns floors that have the period which begins at a time, and its place among them.
func withPeriod(floors []PeriodFloor, from unit.UTC) (_ []PeriodFloor, place int) {
	i, found := slices.BinarySearchFunc(floors, from, func(f PeriodFloor, t unit.UTC) int { return cmp.Compare(f.From, t) })
	if !found {
		floors = slices.Insert(floors, i, PeriodFloor{From: from})
	}
	return floors, i
}

// holding returns the spans that have any of some runs of log entries.
func (a spans) holding(runs iter.Seq2[uint64, uint64]) (found spans) {
	if runs == nil {
		return nil
	}
	marked := make(map[int]bool)
	at := func(index uint64) int { return sort.Search(len(a), func(i int) bool { return a[i].index >= index }) }
	for first, until := range runs {
		for i, last := at(first), min(at(until+1), len(a)-1); i <= last; i++ {
			marked[i] = true
		}
	}
	for _, i := range slices.Sorted(maps.Keys(marked)) {
		found = append(found, a[i])
	}
	return found
}

// withDatings says how each period's time was dated. That includes time which another product has cancelled,
// so that a change of product does not look like one of the clock.
func (a spans) withDatings(floors []PeriodFloor, times *timeline.Map, q Query) []PeriodFloor {
	for p := range a.pieces(times, q.From, q.To) {
		var i int
		floors, i = withPeriod(floors, p.period)
		if q.FloorParts {
			floors[i].Parts = append(floors[i].Parts, p.parts(q.Sold)...)
		}
		floors[i].Basis.Count(armed.Dating{Era: p.span.era, Ahead: timeline.Millis(p.span.from - p.begins), Length: timeline.Millis(p.last - p.first)})
	}
	return floors
}

// A piece is the part of a span, from first to last, that truly lies in one period. The span truly begins at begins.
type piece struct {
	span                        *armedSpan
	period, begins, first, last unit.UTC
}

// parts returns the piece's own of its span's parts, less the time and the power that do not count.
func (p piece) parts(sold SoldTimes) (own []FloorPart) {
	begins, unmet := p.begins, sold.unmet(p)
	for _, part := range p.span.divided() {
		add := func(from, to unit.UTC) {
			if owned := part.wattMillis - part.disowned; from < to && owned > 0 {
				own = append(own, FloorPart{from, to, int64(float64(owned) * (float64(to.Sub(from)) / float64(part.length))), part.highest})
			}
		}
		from, to := max(begins, p.first), min(begins.Add(part.length), p.last)
		for r := range unmet.between(from, to) {
			add(from, r.From)
			from = r.To
		}
		add(from, to)
		begins = begins.Add(part.length)
	}
	return own
}

// pieces returns those in the periods that overlap two true times. Once its times are corrected, a span may straddle two periods.
func (a spans) pieces(times *timeline.Map, from, to unit.UTC) iter.Seq[piece] {
	return func(yield func(piece) bool) {
		for i := range a {
			span := &a[i]
			begins := times.Locate(checkin.Moment{Era: span.era, Time: span.from}).Best
			ends := begins + span.to - span.from
			for start := max(PeriodOf(begins), PeriodOf(from)); start < ends && start <= to; start = start.Add(Period) {
				if !yield(piece{span, start, begins, max(begins, start), min(ends, start.Add(Period))}) {
					return
				}
			}
		}
	}
}

// periods gives each period a lower bound on its pieces.
func (a spans) periods(times *timeline.Map, from, to unit.UTC, sold SoldTimes) []PeriodFloor {
	periods := make(map[unit.UTC]PeriodFloor)
	for p := range a.pieces(times, from, to) {
		span, start, begins, first, last := p.span, p.period, p.begins, p.first, p.last
		// The shard may have heard late of what was sold, or never. Its floor for that product is not known.
		unmet := sold.unmet(p)
		unheard := unmet.within(first, last)
		length := last.Sub(first) - unheard
		if length == 0 {
			continue
		}
		lowest := span.lowestUntil(last.Sub(begins)) // what the floor does later says nothing of this part
		period, found := periods[start]
		if !found {
			period = PeriodFloor{From: start, Lowest: lowest}
		}
		fits := length <= Period-period.Covered
		length = min(length, Period-period.Covered) // if the clock stepped back unnoticed, do not pay for the time twice
		period.Covered += length
		all := max(span.leastIntegral(length), int64(lowest)*length.Milliseconds())
		if unheard > 0 && fits {
			all = max(all, span.parts.leastIntegral(begins, first, last, unmet))
		}
		disowned := min(all, span.disownedMillis, int64(span.disownedWatts)*length.Milliseconds())
		period.WattMillis += all - disowned
		period.Disowned += disowned
		if disowned > 0 || unheard > 0 { // another product may have left this bound nothing to lose, though a recorded one has
			period.Basis.Disownings += span.disownedWatts
		}
		period.Basis.Until = max(period.Basis.Until, last)
		period.Lowest = min(period.Lowest, max(lowest-span.disownedWatts, 0))
		periods[start] = period
	}
	return slices.SortedFunc(maps.Values(periods), func(a, b PeriodFloor) int { return cmp.Compare(a.From, b.From) })
}

// SumFloors returns the fleet's figures for each period that the query overlaps, given every shard's answer to it.
func SumFloors(q Query, sold []armed.Sold, floors []PeriodFloor) (sums []armed.Figures) {
	for from := PeriodOf(q.From); from <= q.To; from = from.Add(Period) {
		sums = append(sums, armed.Figures{From: from, Basis: armed.Basis{Sold: armed.SoldIn(sold, timeline.Range{From: from, To: from.Add(Period)})}})
	}
	for _, floor := range floors {
		if floor.From < PeriodOf(q.From) || floor.From > q.To {
			continue // no sound shard gives one
		}
		sum, mean := &sums[floor.From.Sub(sums[0].From)/Period], floor.WattMillis/Period.Milliseconds()
		sum.Mean += unit.Watts(mean)
		sum.Disowned += unit.Watts((floor.WattMillis+floor.Disowned)/Period.Milliseconds() - mean)
		if floor.Whole() && !floor.Running {
			sum.Lowest += floor.Lowest
		}
		sum.Estimated = sum.Estimated || floor.Estimated
		sum.Disownings += floor.Basis.Disownings
		for _, d := range floor.Basis.Datings {
			sum.Count(d)
		}
		sum.Until = max(sum.Until, floor.Basis.Until)
	}
	return sums
}
