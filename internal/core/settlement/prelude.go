package settlement

import (
	"cmp"
	"slices"

	"prearm/internal/core/band"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Load comes back in a ramp after a release, and any that is still off at the next release begins its ramp again
// (promise 9). The next activation measures that power, though it is a way back, which is a term of the contract and no error.

// wayBackLasts is how long load may stay off after the end of its stay.
const wayBackLasts = plan.ReleaseDwell + plan.ReturnWindow

// A Prelude is what came before an event, as far back as responses may have lasted into it.
type Prelude struct {
	// From is when the first such event began, or else the event itself.
	From unit.UTC
	// NearMisses are the stays since then that were no events, though a sound sensor may have taken them for dips.
	NearMisses []Span `json:",omitempty"`
}

// mayHaveCrossed reports whether a sound sensor can have read a stay as reaching the trigger.
func (e Event) mayHaveCrossed() bool { return e.Nadir <= e.Band.Trigger()+band.Accuracy }

// prolongs reports whether a stay that is no event may have put off the way back from one of some events.
func (e Event) prolongs(events []Event) bool {
	return e.mayHaveCrossed() && len(meeting(events, Span{e.Start.Add(-band.ReadyWithin), e.Start})) > 0
}

// Prelude returns an event's.
func (m *Meter) Prelude(e Event) Prelude {
	p := Prelude{From: cmp.Or(m.since(e), e.Start)}
	reach, release := Span{p.From.Add(-band.ReadyWithin - m.Watches.longestTimed()), e.Start}, e.Start
	stays := slices.DeleteFunc(slices.Concat(meeting(m.Events, reach), meeting(m.NearMisses, reach)), func(stay Event) bool {
		return stay.End >= e.Start || !stay.mayHaveCrossed()
	})
	slices.SortFunc(stays, func(a, b Event) int { return cmp.Compare(a.Start, b.Start) })
	for _, stay := range slices.Backward(stays) {
		if stay.Start < p.From && max(stay.End, m.spellOn(m.Trace, stay, release).Timed).Add(wayBackLasts) < release {
			continue
		}
		if release = stay.Start; stay.Crossing != 0 {
			p.From = min(p.From, stay.Start)
		}
	}
	for _, stay := range stays {
		if stay.Crossing == 0 && stay.Start > p.From {
			p.NearMisses = append(p.NearMisses, stay.stay())
		}
	}
	return p
}

// dipsBefore returns the dips of the revision's prelude, in order. One of a near miss has no depth.
func (r *Revision) dipsBefore() (dips []band.EarlierDip) {
	trigger := r.Event.Band.Trigger()
	for _, d := range r.Around.meeting(Span{r.Prelude.From, r.Event.Start}) {
		if d.Ends.To == endOfTime {
			d.Ends.To = 0
		}
		if d.Stay.To < r.Event.Start {
			dips = append(dips, band.EarlierDip{
				Begins: d.Begins.From, Recovers: d.Stay.To, FirstRelease: d.Ends.From, LastRelease: d.Ends.To, TimedUntil: d.Timed, Nadir: trigger - cmp.Or(d.Depth, d.MaxDepth),
			})
		}
	}
	for _, stay := range r.Prelude.NearMisses {
		release := stay.shifted(plan.ReleaseDwell)
		dips = append(dips, band.EarlierDip{Begins: stay.From, Recovers: stay.To, FirstRelease: release.From, LastRelease: release.To, TimedUntil: unit.LastUTC, Nadir: trigger})
	}
	slices.SortStableFunc(dips, func(a, b band.EarlierDip) int { return cmp.Compare(a.Recovers, b.Recovers) })
	return dips
}
