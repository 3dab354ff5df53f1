package settlement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"prearm/internal/core/shard"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Each home says in its check-ins for how long frequency has been normal. Together they can deny a dip that the meter posted.

// Bounds on Meter.Denied and on [PastCalms]. The oldest go first.
const maxDenied, maxCalms = 1024, 4096

// CalmLag is the longest that sound homes' calm takes to be among the [PastCalms], and calmError how far out its ends may be.
const CalmLag, calmError = 150 * time.Second, 30 * time.Second

// A Calm is a time in which frequency stayed above a band's release.
type Calm struct {
	Span
	Band plan.Band `json:",omitempty"`
}

func (c Calm) denies(e Event) bool {
	stay := e.stay().widened(maxStep)
	return c.Band >= e.Band && c.Holds(stay.From) && c.Holds(stay.To)
}

// Calms has the latest unbroken calm that each shard's homes have stated.
type Calms map[shard.ID]statedCalm

type statedCalm struct {
	Calm
	homes int
}

// Hear takes in a shard's summary. A few homes cannot change what that says of calm (promise 8).
func (calms Calms) Hear(id shard.ID, summary *shard.Summary) {
	until := summary.Time.Add(-summary.Calm.Age)
	next := statedCalm{Calm{Span{until.Add(-summary.Calm.For), until}, summary.Calm.Band}, summary.Present}
	if last := calms[id]; last.Band == next.Band && last.Holds(next.From) {
		next.From = last.From
	}
	if summary.Calm.For > 0 {
		calms[id] = next
	}
}

// Deny reports whether most of a fleet's homes saw calm throughout an event, which must be over or no longer posted.
func (calms Calms) Deny(e Event, fleet int, now unit.UTC) bool {
	homes := 0
	for _, c := range calms {
		if c.denies(e) {
			homes += c.homes
		}
	}
	return mostOf(fleet, homes) && (e.Over || now.Sub(e.End) > MaxGap)
}

func mostOf(fleet, homes int) bool { return 2*homes > fleet && homes >= leastWitnesses }

// Common returns the calm that the most recently heard half of a fleet's homes share, or the zero Calm.
func (calms Calms) Common(fleet int) Calm {
	ids := slices.SortedFunc(maps.Keys(calms), func(a, b shard.ID) int { return cmp.Or(cmp.Compare(calms[b].To, calms[a].To), cmp.Compare(a, b)) })
	common, homes := Calm{Span{0, endOfTime}, math.MaxInt16}, 0
	for _, id := range ids {
		c := calms[id]
		common, homes = Calm{common.overlap(c.Span), min(common.Band, c.Band)}, homes+c.homes
		if mostOf(fleet, homes) && common.From < common.To {
			return common
		}
	}
	return Calm{}
}

// PastCalms are those that most homes have shared, in order of time. They outlast a leader, so they deny a dip that is put into an old gap of the trace.
type PastCalms []Calm

// With adds a calm. Any that are later were by a clock that has since been set back, and go.
func (past PastCalms) With(c Calm) PastCalms {
	if c == (Calm{}) {
		return past
	}
	for ; len(past) > 0; past = past[:len(past)-1] {
		if last := past[len(past)-1]; last.Band == c.Band && last.Holds(c.From) {
			c.From = last.From
		} else if last.From < c.From {
			break
		}
	}
	return append(past[max(len(past)+1-maxCalms, 0):], c)
}

// Deny reports whether one of them holds an event.
func (past PastCalms) Deny(e Event) bool {
	next := sort.Search(len(past), func(i int) bool { return past[i].From > e.Start })
	return next > 0 && past[next-1].denies(e)
}

// Unexplained returns the parts of a span in which neither the homes' calm nor an event says what frequency did. Only those can hide a dip.
// A calm's ends are out by up to a check-in, and its last [CalmLag] is not recorded, so so much beside an event is taken to be that event's.
func (m *Meter) Unexplained(span Span, calms PastCalms) []Span {
	var known []Span
	for _, c := range calms {
		if sure := c.widened(-calmError); sure.meets(span) && sure.From < sure.To && c.Band >= m.Watches.at(c.To).Band {
			known = append(known, sure)
		}
	}
	for _, e := range m.EventsMeeting(span) {
		known = append(known, e.stay().widened(CalmLag))
	}
	return outside([]Span{span}, union(known, 0))
}

// Unwitnessed reports whether the event rests on a meter's token alone. A true dip in which the homes were dark looks just like an invented one.
func (r *Revision) Unwitnessed() bool { return r.Unvouched && !r.Witnessed() }

// Witnessed reports whether as many homes may have reported the revision's event as would tell of a [MissedDip].
func (r *Revision) Witnessed() bool {
	var all Totals
	for _, cut := range r.Cuts {
		all.Add(cut.Totals)
	}
	return all.Records()-all.Devices[Missing]-all.Devices[Excluded] >= witnessesIn(all.Records())
}

// Deny withdraws an event, and keeps its samples. If its stay grows, that is a new event.
func (m *Meter) Deny(e Event) {
	m.Denied, _ = newest(union(append(m.Denied, e.stay()), 0), maxDenied, nil)
	m.review([]Span{e.stay()}, nil)
}

func (m *Meter) denies(stay Event) bool {
	return slices.ContainsFunc(spansMeeting(m.Denied, stay.stay()), func(s Span) bool { return s.From <= stay.Start && stay.End <= s.To })
}

// undeny ends the denials that meet a span, and returns them. The caller must review those.
func (m *Meter) undeny(s Span) []Span {
	from, to := bounds(m.Denied, s, func(s Span) Span { return s })
	ended := slices.Clone(m.Denied[from:to])
	m.Denied = slices.Delete(m.Denied, from, to)
	return ended
}

// Vouch makes events of the denied dips that an operator's recording meets.
func (m *Meter) Vouch(samples Trace) {
	for _, s := range samples.spans() {
		if ended := m.undeny(s); len(ended) > 0 {
			m.review(ended, nil)
		}
	}
}

// EventsIn returns the events that a recording has a sample in.
func (m *Meter) EventsIn(samples Trace) []Event {
	if len(samples) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(m.EventsMeeting(samples.span())), func(e Event) bool { return samples.search(e.Start) == samples.search(e.End+1) })
}
