// Package measured adds homes' traces up into a log of each second, for the grid operator, and scores that
// against the reference meter. No home's own seconds are stored. See journal/fcr-n.md.
package measured

import (
	"cmp"
	"math"
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

const (
	// Late is for how long a second stays open for the traces of homes that were out of reach.
	Late = 5 * time.Minute
	// early allows for the error in a home's idea of the cluster's time.
	early = 5 * time.Second
	// maxOpen is more minutes than can be open at once, unless clocks have jumped.
	maxOpen = 16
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

// second returns the place of a time, or nil if there is no room for it.
func (l *Log) second(era checkin.Era, t unit.UTC) *Second {
	if m := l.minute(era, t); m != nil {
		return &m.Seconds[t%60_000/1000]
	}
	return nil
}

func (l *Log) minute(era checkin.Era, t unit.UTC) *Minute {
	from := checkin.Moment{Era: era, Time: t - t%60_000}
	i := len(l.Open) - 1
	for i >= 0 && l.Open[i].From != from {
		i--
	}
	if i < 0 {
		if len(l.Open) == maxOpen {
			return nil
		}
		i, l.Open = len(l.Open), append(l.Open, Minute{From: from})
	}
	return &l.Open[i]
}

// Add counts a home's trace, and each of its seconds at most once. It believes the home as far as its rating
// goes (promise 8). A second of another era, or that is not recent, is dropped, and so leaves a gap.
func (l *Log) Add(now checkin.Moment, home *Cursor, rating unit.Watts, trace checkin.Trace) {
	if trace.First.Era != now.Era {
		return
	}
	if home.Era != now.Era || home.Time > now.Time.Add(Late) { // the clock has gone back, beyond any minute that is open
		*home = Cursor{Era: now.Era}
	}
	for at, s := range trace.Seconds() {
		if at <= home.Time || at < now.Time.Add(-Late) || at > now.Time.Add(early) {
			continue
		}
		if sum := l.second(now.Era, at); sum != nil {
			draw := min(max(s.Draw, -rating), rating)
			sum.Add(Second{Draw: draw, Baseline: draw + min(max(s.Baseline-s.Draw, -rating), rating), Covered: min(s.Share, rating)})
			home.Time = at
		}
	}
}

// NoteArmed takes a floor that has held from one time until now.
func (l *Log) NoteArmed(since unit.UTC, now checkin.Moment, floor unit.Watts) {
	since = max(since, now.Time.Add(-Late))
	for at := since - since%1000 + 1000; at <= now.Time && floor > 0; at += 1000 {
		if sum := l.second(now.Era, at); sum != nil {
			sum.Armed = floor
		}
	}
}

// NoteBlind marks a time in which the shard had no entry, and cannot say what its floor was.
func (l *Log) NoteBlind(since checkin.Moment, length time.Duration) {
	for at := since.Time - since.Time%1000 + 1000; at <= since.Time.Add(length); at += 1000 {
		if m := l.minute(since.Era, at); m != nil {
			m.Blind |= 1 << (at % 60_000 / 1000)
		}
	}
}

// Close removes and returns the minutes that can take no more. If the clock has jumped, a later minute may have the same time.
func (l *Log) Close(now checkin.Moment) (closed []Minute) {
	over := func(m *Minute) bool {
		return m.From.Era != now.Era || m.From.Time.Add(time.Minute+Late) <= now.Time || m.From.Time > now.Time.Add(early)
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
