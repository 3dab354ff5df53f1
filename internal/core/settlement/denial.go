package settlement

import (
	"slices"

	"prearm/internal/core/shard"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Each home says in its check-ins for how long frequency has been normal. Together they can deny a dip that the meter posted.

// maxDenied bounds Meter.Denied. The oldest go first.
const maxDenied = 1024

// Calms has the latest unbroken calm that each shard's homes have stated.
type Calms map[shard.ID]calm

type calm struct {
	Span
	band  plan.Band
	homes int
}

// Hear takes in a shard's summary. A few homes cannot change what that says of calm (promise 8).
func (calms Calms) Hear(id shard.ID, summary *shard.Summary) {
	until := summary.Time.Add(-summary.Calm.Age)
	next := calm{Span{until.Add(-summary.Calm.For), until}, summary.Calm.Band, summary.Present}
	if last := calms[id]; last.band == next.band && last.Holds(next.From) {
		next.From = last.From
	}
	if summary.Calm.For > 0 {
		calms[id] = next
	}
}

// Deny reports whether most of a fleet's homes saw calm throughout an event, which must be over or no longer posted.
func (calms Calms) Deny(e Event, fleet int, now unit.UTC) bool {
	stay, homes := e.stay().widened(maxStep), 0
	for _, c := range calms {
		if c.band >= e.Band && c.Holds(stay.From) && c.Holds(stay.To) {
			homes += c.homes
		}
	}
	return 2*homes > fleet && homes >= leastWitnesses && (e.Over || now.Sub(e.End) > MaxGap)
}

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
