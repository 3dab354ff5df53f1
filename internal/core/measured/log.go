// Package measured adds homes' traces up into a log of each second, for the grid operator, and scores that
// against the reference meter. No home's own seconds are stored. See journal/fcr-n.md.
package measured

import (
	"cmp"
	"math"
	"slices"
	"time"

	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

const (
	// Late is for how long a second stays open for the traces of homes that were out of reach.
	Late = 5 * time.Minute
	// early allows for the error in a home's idea of the cluster's time.
	early = 5 * time.Second
	// mostEarlier bounds the open minutes of earlier eras. Beyond it the oldest close early, and so keep their gaps.
	// The present era's are bounded by Late.
	mostEarlier = 24
	// coveredPercent of the shares must have a reading, or the second is a gap.
	coveredPercent = 97
)

// A Second is the sum over some homes, in watts drawn from the grid.
type Second struct {
	// Draw and Baseline are of the homes whose traces have the second. Covered sums their shares.
	Draw, Baseline, Covered unit.Watts
	// Armed is the floor: the shares that should be covered.
	Armed unit.Watts
}

// Delivered returns how much less than their baseline the homes drew.
func (s Second) Delivered() unit.Watts { return s.Baseline - s.Draw }

// Gap reports whether too many homes' readings are lacking for the sums to stand for all.
func (s Second) Gap() bool { return s.Covered < s.Armed.Percent(coveredPercent) }

// Add adds other homes' second.
func (s *Second) Add(o Second) {
	*s = Second{s.Draw + o.Draw, s.Baseline + o.Baseline, s.Covered + o.Covered, s.Armed + o.Armed}
}

// A Minute is the unit in which the log is stored. Its time is the cluster's, and is put on the meter's when it is read.
type Minute struct {
	From    checkin.Moment
	Seconds [60]Second
	// Blind has a bit for each second in which homes may have given power that the shard could not count.
	Blind uint64
}

// At returns the time of one of its seconds.
func (m *Minute) At(second int) checkin.Moment {
	return checkin.Moment{Era: m.From.Era, Time: m.From.Time + 1000*unit.UTC(second)}
}

// A Log is one shard's minutes that are still open, in the order in which they were opened. It is replicated.
type Log struct{ Open []Minute }

// A Cursor is the last second of one home's that the log has counted.
type Cursor = checkin.Moment

// find returns the open minute that has a time, or nil.
func (l *Log) find(at checkin.Moment) *Minute {
	at.Time -= at.Time % 60_000
	for i := range slices.Backward(l.Open) {
		if l.Open[i].From == at {
			return &l.Open[i]
		}
	}
	return nil
}

// open is find, but adds a minute that is lacking.
func (l *Log) open(at checkin.Moment) *Minute {
	if m := l.find(at); m != nil {
		return m
	}
	l.Open = append(l.Open, Minute{From: checkin.Moment{Era: at.Era, Time: at.Time - at.Time%60_000}})
	return &l.Open[len(l.Open)-1]
}

func (l *Log) earlier(present checkin.Era) (n int) {
	for i := range l.Open {
		if l.Open[i].From.Era != present {
			n++
		}
	}
	return n
}

// Eras are a shard's: see [timeline.Timeline.Carry].
type Eras interface {
	Carry(checkin.Era) (timeline.Carry, bool)
}

// Add counts a home's trace, and each of its seconds at most once. It believes the home as far as its rating
// goes (promise 8). A second that is not recent is dropped, and so leaves a gap.
//
// A home goes by one leader's time until the next has answered it. Those seconds stay in their own era's minutes,
// since only the meter can tell just how the two clocks stood.
func (l *Log) Add(now checkin.Moment, eras Eras, home *Cursor, rating unit.Watts, trace checkin.Trace) {
	era := trace.First.Era
	own, known := eras.Carry(era)
	if !known {
		return
	}
	from := max(now.Time.Add(-Late)-own.By, own.Lasted.From.Add(-early))
	until := min(now.Time.Add(early)-own.By, own.Lasted.To.Add(plan.LongestContinuousLease))
	if last, known := eras.Carry(home.Era); known && home.Time+last.By <= now.Time.Add(Late) { // or else the clock has gone back
		from = max(from, home.Time+last.By-own.By+1)
	}
	for at, s := range trace.Seconds() {
		if at < from || at > until {
			continue
		}
		second := checkin.Moment{Era: era, Time: at}
		if era != now.Era && l.find(second) == nil && l.earlier(now.Era) >= mostEarlier {
			continue
		}
		draw := min(max(s.Draw, -rating), rating)
		l.open(second).Seconds[at%60_000/1000].Add(Second{Draw: draw, Baseline: draw + min(max(s.Baseline-s.Draw, -rating), rating), Covered: min(s.Share, rating)})
		*home = second
	}
}

// NoteArmed takes a floor that has held from one time until now.
func (l *Log) NoteArmed(since unit.UTC, now checkin.Moment, floor unit.Watts) {
	since = max(since, now.Time.Add(-Late))
	for at := since - since%1000 + 1000; at <= now.Time && floor > 0; at += 1000 {
		l.open(checkin.Moment{Era: now.Era, Time: at}).Seconds[at%60_000/1000].Armed = floor
	}
}

// NoteBlind marks a time in which the shard had no entry, and cannot say what its floor was.
func (l *Log) NoteBlind(since checkin.Moment, length time.Duration) {
	for at := since.Time - since.Time%1000 + 1000; at <= since.Time.Add(length); at += 1000 {
		l.open(checkin.Moment{Era: since.Era, Time: at}).Blind |= 1 << (at % 60_000 / 1000)
	}
}

// Close removes and returns the minutes that can take no more. If the clock has jumped, a later minute may have the same time.
func (l *Log) Close(now checkin.Moment, eras Eras) (closed []Minute) {
	excess := l.earlier(now.Era) - mostEarlier
	over := func(m *Minute) bool {
		if m.From.Era != now.Era && excess > 0 {
			excess--
			return true
		}
		own, known := eras.Carry(m.From.Era)
		from := m.From.Time + own.By
		return !known || from.Add(time.Minute+Late) <= now.Time || from > now.Time.Add(early)
	}
	for i := 0; i < len(l.Open); i++ {
		if over(&l.Open[i]) {
			closed = append(closed, l.Open[i])
			l.Open, i = slices.Delete(l.Open, i, i+1), i-1
		}
	}
	slices.SortFunc(closed, func(a, b Minute) int {
		return cmp.Or(cmp.Compare(a.From.Era, b.From.Era), cmp.Compare(a.From.Time, b.From.Time))
	})
	return closed
}

// AppendMinutes appends the encoded minutes to b. Each second is its difference from the one before.
func AppendMinutes(b []byte, minutes []Minute) []byte {
	return wire.List(b, minutes, func(b []byte, m Minute) []byte {
		b = wire.Uint(wire.Uint(wire.Uint(b, m.From.Era), m.From.Time/60_000), m.Blind)
		var last Second
		for _, s := range m.Seconds {
			b = wire.Int(wire.Int(wire.Int(wire.Int(b, s.Draw-last.Draw), s.Baseline-last.Baseline), s.Covered-last.Covered), s.Armed-last.Armed)
			last = s
		}
		return b
	})
}

// ReadMinutes reads what [AppendMinutes] wrote.
func ReadMinutes(r *wire.Reader) []Minute {
	return wire.ReadList(r, func(r *wire.Reader) (m Minute) {
		m.From = checkin.Moment{Era: checkin.Era(r.UpTo(math.MaxUint32)), Time: unit.UTC(r.UpTo(uint64(unit.LastUTC/60_000))) * 60_000}
		m.Blind = r.Uint()
		var sum Second
		for i := range m.Seconds {
			sum.Add(Second{unit.Watts(r.Int()), unit.Watts(r.Int()), unit.Watts(r.Int()), unit.Watts(r.Int())})
			m.Seconds[i] = sum
		}
		return m
	})
}
