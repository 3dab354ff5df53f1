package earnings

import (
	"bytes"
	"math"
	"sort"
	"time"

	"prearm/internal/core/deposit"
	"prearm/internal/core/logbook"
	"prearm/internal/core/roster"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A Rate is how many watt-milliseconds a region held in some time, and how many of those are payable.
type Rate struct {
	From, To      unit.UTC
	Held, Payable int64
	// Undecided says that its pay is not known.
	Undecided bool
	// Estimated says that its hour's pay is, and so that of every home that held anything then.
	Estimated bool `json:",omitempty"`
}

// Rates follow each other with no gap.
type Rates []Rate

// A worth is some of what was held, with its parts that are payable and undecided.
type worth struct {
	held, payable, undecided float64
	// swing is how far the rate strayed from its mean, on average. Nothing says when a home held its part of that time.
	swing float64
	// estimated says that some of it was held at a rate that is.
	estimated bool
}

// mostSwing is as far as the looks at an hour's edges move it. The pay of a tally that swings further is estimated.
const mostSwing = 0.05

// worthOf returns what a watt-second counts for, if it was held between two times.
func (rates Rates) worthOf(from, to unit.UTC) worth {
	rates = rates[sort.Search(len(rates), func(i int) bool { return rates[i].To > from }):]
	rates = rates[:sort.Search(len(rates), func(i int) bool { return rates[i].From >= to })]
	common := func(r Rate) float64 { return float64(min(r.To, to) - max(r.From, from)) }
	var sum worth
	var inside float64
	for _, r := range rates {
		part := common(r) / float64(r.To-r.From)
		inside += common(r) / float64(to-from)
		sum.held += times(part, float64(r.Held))
		sum.payable += times(part, float64(r.Payable))
		if r.Undecided {
			sum.undecided += times(part, float64(r.Held))
		}
		sum.estimated = sum.estimated || r.Estimated
	}
	if sum.held <= 0 {
		return worth{}
	}
	for _, r := range rates {
		sum.swing += times(common(r)/float64(r.To-r.From), math.Abs(float64(r.Payable)-float64(r.Held)*sum.payable/sum.held))
	}
	return worth{inside, inside * sum.payable / sum.held, inside * sum.undecided / sum.held, sum.swing / sum.held, sum.estimated}
}

// A HeldQuery asks for a page of homes, from a position in the roster on.
type HeldQuery struct {
	// Rates are those of the shard's region, for all of the time that is asked about.
	Rates  Rates
	Clocks timeline.Evidence
	From   uint32
}

// A Holder is how many watt-seconds one home held, and how many of those are payable and undecided.
type Holder struct {
	ID                         checkin.DeviceID
	Name                       string
	Joules, Payable, Undecided int64
	// Estimated says that some of it is paid at the mean of several rates, or at one that is estimated.
	Estimated bool `json:",omitempty"`
}

// Holders answer a HeldQuery. Next, unless zero, is the From of the next page.
type Holders struct {
	Homes []Holder
	Next  uint32
}

// A HeldSum adds up each home's tallies, by the rates at the true times at which it held power.
type HeldSum struct {
	// Through is the last log entry whose deposit is to be added.
	Through uint64
	query   HeldQuery
	times   *timeline.Map
	worths  []worth
}

// BeginHeldSum returns the sum of the tallies that are not yet in the history.
func (l *Record) BeginHeldSum(q HeldQuery, log *logbook.Book, homes int) *HeldSum {
	t := log.AsOf(log.Index)
	sum := &HeldSum{log.Index, q, t.Map(q.Clocks), make([]worth, homes)}
	sum.add(l.held.ended)
	sum.add(l.held.running)
	return sum
}

// Minutes returns the ranges of the archive's index, both ends included, that hold the deposits to pass to Add.
func (h *HeldSum) Minutes() (ranges [][2]int64) {
	rates := h.query.Rates
	if len(rates) == 0 {
		return nil
	}
	const margin = 27 * time.Hour // an undated month may have begun in any time zone
	return tallyRanges(h.times, timeline.Range{From: rates[0].From.Add(-margin), To: rates[len(rates)-1].To})
}

func tallyRanges(times *timeline.Map, asked timeline.Range) (ranges [][2]int64) {
	for _, told := range append(times.Told(asked, 0), asked) {
		ranges = append(ranges, [2]int64{tallyMinute(max(told.From, 0)), tallyMinute(min(told.To, unit.LastUTC))})
	}
	return ranges
}

// Add adds a deposit's tallies.
func (h *HeldSum) Add(data []byte) error {
	r := wire.NewReader(bytes.TrimPrefix(data, []byte(deposit.TalliesMark)))
	h.add(wire.ReadList(&r, readTally))
	return r.End()
}

// dates returns the true times of a tally's start and end.
func (t *tally) dates(times *timeline.Map) (from, to unit.UTC) {
	if from, to = t.from.Time, t.to.Time; !t.undated {
		from, to = times.Locate(t.from).Best, times.Locate(t.to).Best
	}
	if t.from.Era == t.to.Era { // as with availability, its start dates all of it
		to = from + t.to.Time - t.from.Time
	}
	return from, max(to, from+1)
}

func (h *HeldSum) add(ts tallies) {
	for _, t := range ts {
		w := h.query.Rates.worthOf(t.dates(h.times))
		if w.swing <= mostSwing && !t.undated || w.swing < 1e-6 {
			w.swing = 0
		}
		for i, joules := range t.joules(len(h.worths)) {
			sum, j := &h.worths[i], float64(joules)
			*sum = worth{sum.held + times(j, w.held), sum.payable + times(j, w.payable), sum.undecided + times(j, w.undecided), sum.swing + times(j, w.swing), sum.estimated || w.estimated}
		}
	}
}

// times rounds a product before it is added to anything. Some processors would not, and their nodes would pay other amounts.
func times(a, b float64) float64 { return float64(a * b) }

// Holders lists the homes that held anything in the sum, but for those that were never the fleet's.
func (h *HeldSum) Holders(members *roster.Roster) (page Holders) {
	const pageSize = 30_000
	whole := func(joules float64) int64 { return int64(math.Round(joules)) }
	for i := int(h.query.From); i < min(len(h.worths), members.Len()); i++ {
		if len(page.Homes) == pageSize {
			page.Next = uint32(i)
			break
		}
		if w := h.worths[i]; whole(w.held) > 0 && !members.Disowned(i) {
			page.Homes = append(page.Homes, Holder{members.ID(i), members.Name(i), whole(w.held), whole(w.payable), whole(w.undecided), w.swing > 0 || w.estimated})
		}
	}
	return page
}
