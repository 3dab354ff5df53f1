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

// prelude returns the time from the start of the first event whose responses may last into e, until e starts. Since is its [Spell]'s.
func prelude[T any](e Event, since unit.UTC, list []T, stayOf func(T) Span) Span {
	first := cmp.Or(since, e.Start)
	from, to := bounds(list, Span{first.Add(-readyWithin), e.Start}, stayOf)
	release := e.Start
	for _, item := range slices.Backward(list[from:to]) {
		if stay := stayOf(item); stay.To < e.Start && (stay.From >= first || stay.To.Add(wayBackLasts) >= release) {
			first, release = min(first, stay.From), stay.From
		}
	}
	return Span{first, e.Start}
}

// Prelude returns the time of the earlier events whose responses may last into e.
func (m *Meter) Prelude(e Event) Span { return prelude(e, m.Spell(e).Since, m.Events, Event.stay) }

// Prelude is [Meter.Prelude], given the [Spell.Since] of e.
func (s Surroundings) Prelude(e Event, since unit.UTC) Span {
	return prelude(e, since, s.Dips, func(d Dip) Span { return d.Stay })
}

// before returns the dips of an event's prelude.
func (s Surroundings) before(e Event, since unit.UTC) []Dip {
	return slices.DeleteFunc(slices.Clone(s.meeting(s.Prelude(e, since))), func(d Dip) bool { return d.Stay.To >= e.Start })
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

// leftovers returns what a duty was asked in each dip of the prelude that began before its plans ended.
func (t terms) leftovers(d duty, until unit.UTC) (left []leftover) {
	for i, dip := range t.before {
		nadir := t.event.Band.Trigger() - cmp.Or(dip.Depth, dip.MaxDepth)
		l := leftover{watts: d.asks(d.depth(nadir)+d.Sensor, d.share), asked: dip.Stay.To.Add(d.Dwell)}
		if d.Held && dip.Ends.To != endOfTime {
			l.asked = max(l.asked, dip.Ends.To) // frequency may have rested too near the release for a sensor to tell
		}
		l.until = l.asked.Add(plan.ReturnWindow)
		if n := len(left); dip.Begins.From >= until || n > 0 && left[n-1].asked == l.asked && left[n-1].watts >= l.watts {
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
func (c *Chart) comingBack(d duty, asked []unit.Watts, depths doubt[unit.Millihertz], until unit.UTC) []unit.Watts {
	back := runningMost(asked, d.lagTicks()+int(plan.ReturnWindow/Tick), +1)
	left := c.terms.leftovers(d, until)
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
