package settlement

import (
	"cmp"
	"slices"
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Load comes back in a ramp after a release, and any that is still off at the next release begins its ramp again
// (promise 9). The next activation measures that power, though it is a way back, which is a term of the contract and no error.

const (
	// wayBackLasts is how long load may stay off after the end of its stay.
	wayBackLasts = plan.ReleaseDwell + plan.ReturnWindow
	// readyWithin is how soon after a dip the Nordic operators want a unit to be ready again. No chain of releases excuses it for longer.
	readyWithin = 15 * time.Minute
)

// A Prelude is what came before an event, as far back as responses may have lasted into it.
type Prelude struct {
	// From is when the first such event began, or else the event itself.
	From unit.UTC
	// NearMisses are the stays since then that were no events, though a sound sensor may have taken them for dips.
	NearMisses []Span `json:",omitempty"`
}

// mayHaveCrossed reports whether a sound sensor can have read a stay as reaching the trigger.
func (e Event) mayHaveCrossed() bool { return e.Nadir <= e.Band.Trigger()+accuracy }

// prolongs reports whether a stay that is no event may have put off the way back from one of some events.
func (e Event) prolongs(events []Event) bool {
	return e.mayHaveCrossed() && len(meeting(events, Span{e.Start.Add(-readyWithin), e.Start})) > 0
}

// Prelude returns an event's.
func (m *Meter) Prelude(e Event) Prelude {
	p := Prelude{From: cmp.Or(m.Spell(e).Since, e.Start)}
	reach, release := Span{p.From.Add(-readyWithin - m.Watches.longestTimed()), e.Start}, e.Start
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
func (r *Revision) dipsBefore() []Dip {
	prelude := Span{r.Prelude.From, r.Event.Start}
	dips := slices.DeleteFunc(slices.Clone(r.Around.meeting(prelude)), func(d Dip) bool { return d.Stay.To >= prelude.To })
	for _, stay := range r.Prelude.NearMisses {
		dips = append(dips, Dip{Stay: stay, Begins: stay, Ends: stay.shifted(plan.ReleaseDwell)})
	}
	slices.SortStableFunc(dips, func(a, b Dip) int { return cmp.Compare(a.Stay.From, b.Stay.From) })
	return dips
}

// A leftover is power that was last asked for at one time, and may go on until another.
type leftover struct {
	watts        unit.Watts
	asked, until unit.UTC
}

// released puts the power on the ramp of a release that came in a span, if it may still have been running then.
func (l *leftover) released(in Span) {
	if in.From <= l.until {
		l.until = max(l.until, min(in.To.Add(plan.ReturnWindow), l.asked.Add(readyWithin)))
	}
}

// askedIn returns the most that a dip of the prelude asked of a duty.
func (t terms) askedIn(dip Dip, d duty) unit.Watts {
	nadir := t.event.Band.Trigger() - cmp.Or(dip.Depth, dip.MaxDepth)
	return d.asks(d.depth(nadir)+d.Sensor, d.share)
}

// endings returns the times in which a timed duty's responses may have ended, if they began at a near miss in the prelude.
func (t terms) endings(d duty) (spans []Span) {
	for _, dip := range t.before {
		ends := Span{dip.Begins.From, dip.Ends.From}.shifted(d.Timed)
		if dip.Event != 0 {
			ends.To = min(ends.To, dip.Timed.Add(timeMargin))
		}
		if d.Timed > 0 && ends.To > t.event.Start && t.askedIn(dip, d) > 0 {
			spans = append(spans, ends)
		}
	}
	return spans
}

// spentUntil returns the tick from which a timed duty is owed again, if an earlier event's response ended by a time.
// A crossing that came before that response's release began no other.
func (c *Chart) spentUntil(d duty, ended unit.UTC) int {
	depths := d.depths(c.frequency).most[:c.tickAt(ended.Add(d.Timed))]
	var calm time.Duration
	for i, age := range d.ages(depths, 0) {
		if calm = d.calmAfter(calm, depths[i]); c.Time(i) >= ended && age == 0 && calm > d.Dwell {
			return i
		}
	}
	return len(depths)
}

// leftovers returns what a duty was asked in each dip of the prelude that began before its plans ended, unless they came in this event.
func (t terms) leftovers(d duty) (left []leftover) {
	for i, dip := range t.before {
		l := leftover{watts: t.askedIn(dip, d), asked: max(dip.Stay.To.Add(d.Dwell), dip.Ends.From.Add(d.Timed))}
		if d.Held && dip.Ends.To != endOfTime {
			l.asked = max(l.asked, dip.Ends.To) // frequency may have rested too near the release for a sensor to tell
		}
		l.until = l.asked.Add(plan.ReturnWindow)
		if n := len(left); dip.Begins.From >= d.until || d.from > t.event.Crossing || n > 0 && left[n-1].asked == l.asked && left[n-1].watts >= l.watts {
			continue
		}
		for _, next := range t.before[i+1:] {
			l.released(Span{next.Ends.From, next.Stay.To.Add(d.Dwell)})
		}
		left = append(left, l)
	}
	return left
}

// comingBack returns the most that a duty may give at each tick, with what it was asked for earlier, in this event or its prelude.
func (c *Chart) comingBack(d duty, asked []unit.Watts, depths doubt[unit.Millihertz]) []unit.Watts {
	back := runningMost(asked, d.lagTicks()+int(plan.ReturnWindow/Tick), +1)
	left := c.terms.leftovers(d)
	var calm time.Duration
	crossed := false
	for i := range back {
		now := c.Time(i)
		left = slices.DeleteFunc(left, func(l leftover) bool { return l.until <= now })
		crossed = crossed || depths.most[i] >= 0
		if calm = d.calmAfter(calm, depths.least[i]); crossed && calm >= d.Dwell {
			for j := range left {
				left[j].released(Span{now, now})
			}
			fresh := leftover{back[i], now, now.Add(plan.ReturnWindow)}
			left = append(slices.DeleteFunc(left, func(l leftover) bool { return l.watts <= fresh.watts && l.until <= fresh.until }), fresh)
			crossed = depths.most[i] >= d.depth(d.Release) // in a gap, the release may be yet to come
		}
		for _, l := range left {
			back[i] = max(back[i], l.watts)
		}
	}
	return back
}
