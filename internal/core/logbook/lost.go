package logbook

import (
	"cmp"
	"slices"
	"time"

	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A LostTime is a time whose log entries a restore or a loss has taken. Those may have enrolled or revoked any
// device that is enrolled or revoked after the lost time, so its membership in that time is unknown (promise 10).
type LostTime struct {
	// After is the last entry before the lost time, and From is its time. To is the next entry's, once there is one.
	After    uint64
	From, To checkin.Moment
}

func (g LostTime) open() bool { return g.To == checkin.Moment{} }

// holds reports whether a time lies inside the lost time, where no entry that the log still has was stamped. Its first
// millisecond is left out: a restore of format 1 gives that to the revocations whose dates it does not know.
func (g LostTime) holds(t unit.UTC) bool { return g.From.Time+1 < t && t < g.To.Time }

// DateOf returns when an order takes effect: now, unless it first did so in a lost time. If it was obeyed before, the fleet
// group heard that at the given time. With repeats it also knows the place in this shard's log.
func (l *Book) DateOf(obeyed unit.UTC, repeats bool) unit.UTC {
	if obeyed == 0 || len(l.lost) == 0 {
		return l.Now
	}
	if slices.ContainsFunc(l.lost, func(g LostTime) bool { return g.holds(obeyed) }) {
		return obeyed
	}
	if !repeats { // the date is from a copy of the audit log, and the shard may never have had the order
		return l.Now
	}
	last := l.lost[len(l.lost)-1] // the receipt was late, or the two groups' clocks differed
	return min(max(obeyed, last.From.Time+2), last.To.Time-1)
}

// DatedInLostTime reports whether a change, in the given entry, has the date of a forgotten one that it repeats.
func DatedInLostTime(lost []LostTime, index uint64, at unit.UTC) bool {
	return slices.ContainsFunc(lost, func(g LostTime) bool { return g.After < index && g.holds(at) })
}

// Redone is [DatedInLostTime] for all of the log's.
func (l *Book) Redone(index uint64, at unit.UTC) bool { return DatedInLostTime(l.lost, index, at) }

// HasLost reports whether the log has ever lost entries.
func (l *Book) HasLost() bool { return len(l.lost) > 0 }

// Recovered returns when the last lost time ended, or now if it has yet to. There must be one.
func (l *Book) Recovered() unit.UTC { return cmp.Or(l.lost[len(l.lost)-1].To.Time, l.Now) }

// AfterAllLosses reports whether the log has lost entries, but none since the given one.
func (l *Book) AfterAllLosses(index uint64) bool {
	return l.HasLost() && l.lost[len(l.lost)-1].After < index
}

// LostFromNow returns the lost time that there would be, if the entries after the last were lost.
func (l *Book) LostFromNow() LostTime { return LostTime{After: l.Index, From: l.Moment()} }

// BeginLostTime notes one, unless another has yet to end.
func (l *Book) BeginLostTime(g LostTime) {
	if !slices.ContainsFunc(l.lost, LostTime.open) {
		l.lost = append(l.lost, g)
	}
}

// EndLostTime ends any that is open, at the last entry.
func (l *Book) EndLostTime() {
	if n := len(l.lost); n > 0 && l.lost[n-1].open() {
		l.lost[n-1].To = l.Moment()
	}
}

// A Past has the times that the fleet has forgotten, oldest first, in cluster time.
type Past []timeline.Range

// Inherit gives a new shard the lost times that an older one has.
func (l *Book) Inherit(past Past) {
	lost := make([]LostTime, len(past))
	for i, r := range past {
		lost[i] = LostTime{From: checkin.Moment{Era: l.Era(), Time: r.From}, To: checkin.Moment{Era: l.Era(), Time: r.To}}
	}
	l.lost = append(lost, l.lost...)
	l.Age = max(l.Age, l.Now.Sub(past[0].From))
}

// NoteMissed notes a time in which another cluster had the shard's homes, unless a lost time already holds it.
func (l *Book) NoteMissed(r timeline.Range) {
	if era := l.Era(); !slices.ContainsFunc(l.lost, func(g LostTime) bool { return g.From.Time <= r.From && r.To <= g.To.Time }) {
		l.lost = append(l.lost, LostTime{After: l.Index, From: checkin.Moment{Era: era, Time: r.From}, To: checkin.Moment{Era: era, Time: r.To}})
	}
}

// ForgottenSince returns when the first lost time began, or zero. Homes that it forgot may be enrolled again at any later time.
func (l *Book) ForgottenSince() checkin.Moment {
	if len(l.lost) == 0 {
		return checkin.Moment{}
	}
	return l.lost[0].From
}

// LostBefore returns the lost times that had ended by a log entry.
func (l *Book) LostBefore(index uint64) []LostTime {
	return slices.DeleteFunc(slices.Clone(l.lost), func(g LostTime) bool { return g.open() || g.After >= index })
}

// LostOn returns the true times of all that have ended.
func (l *Book) LostOn(times *timeline.Map) (lost []timeline.Range) {
	for _, g := range l.LostBefore(l.Index + 1) {
		lost = append(lost, timeline.Range{From: times.Locate(g.From).Best, To: times.Locate(g.To).Best})
	}
	return lost
}

// repeatTime is how long after a restore an operator may still be repeating forgotten changes.
const repeatTime = 7 * 24 * time.Hour

// SurelyAfter reports whether a change, in the given entry and at the given time, came after a time on the trace,
// and does not repeat one from before it that was forgotten.
func (l *Book) SurelyAfter(index uint64, at, t unit.UTC, times *timeline.Map) bool {
	mayHideIt := func(g LostTime) bool { return g.After < index && times.Locate(g.From).From <= t }
	return times.Locate(checkin.Moment{Era: times.EraOf(index), Time: at}).From > t &&
		!slices.ContainsFunc(l.lost, func(g LostTime) bool { return mayHideIt(g) && at.Sub(g.To.Time) < repeatTime })
}

// MayHideChanges reports whether a plan that was in force at a time may follow a lost change that has yet to be repeated. Zero is any time.
func (l *Book) MayHideChanges(at unit.UTC) bool {
	if !l.HasLost() {
		return false
	}
	ended := l.Recovered()
	within := at == 0 || l.lost[0].From.Time <= at && at <= ended.Add(contract.MaxLease)
	return within && l.Now.Sub(ended) < repeatTime
}

// AppendLost appends that part of a snapshot.
func (l *Book) AppendLost(b []byte) []byte { return wire.List(b, l.lost, AppendLostTime) }

// ReadLost reads what AppendLost wrote.
func (l *Book) ReadLost(r *wire.Reader) { l.lost = wire.ReadList(r, ReadLostTime) }

// AppendLostTime appends one, encoded, to b.
func AppendLostTime(b []byte, g LostTime) []byte {
	return g.To.Append(g.From.Append(wire.Uint(b, g.After)))
}

// ReadLostTime reads what AppendLostTime wrote.
func ReadLostTime(r *wire.Reader) LostTime {
	return LostTime{After: r.Uint(), From: checkin.ReadMoment(r), To: checkin.ReadMoment(r)}
}
