package tally

import (
	"cmp"
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A Status says how much of a record is known.
type Status string

// The statuses.
const (
	// Reported has the sum of the home's tallies.
	Reported Status = "reported"
	// Missing is a home that held a share, and of which no tally has come.
	Missing Status = "missing"
	// Unplaced is a home with a tally that may belong to this quarter-hour, or only partly does. The record leaves that tally out.
	Unplaced Status = "unplaced"
)

// A Record is one home's quarter-hour.
type Record struct {
	Device checkin.DeviceID
	Status Status
	// Length is the time that its tallies cover, and Unmeasured the part of that with a share and no readings.
	Length, Unmeasured time.Duration
	checkin.Means
}

// A Home is one that can have a record.
type Home struct {
	ID     checkin.DeviceID
	Rating unit.Watts
	// Held says whether, by its shard's ledger, it held a share at a time in the quarter-hour.
	Held Fit
}

// A Locator returns the earliest and the latest true time that one of the cluster's can stand for.
type Locator func(checkin.Moment) (from, to unit.UTC)

// Tolerance is how far a tally may reach beyond a quarter-hour, and still be placed in it. It is under 0.5% of one.
const Tolerance = 2 * unit.MeterTolerance

// A Quarter gathers the tallies of one quarter-hour, from any number of pages and shards, in any order.
type Quarter struct {
	from, to unit.UTC
	locate   Locator
	placed   map[checkin.DeviceID][]checkin.Tally
	unplaced map[checkin.DeviceID]bool
}

// NewQuarter begins the quarter-hour that a true time lies in.
func NewQuarter(t unit.UTC, locate Locator) *Quarter {
	from := plan.QuarterOf(t)
	return &Quarter{from, from.Add(plan.Quarter), locate, map[checkin.DeviceID][]checkin.Tally{}, map[checkin.DeviceID]bool{}}
}

// A Fit says how a time of the cluster's lies to a quarter-hour.
type Fit uint8

// The fits, from the loosest.
const (
	Outside Fit = iota
	Perhaps
	Within
)

// Fit places a time. One that the clocks leave open by over a day is perhaps in the quarter-hour that it names, and in no other:
// otherwise one such tally would cast doubt on every record that its home has.
func (q *Quarter) Fit(start checkin.Moment, length time.Duration) Fit {
	from, latest := q.locate(start)
	if latest > from.Add(24*time.Hour) {
		if plan.QuarterOf(start.Time) == q.from {
			return Perhaps
		}
		return Outside
	}
	to := latest.Add(length)
	middle := plan.QuarterOf(from + (to-from)/2) // so that a short tally at an edge is in one quarter-hour only
	switch fits := from >= middle.Add(-Tolerance) && to <= middle.Add(plan.Quarter+Tolerance); {
	case fits && middle == q.from:
		return Within
	case !fits && from < q.to && to > q.from:
		return Perhaps
	}
	return Outside
}

// Add takes a saved tally, unless it is surely of another time (promise 10).
func (q *Quarter) Add(id checkin.DeviceID, t checkin.Tally) {
	switch q.Fit(t.From, t.Length) {
	case Within:
		q.placed[id] = append(q.placed[id], t)
	case Perhaps:
		q.unplaced[id] = true
	case Outside:
	}
}

// Record returns a home's record. It has none if it held no share, and sent no tally.
func (q *Quarter) Record(h Home) (_ Record, found bool) {
	r, tallies := Record{Device: h.ID, Status: Reported}, q.placed[h.ID]
	switch {
	case q.unplaced[h.ID], len(tallies) == 0 && h.Held == Perhaps:
		r.Status = Unplaced
	case len(tallies) == 0 && h.Held == Outside:
		return Record{}, false
	case len(tallies) == 0:
		r.Status = Missing
	}
	slices.SortFunc(tallies, compare)
	sums := r.Each()
	for i, t := range tallies {
		if i > 0 && t.Number == tallies[i-1].Number && t.From == tallies[i-1].From {
			continue // a copy, perhaps from a disk that had only its beginning
		}
		r.Length, r.Unmeasured = r.Length+t.Length, r.Unmeasured+t.Unmeasured
		for k, w := range t.Each() {
			*sums[k] += *w
		}
	}
	r.clamp(h.Rating)
	return r, true
}

// compare puts the copies of a tally together, with the longest first. Two that differ otherwise also have one order on every node.
func compare(a, b checkin.Tally) int {
	order := cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.From.Era, b.From.Era), cmp.Compare(a.From.Time, b.From.Time),
		cmp.Compare(b.Length, a.Length), cmp.Compare(b.Unmeasured, a.Unmeasured))
	others := b.Each()
	for k, w := range a.Each() {
		order = cmp.Or(order, cmp.Compare(*others[k], *w))
	}
	return order
}

// clamp believes a home as far as its rating could go in the time that it accounts for (promise 8).
func (r *Record) clamp(rating unit.Watts) {
	r.Length = min(r.Length, plan.Quarter)
	r.Unmeasured = min(r.Unmeasured, r.Length)
	const whole = unit.Watts(plan.Quarter / time.Second)
	most := (rating*unit.Watts(r.Length/time.Second) + whole - 1) / whole
	for _, w := range r.Each() {
		*w = min(max(*w, -most), most)
	}
	r.OwedDown, r.Down = min(r.OwedDown, most-r.OwedUp), min(r.Down, most-max(r.Up, 0))
}

// Energy returns the energy that one of a record's figures stands for.
func Energy(mean unit.Watts) unit.Millijoules { return mean.For(plan.Quarter) }
