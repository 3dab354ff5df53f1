package quarters

import (
	"slices"
	"sort"
	"time"

	"prearm/internal/core/deposit"
	"prearm/internal/core/logbook"
	"prearm/internal/core/measured"
	"prearm/internal/core/timeline"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// sharp is the widest that a minute's date may be, for its seconds to be set against the meter's.
const sharp = 2 * time.Second

// A LogQuery asks for each second of a period, which begins and ends at whole ones. With Edges, which rise from its start to its end,
// it asks instead what was armed between each two.
type LogQuery struct {
	contract.Period
	Edges  []unit.UTC
	Clocks timeline.Evidence
}

// A Log answers a LogQuery.
type Log struct {
	// Unknown says which of Seconds cannot be stated.
	Seconds []measured.Second
	Unknown []bool
	// Armed is in watt-seconds. Like availability, it goes by the best guess at a date.
	Armed []int64
	// Lost are the times that a restore or an accepted loss has taken from the shard.
	Lost []timeline.Range
}

// A LogReader gathers one from a shard's state and history.
type LogReader struct {
	log      Log
	query    LogQuery
	times    *timeline.Map
	disowned levels
	parts    merger
}

// BeginLog returns a reader that has the minutes which are not yet in the history.
func (b *Book) BeginLog(q LogQuery, log *logbook.Book) *LogReader {
	r := &LogReader{query: q, times: new(log.AsOf(log.Index)).Map(q.Clocks)}
	if r.disowned = b.holdings.levels(r.times); q.Edges != nil {
		r.log.Armed = make([]int64, len(q.Edges)-1)
	} else {
		seconds := q.To.Sub(q.From) / time.Second
		r.log.Seconds, r.log.Unknown = make([]measured.Second, seconds), make([]bool, seconds)
	}
	r.log.Lost = log.LostOn(r.times)
	for _, lost := range r.log.Lost {
		r.doubt(lost.From, lost.To)
	}
	r.doubt(r.times.Locate(log.Moment()).Best, q.To)
	for _, m := range slices.Concat(b.closed, b.log.Open) {
		r.add(&m)
	}
	return r
}

// doubt marks the seconds from one time until another.
func (r *LogReader) doubt(from, to unit.UTC) {
	for i := max(from-r.query.From+999, 0) / 1000; i < unit.UTC(len(r.log.Unknown)) && r.query.From+1000*i < to; i++ {
		r.log.Unknown[i] = true
	}
}

// Minutes returns the ranges of the archive's index, both ends included, that hold the deposits to pass to Add.
func (r *LogReader) Minutes() [][2]int64 {
	return keysOf(deposit.LogMinutes, r.times, timeline.Range{From: r.query.From.Add(-sharp), To: r.query.To.Add(sharp)})
}

// Add adds a deposit's minutes.
func (r *LogReader) Add(data []byte) error {
	in := open(data)
	for _, m := range measured.ReadMinutes(&in) {
		r.add(&m)
	}
	return in.End()
}

func (r *LogReader) add(m *measured.Minute) {
	date := r.times.Locate(m.From)
	first := (date.Best + 500) / 1000 * 1000
	if r.query.Edges != nil {
		r.addArmed(m, first)
		return
	}
	for n := range m.Seconds {
		s, at := m.Seconds[n], first+1000*unit.UTC(n)
		blind := m.Blind&(1<<n) != 0
		if !blind && s == (measured.Second{}) {
			continue
		}
		// Each second has its own date, since the first of a minute may be from before its era began, or before the meter did.
		if own := r.times.Locate(m.At(n)); blind || own.To > own.From.Add(sharp) || own.Best.Sub(at).Abs() > time.Second {
			r.doubt(at, at+1000)
		}
		if at >= r.query.From && at < r.query.To {
			r.parts.put(r.log.Seconds, int((at-r.query.From)/1000), m.From.Era, s)
		}
	}
}

func (r *LogReader) addArmed(m *measured.Minute, first unit.UTC) {
	edges := r.query.Edges
	next := sort.Search(len(edges), func(i int) bool { return edges[i] > first })
	for n := range m.Seconds {
		for next < len(edges) && edges[next] <= first+1000*unit.UTC(n) {
			next++
		}
		if next > 0 && next < len(edges) {
			s, _ := r.disowned.owned(m.Seconds[n], first+1000*unit.UTC(n))
			r.log.Armed[next-1] += int64(s.Armed)
		}
	}
}

// Answer returns what has been gathered.
func (r *LogReader) Answer() Log {
	s := r.log.Seconds
	r.parts.finish(s, r.times.Timeline)
	// Rounding can leave a second between two minutes, and a change of leader one more.
	last := -1
	for i := range s {
		if s[i].Armed == 0 {
			continue
		}
		for n := last + 1; last >= 0 && i-last <= 3 && n < i; n++ {
			r.log.Unknown[n] = true
		}
		last = i
	}
	for i := range s {
		var tainted bool
		s[i], tainted = r.disowned.owned(s[i], r.query.From+1000*unit.UTC(i))
		r.log.Unknown[i] = r.log.Unknown[i] || tainted
	}
	return r.log
}

// AddTo adds the log to the rows of its region or its group.
func (l Log) AddTo(rows []measured.Row) {
	for i := range min(len(rows), len(l.Seconds)) {
		rows[i].Add(l.Seconds[i])
		rows[i].Unknown = rows[i].Unknown || l.Unknown[i]
	}
}

// MarshalBinary encodes the log, which may have more seconds than a list in a call can.
func (l Log) MarshalBinary() ([]byte, error) {
	b := wire.Uint(nil, len(l.Seconds))
	for i, s := range l.Seconds {
		b = wire.Flags(wire.Int(wire.Int(wire.Int(wire.Int(b, s.Draw), s.Baseline), s.Covered), s.Armed), l.Unknown[i])
	}
	return wire.List(wire.List(b, l.Armed, wire.Int), l.Lost, func(b []byte, r timeline.Range) []byte { return wire.Int(wire.Int(b, r.From), r.To) }), nil
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (l *Log) UnmarshalBinary(data []byte) error {
	r := wire.NewReader(data)
	n, watts := r.Count(), func() unit.Watts { return unit.Watts(r.Int()) }
	l.Seconds, l.Unknown = make([]measured.Second, n), make([]bool, n)
	for i := range n {
		l.Seconds[i] = measured.Second{Draw: watts(), Baseline: watts(), Covered: watts(), Armed: watts()}
		r.Flags(&l.Unknown[i])
	}
	l.Armed = wire.ReadList(&r, (*wire.Reader).Int)
	l.Lost = wire.ReadList(&r, func(r *wire.Reader) timeline.Range {
		return timeline.Range{From: unit.UTC(r.Int()), To: unit.UTC(r.Int())}
	})
	return r.End()
}
