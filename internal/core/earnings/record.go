// Package earnings tallies what each of a shard's homes held and offered, by which a region's pay is divided among them.
//
// What a region held is known exactly, from its availability. To divide that, a shard looks at each home a few times a minute,
// which costs a check-in nothing. The tallies of each finished hour go to the archive. See journal/months-end.md.
package earnings

import (
	"slices"
	"time"

	"prearm/internal/core/availability"
	"prearm/internal/core/deposit"
	"prearm/internal/core/piecewise"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// HeldInterval is the usual time between two looks. There is also one as each quarter of an hour begins.
const HeldInterval = 20 * time.Second

// unfiled are the tallies of one figure that are not yet in the history.
type unfiled struct {
	// running are those of the market's present hour, and ended those that have yet to be deposited.
	running, ended tallies
}

// A Record is what each of one shard's homes has been seen to hold and to offer, and when. The zero value is empty.
type Record struct {
	held, offers unfiled
	// since is the time that has passed since the last look.
	since time.Duration
	// next is the seam before the next tally.
	next seam
	// resold says that the share or the product has changed since the last look.
	resold bool
}

// NoteSale says that the shard's share or product has changed, so that the next tallies are kept apart from the last.
func (l *Record) NoteSale() { l.resold = true }

// Look runs at every entry. If a look is due, it credits each of so many homes with the watts that see gives, for the time since the last.
func (l *Record) Look(now checkin.Moment, elapsed time.Duration, months MonthOffsets, homes int, see func(position int) (held, offered unit.Watts)) {
	l.since += elapsed
	from := checkin.Moment{Era: now.Era, Time: now.Time.Add(-min(l.since, availability.MaxStep))}
	if l.since < HeldInterval && availability.QuarterOf(now.Time) <= from.Time {
		return
	}
	held, offered, millis := make([]int64, homes), make([]int64, homes), now.Time.Sub(from.Time).Milliseconds()
	for i := range homes {
		holds, offers := see(i)
		held[i], offered[i] = int64(holds)*millis/1000, int64(offers)*millis/1000
	}
	l.held.add(tally{from: from, to: now, seam: l.next, packed: Pack(held)}, months, homes)
	l.offers.add(tally{from: from, to: now, seam: l.next, packed: Pack(offered)}, months, homes)
	switch {
	case l.resold:
		l.next = saleSeam
	case availability.QuarterOf(now.Time) > from.Time:
		l.next = quarterSeam
	default:
		l.next = lookSeam
	}
	l.since, l.resold = 0, false
}

// TakeDeposit gives up some tallies of finished hours for the archive. It returns the zero deposit if there are none.
func (l *Record) TakeDeposit() (d deposit.Deposit) {
	if l.held.ended != nil {
		d, l.held.ended = l.held.ended.deposit(), nil
	} else if l.offers.ended != nil {
		d, l.offers.ended = l.offers.ended.depositOffers(), nil
	}
	return d
}

// Size returns about how many bytes it takes in a snapshot.
func (l *Record) Size() int {
	return l.held.ended.size() + l.held.running.size() + l.offers.ended.size() + l.offers.running.size()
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

// Append appends all but the tallies.
func (l *Record) Append(b []byte) []byte {
	return wire.Flags(wire.Uint(wire.Int(b, l.since), l.next), l.resold)
}

// Read reads what Append wrote.
func (l *Record) Read(r *wire.Reader) {
	*l = Record{since: time.Duration(r.Int()), next: seam(r.UpTo(uint64(hourSeam)))}
	r.Flags(&l.resold)
}

// StreamHeld appends the tallies of what was held, and passes b through drain after each.
func (l *Record) StreamHeld(b []byte, drain func([]byte) []byte) []byte {
	return l.held.running.stream(l.held.ended.stream(b, drain), drain)
}

// ReadHeld reads what StreamHeld wrote.
func (l *Record) ReadHeld(from *piecewise.Reader) {
	l.held.ended, l.held.running = readTallies(from), readTallies(from)
}

// StreamOffers is StreamHeld for what was offered.
func (l *Record) StreamOffers(b []byte, drain func([]byte) []byte) []byte {
	return l.offers.running.stream(l.offers.ended.stream(b, drain), drain)
}

// ReadOffers reads what StreamOffers wrote.
func (l *Record) ReadOffers(from *piecewise.Reader) {
	l.offers.ended, l.offers.running = readTallies(from), readTallies(from)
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
