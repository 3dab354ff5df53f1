package shard

import (
	"slices"
	"time"

	"prearm/internal/core/piecewise"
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

// hourAt returns when the market's hour at a time began.
func (o MonthOffsets) hourAt(t unit.UTC) unit.UTC {
	start := o.Start(o.MonthAt(t))
	return start.Add(t.Sub(start).Truncate(time.Hour))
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

// unfiled are the tallies of one figure that are not yet in the history.
type unfiled struct {
	// running are those of the market's present hour, and ended those that have yet to be deposited.
	running, ended tallies
}

// looks are what each home has been seen to hold, and when.
type looks struct {
	unfiled
	// since is the time that has passed since the last look.
	since time.Duration
	// next is the seam before the next tally.
	next seam
	// resold says that the share or the product has changed since the last look.
	resold bool
}

// lookAtHomes credits each home with its floor and its offer for the time since the last look, and drops the readings of those that are gone.
func (s *Shard) lookAtHomes(elapsed time.Duration) {
	l, now := &s.looks, s.moment()
	l.since += elapsed
	from := checkin.Moment{Era: now.Era, Time: now.Time.Add(-min(l.since, maxArmedGap))}
	if l.since < HeldInterval && quarterOf(now.Time) <= from.Time {
		return
	}
	joules, offered, millis := make([]int64, len(s.contacts)), make([]int64, len(s.contacts)), now.Time.Sub(from.Time).Milliseconds()
	for i := range joules {
		a := s.ledger.Account(i)
		joules[i] = int64(a.Floor().Watts) * millis / 1000
		if a.Sure() {
			offered[i] = int64(s.paidOffer(i)) * millis / 1000
		} else {
			s.readings.set(i, reading{})
		}
	}
	l.add(tally{from: from, to: now, seam: l.next, packed: packJoules(joules)}, s.assignment.Months, len(joules))
	s.offers.add(tally{from: from, to: now, seam: l.next, packed: packJoules(offered)}, s.assignment.Months, len(offered))
	switch {
	case l.resold:
		l.next = saleSeam
	case quarterOf(now.Time) > from.Time:
		l.next = quarterSeam
	default:
		l.next = lookSeam
	}
	l.since, l.resold = 0, false
}

func (l *unfiled) add(t tally, months MonthOffsets, homes int) {
	if n := len(l.running); n > 0 && months.hourAt(l.running[0].from.Time) != months.hourAt(t.from.Time) {
		l.running[0].seam = hourSeam
		l.ended = append(l.ended, slices.DeleteFunc(l.running, func(t tally) bool { return t.packed == nil })...).within(maxUnfiledBytes, homes)
		l.running = nil
	} else if n > 0 && l.running[n-1].to.Era != t.from.Era {
		t.seam = saleSeam
	}
	l.running = append(l.running, t).within(hourBytes, homes)
}

func (l *looks) append(b []byte) []byte {
	return wire.Flags(wire.Uint(wire.Int(b, l.since), l.next), l.resold)
}

func (s *Shard) readLooks(r *wire.Reader) {
	s.looks = looks{since: time.Duration(r.Int()), next: seam(r.UpTo(uint64(hourSeam)))}
	r.Flags(&s.looks.resold)
}

func (ts tallies) stream(b []byte, drain func([]byte) []byte) []byte {
	b = wire.Uint(b, len(ts))
	for i := range ts {
		b = drain(appendTally(b, ts[i]))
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
