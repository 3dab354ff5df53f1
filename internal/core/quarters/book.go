// Package quarters is a shard's books of a continuous product: its homes' tallies, who held a share, the measured log, and the
// weights by which money is divided. Each waits in the replicated state, and then goes to the archive. See journal/fcr-n.md.
package quarters

import (
	"time"

	"prearm/internal/core/deposit"
	"prearm/internal/core/logbook"
	"prearm/internal/core/measured"
	"prearm/internal/core/tally"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

const (
	// With largestPage waiting for an entry that saves no report, homes are left to keep their tallies.
	largestPage = 8 << 20
	// The log is deposited minutesAtOnce. Beyond mostMinutes the oldest are dropped, which would take a day of reports in every entry.
	minutesAtOnce, mostMinutes = 15, 24 * 60
	// usualPause is longer than a working shard goes without an entry.
	usualPause = 3 * time.Second
)

// A Book is one shard's. The zero value is empty, and stays so until a home speaks of a continuous product.
type Book struct {
	homes []home // by position in the roster
	// last is the time of the last entry, and floor what was armed just before its check-ins.
	last  checkin.Moment
	floor unit.Watts

	page tally.Page
	// pageSince is the shard's age when the page was begun.
	pageSince time.Duration
	// running is the roll of the present quarter-hour, and ended are those that have yet to be deposited.
	running roll
	ended   []roll

	log    measured.Log
	closed []measured.Minute

	slots    []slot
	setbacks setbacks
	holdings holdings
}

type home struct {
	quota  tally.Quota
	traced measured.Cursor
	paid   paid
}

// A Home is the sender of a request, as its shard knows it.
type Home struct {
	ID       checkin.DeviceID
	Position int
	// Rating is the highest that it has had, by which its trace is believed. Most is what it may be asked for now: see [Book.NoteBound].
	Rating, Most unit.Watts
	// Proved says that the request is known to be its own.
	Proved bool
}

// home returns the one at a position, which from now on is known to offer the product.
func (b *Book) home(position int, log *logbook.Book) *home {
	if b.homes == nil {
		b.last = log.Moment()
	}
	if position >= len(b.homes) {
		b.homes = append(b.homes, make([]home, position+1-len(b.homes))...)
	}
	h := &b.homes[position]
	if h.paid.until == 0 {
		h.paid.until = b.setbacks.steady(log.Moment(), log).Add(-time.Second)
	}
	return h
}

// Take takes what a request has for the books, and reports whether its tallies are saved. A forged one saves none (promise 9).
func (b *Book) Take(from Home, q *checkin.Request, log *logbook.Book) (saved bool) {
	if q.Continuous.Product == 0 && len(q.Tallies) == 0 && len(q.Trace.Data) == 0 {
		return false
	}
	h := b.home(from.Position, log)
	b.log.Add(log.Moment(), log, &h.traced, from.Rating, q.Trace)
	if len(q.Tallies) == 0 || !from.Proved || len(b.page.Data) >= largestPage || !h.quota.Take(log.Age, len(q.Tallies)) {
		return false
	}
	if len(b.page.Data) == 0 {
		b.pageSince = log.Age
	}
	b.page.Add(from.ID, q.Tallies)
	for i := range q.Tallies {
		b.weigh(from, &q.Tallies[i], log)
	}
	h.paid.dropBounds()
	return true
}

// NoteShare says that a home holds a share, so that its record is missing until a tally comes.
func (b *Book) NoteShare(position int, share unit.Watts, log *logbook.Book) {
	b.home(position, log)
	b.holdings.note(position, share)
	b.running.add(position, log.Moment())
}

// Advance runs at each entry, before its check-ins. The floor has held since the entry before, which was between elapsed and longest ago.
func (b *Book) Advance(log *logbook.Book, elapsed, longest time.Duration, floor unit.Watts, share func(position int) unit.Watts) {
	if b.homes == nil {
		return
	}
	now, last := log.Moment(), b.last
	pause := max(elapsed, now.Time.Sub(last.Time))
	if now.Time < last.Time {
		pause = longest // the clock has gone back, and so does not say
	}
	if pause > usualPause && floor < b.floor.Percent(100-contract.TolerancePercent) {
		b.log.NoteBlind(last, min(pause, plan.LongestContinuousLease)) // leases ran out at some time in it
	} else if now.Era != last.Era && floor > 0 && longest-elapsed > time.Second {
		b.log.NoteBlind(last, min(longest+time.Second, plan.LongestContinuousLease)) // the floor may have been noted for too short a time
	}
	if now.Era == last.Era {
		elapsed = pause
	}
	b.closed = append(b.closed, b.log.Close(now, log)...)
	b.closed = b.closed[max(len(b.closed)-mostMinutes, 0):]
	b.log.NoteArmed(now.Time.Add(-elapsed), now, floor)
	b.setbacks.note(last.Time.Sub(now.Time), log.Index)

	if now.Era != last.Era || plan.QuarterOf(now.Time) != plan.QuarterOf(last.Time) {
		if b.running.homes != nil {
			b.ended, b.running = append(b.ended, b.running), roll{}
		}
		for position := range b.homes {
			if share(position) > 0 {
				b.running.add(position, now)
			}
		}
	} else if b.running.homes != nil && floor > 0 {
		b.running.length = now.Time.Sub(b.running.from.Time)
	}
	b.last, b.floor = now, floor
}

// RenewQuotas follows a theft, since the thief may have used them up.
func (b *Book) RenewQuotas() {
	for i := range b.homes {
		b.homes[i].quota = tally.Quota{}
	}
}

// TakeDeposit gives up whatever is due for the archive, one kind at a time. It returns the zero deposit if nothing is.
func (b *Book) TakeDeposit(age time.Duration) (d deposit.Deposit) {
	switch {
	case len(b.page.Data) >= tally.FullPage, len(b.ended) > 0, len(b.page.Data) > 0 && age-b.pageSince >= plan.Quarter:
		d = deposit.Deposit{Data: appendRecords([]byte(deposit.TalliesMark), b.page, b.ended)}
		_ = tally.ReadPage(b.page.Data, func(_ checkin.DeviceID, t checkin.Tally) { d.Index(quarterKey(deposit.RecordMinutes, t.From.Time)) }) // it wrote them
		for _, r := range b.ended {
			d.Index(quarterKey(deposit.RecordMinutes, r.from.Time))
		}
		b.page, b.pageSince, b.ended = tally.Page{}, 0, nil
	case len(b.closed) >= minutesAtOnce, len(b.closed) > 0 && len(b.log.Open) == 0:
		d = deposit.Deposit{Data: measured.AppendMinutes([]byte(deposit.TalliesMark), b.closed)}
		for i := range b.closed {
			d.Index(quarterKey(deposit.LogMinutes, b.closed[i].From.Time))
		}
		b.closed = nil
	default:
		d = b.depositWeights(age)
	}
	return d
}

// quarterKey returns the key in the archive's index of the quarter-hour that a time lies in.
func quarterKey(kind int64, t unit.UTC) int64 {
	return kind + deposit.Minute(plan.QuarterOf(min(max(t, 0), unit.LastUTC)))
}

// A roll names the homes that held a share at any moment of a time within one quarter-hour, and one era.
type roll struct {
	from   checkin.Moment
	length time.Duration
	homes  []byte // a bit for each position
}

func (r *roll) add(position int, now checkin.Moment) {
	if r.homes == nil {
		r.from = now
	}
	if position/8 >= len(r.homes) {
		r.homes = append(r.homes, make([]byte, position/8+1-len(r.homes))...)
	}
	r.homes[position/8] |= 1 << (position % 8)
	r.length = now.Time.Sub(r.from.Time)
}

func (r *roll) has(position int) bool {
	return position/8 < len(r.homes) && r.homes[position/8]&(1<<(position%8)) != 0
}

func appendRoll(b []byte, r roll) []byte {
	return wire.Bytes(wire.Millis(r.from.Append(b), r.length), r.homes)
}

func readRoll(r *wire.Reader) roll {
	return roll{checkin.ReadMoment(r), r.Millis(), append([]byte(nil), r.Bytes()...)}
}

func appendRecords(b []byte, page tally.Page, rolls []roll) []byte {
	return wire.List(wire.Bytes(b, page.Data), rolls, appendRoll)
}
