package shard

import (
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// What a region held is known exactly, from its availability. To divide that among its homes, a shard looks at each
// home's floor a few times a minute. That costs a check-in nothing. See journal/months-end.md.

const (
	// HeldInterval is the least time between two looks.
	HeldInterval = 20 * time.Second
	// keptMonths is how many months are kept, besides the one that is running.
	keptMonths = 13
)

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

// heldMonths is how many watt-seconds each home has held, by month and by position in the roster.
type heldMonths struct {
	running Month
	joules  []int64
	// since is the time that has passed since the last look.
	since time.Duration
	// past is in the order in which the months ended, which a wrong clock may not have kept to.
	past []pastMonth
}

type pastMonth struct {
	month  Month
	packed []byte
}

// in returns a month's watt-seconds. If the clock has gone back, the month may be both past and running.
func (h *heldMonths) in(month Month, homes int) []int64 {
	joules := make([]int64, homes)
	if month == h.running {
		copy(joules, h.joules)
	}
	for _, p := range h.past {
		for i, r := 0, wire.NewReader(p.packed); p.month == month && r.More() && i < homes; i++ {
			joules[i] += int64(r.Uint())
		}
	}
	return joules
}

func pack(joules []int64) (b []byte) {
	for _, j := range joules {
		b = wire.Uint(b, j)
	}
	return slices.Clip(b)
}

// begin moves the running month to the past, unless nothing was held in it.
func (h *heldMonths) begin(next Month) {
	if slices.ContainsFunc(h.joules, func(j int64) bool { return j > 0 }) {
		ended := pastMonth{h.running, pack(h.in(h.running, len(h.joules)))}
		h.past = append(slices.DeleteFunc(h.past, func(p pastMonth) bool { return p.month == ended.month }), ended)
		h.past = slices.Delete(h.past, 0, max(len(h.past)-keptMonths, 0))
	}
	h.running = next
	clear(h.joules)
}

// lookAtHomes credits each home with its floor for the time since the last look, and drops the readings of those that are gone.
func (s *Shard) lookAtHomes(elapsed time.Duration) {
	h := &s.heldMonths
	if h.since += elapsed; h.since < HeldInterval {
		return
	}
	if month := s.assignment.Months.MonthAt(s.timeline.Now); month != h.running {
		h.begin(month)
	}
	h.joules = append(h.joules, make([]int64, len(s.contacts)-len(h.joules))...)
	millis := min(h.since, maxArmedGap).Milliseconds()
	for i := range h.joules {
		a := s.ledger.Account(i)
		h.joules[i] += int64(a.Floor().Watts) * millis / 1000
		if !a.Sure() {
			s.readings.set(i, reading{})
		}
	}
	h.since = 0
}

// A HeldQuery asks for a page of homes, from a position in the roster on.
type HeldQuery struct {
	Month Month
	From  uint32
}

// A Holder is how much one home held in a month, in watt-seconds.
type Holder struct {
	ID     checkin.DeviceID
	Name   string
	Joules int64
}

// Holders answer a HeldQuery. Next, unless zero, is the From of the next page.
type Holders struct {
	Homes []Holder
	Next  uint32
}

// Holders lists the homes that held anything in a month, but for those that were never the fleet's.
func (s *Shard) Holders(q HeldQuery) (page Holders) {
	const pageSize = 5000
	joules := s.heldMonths.in(q.Month, len(s.contacts))
	for i := int(q.From); i < len(joules); i++ {
		if len(page.Homes) == pageSize {
			page.Next = uint32(i)
			break
		}
		if m := &s.roster.members[i]; joules[i] > 0 && m.DisownedIndex == 0 {
			page.Homes = append(page.Homes, Holder{m.ID, s.roster.labels[i].name, joules[i]})
		}
	}
	return page
}

func (h *heldMonths) append(b []byte) []byte {
	b = wire.List(wire.Int(wire.Uint(b, h.running), h.since), h.joules, wire.Uint)
	return wire.List(b, h.past, func(b []byte, p pastMonth) []byte { return wire.Bytes(wire.Uint(b, p.month), p.packed) })
}

func (h *heldMonths) read(r *wire.Reader, homes int) {
	h.running, h.since = Month(r.Uint()), time.Duration(r.Int())
	if h.joules = wire.ReadList(r, func(r *wire.Reader) int64 { return int64(r.Uint()) }); len(h.joules) > homes {
		r.Fail()
	}
	h.past = wire.ReadList(r, func(r *wire.Reader) pastMonth { return pastMonth{Month(r.Uint()), slices.Clone(r.Bytes())} })
}
