package shard

import (
	"math"
	"slices"
	"sort"
	"time"

	"prearm/internal/core/piecewise"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// What a region held is known exactly, from its availability. To divide that among its homes, a shard looks at each
// home's floor a few times a minute. That costs a check-in nothing. See journal/months-end.md.

// HeldInterval is the usual time between two looks. There is also one as each quarter of an hour begins.
const HeldInterval = 20 * time.Second

// MonthOffsets says how many minutes the market's clocks are ahead of UTC as each month of the year begins.
type MonthOffsets [12]int16

// A Month counts calendar months from January of the year 0.
type Month int

// MonthOf returns the month of a time's own date.
func MonthOf(t time.Time) Month { return Month(12*t.Year() + int(t.Month()) - 1) }

// Start returns when a month begins in the market.
func (o MonthOffsets) Start(m Month) unit.UTC {
	return unit.FromTime(time.Date(int(m)/12, time.Month(m%12+1), 1, 0, -int(o[m%12]), 0, 0, time.UTC))
}

// MonthAt returns the market's month at a time.
func (o MonthOffsets) MonthAt(t unit.UTC) Month {
	m := MonthOf(t.Time()) + 1
	for t < o.Start(m) {
		m--
	}
	return m
}

func (o MonthOffsets) append(b []byte) []byte {
	for _, minutes := range o {
		b = wire.Int(b, int(minutes))
	}
	return b
}

func readMonthOffsets(r *wire.Reader) (o MonthOffsets) {
	for i := range o {
		o[i] = int16(r.Within(1<<15 - 1))
	}
	return o
}

// looks are what each home has been seen to hold, and when.
type looks struct {
	tallies tallies
	// since is the time that has passed since the last look, and reports is how many had been saved by then.
	since   time.Duration
	reports uint64
	// next is the seam before the next tally.
	next seam
	// resold says that the share or the product has changed since the last look.
	resold bool
}

// lookAtHomes credits each home with its floor for the time since the last look, and drops the readings of those that are gone.
func (s *Shard) lookAtHomes(elapsed time.Duration) {
	l, now := &s.looks, s.moment()
	l.since += elapsed
	from := checkin.Moment{Era: now.Era, Time: now.Time.Add(-min(l.since, maxArmedGap))}
	if l.since < HeldInterval && quarterOf(now.Time) <= from.Time {
		return
	}
	joules, millis := make([]int64, len(s.contacts)), now.Time.Sub(from.Time).Milliseconds()
	for i := range joules {
		a := s.ledger.Account(i)
		joules[i] = int64(a.Floor().Watts) * millis / 1000
		if !a.Sure() {
			s.readings.set(i, reading{})
		}
	}
	months := s.assignment.Months
	t := tally{from: from, to: now, month: months.MonthAt(from.Time), seam: l.next, reports: s.reports - l.reports, packed: packJoules(joules)}
	if n := len(l.tallies); n > 0 && l.tallies[n-1].to.Era != now.Era {
		t.seam = saleSeam
	}
	next, hourOf := lookSeam, func(at unit.UTC) time.Duration { return at.Sub(months.Start(t.month)).Truncate(time.Hour) }
	if l.resold || hourOf(from.Time) != hourOf(now.Time) {
		next = saleSeam
	} else if quarterOf(now.Time) > from.Time {
		next = quarterSeam
	}
	*l = looks{tallies: l.tallies.with(t, len(joules)), reports: s.reports, next: next}
}

// A Rate is how many watt-milliseconds a region held in some time, and how many of those are payable.
type Rate struct {
	From, To      unit.UTC
	Held, Payable int64
	// Undecided says that its pay is not known.
	Undecided bool
}

// Rates follow each other with no gap.
type Rates []Rate

// A worth is some of what was held, with its parts that are payable and undecided.
type worth struct{ held, payable, undecided float64 }

// worthOf returns what a watt-second counts for, if it was held between two times.
func (rates Rates) worthOf(from, to unit.UTC) worth {
	var sum worth
	var inside float64
	for _, r := range rates[sort.Search(len(rates), func(i int) bool { return rates[i].To > from }):] {
		if r.From >= to {
			break
		}
		common := float64(min(r.To, to) - max(r.From, from))
		part := common / float64(r.To-r.From)
		inside += common / float64(to-from)
		sum.held += part * float64(r.Held)
		sum.payable += part * float64(r.Payable)
		if r.Undecided {
			sum.undecided += part * float64(r.Held)
		}
	}
	if sum.held <= 0 {
		return worth{}
	}
	return worth{inside, inside * sum.payable / sum.held, inside * sum.undecided / sum.held}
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
}

// Holders answer a HeldQuery. Next, unless zero, is the From of the next page.
type Holders struct {
	Homes []Holder
	Next  uint32
}

// Holders lists the homes that held anything, but for those that were never the fleet's.
func (s *Shard) Holders(q HeldQuery) (page Holders) {
	const pageSize = 20_000
	worths := s.looks.tallies.worths(q.Rates, s.timeline.Map(q.Clocks), len(s.contacts))
	whole := func(joules float64) int64 { return int64(math.Round(joules)) }
	for i := int(q.From); i < len(worths); i++ {
		if len(page.Homes) == pageSize {
			page.Next = uint32(i)
			break
		}
		if m, w := &s.roster.members[i], worths[i]; whole(w.held) > 0 && m.DisownedIndex == 0 {
			page.Homes = append(page.Homes, Holder{m.ID, s.roster.labels[i].name, whole(w.held), whole(w.payable), whole(w.undecided)})
		}
	}
	return page
}

// worths returns each home's, by the rates at the true times at which it held power.
func (ts tallies) worths(rates Rates, times *timeline.Map, homes int) []worth {
	sums := make([]worth, homes)
	for _, t := range ts {
		from, to := t.from.Time, t.to.Time
		if !t.undated {
			from, to = times.Locate(t.from).Best, times.Locate(t.to).Best
		}
		if t.from.Era == t.to.Era { // as with availability, its start dates all of it
			to = from + t.to.Time - t.from.Time
		}
		w := rates.worthOf(from, max(to, from+1))
		if w.held == 0 {
			continue
		}
		for i, joules := range t.joules(homes) {
			sum, j := &sums[i], float64(joules)
			*sum = worth{sum.held + j*w.held, sum.payable + j*w.payable, sum.undecided + j*w.undecided}
		}
	}
	return sums
}

func (l *looks) append(b []byte) []byte {
	return wire.Flags(wire.Uint(wire.Uint(wire.Int(b, l.since), l.reports), l.next), l.resold)
}

func (s *Shard) readLooks(r *wire.Reader) {
	s.looks = looks{since: time.Duration(r.Int()), reports: r.Uint(), next: seam(r.UpTo(uint64(monthSeam)))}
	r.Flags(&s.looks.resold)
}

func (ts tallies) stream(b []byte, drain func([]byte) []byte) []byte {
	b = wire.Uint(b, len(ts))
	for i := range ts {
		b = drain(ts[i].append(b))
	}
	return b
}

func readTallies(from *piecewise.Reader) (ts tallies) {
	for n := from.Count(); n > 0 && !from.Failed(); n-- {
		var t tally
		from.Next(func(r *wire.Reader) { t = readTally(r) })
		ts = append(ts, t)
	}
	return slices.Clip(ts)
}
