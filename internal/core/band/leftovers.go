package band

import (
	"slices"
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// ReadyWithin is how soon after a dip the Nordic operators want a unit to be ready again. No chain of releases excuses it for longer.
const ReadyWithin = 15 * time.Minute

// An EarlierDip is one whose responses may have lasted into an event, or that may have put off their way back.
type EarlierDip struct {
	// Begins is the earliest that a sound sensor can have crossed, and Recovers is when frequency was back.
	Begins, Recovers unit.UTC
	// FirstRelease and LastRelease bound a sound sensor's. The second is zero if it is not known.
	FirstRelease, LastRelease unit.UTC
	// TimedUntil is when the last timed response ends that can have begun in it.
	TimedUntil unit.UTC
	Nadir      unit.Millihertz
}

// A leftover is power that was last asked for at one time, and may go on until another.
type leftover struct {
	watts        unit.Watts
	asked, until unit.UTC
}

// released puts the power on the ramp of a release that came in a span, if it may still have been running then.
func (l *leftover) released(in span) {
	if in.From <= l.until {
		l.until = max(l.until, min(in.To.Add(plan.ReturnWindow), l.asked.Add(ReadyWithin)))
	}
}

// askedIn returns the most that a dip of the prelude asked of a duty.
func (d duty) askedIn(dip EarlierDip) unit.Watts { return d.asks(d.depth(dip.Nadir)+d.Sensor, d.share) }

// endings returns the times in which a timed duty's responses may have ended, if they began at a near miss in the prelude.
func (e *event) endings(d duty) (spans []span) {
	for _, dip := range e.Before {
		ends := span{dip.Begins.Add(d.Timed), min(dip.FirstRelease.Add(d.Timed), dip.TimedUntil.Add(TimeMargin))}
		if d.Timed > 0 && ends.To > e.Start && d.askedIn(dip) > 0 {
			spans = append(spans, ends)
		}
	}
	return spans
}

// spentUntil returns the tick from which a timed duty is owed again, if an earlier event's response ended by a time.
// A crossing that came before that response's release began no other.
func (e *event) spentUntil(d duty, ended unit.UTC) int {
	depths := d.depths(e.Frequency).Most[:e.tickAt(ended.Add(d.Timed))]
	var calm time.Duration
	for i, age := range d.ages(depths, 0) {
		if calm = d.calmAfter(calm, depths[i]); e.time(i) >= ended && age == 0 && calm > d.Dwell {
			return i
		}
	}
	return len(depths)
}

// leftovers returns what a duty was asked in each dip of the prelude that began before its plans ended, unless they came in this event.
func (e *event) leftovers(d duty) (left []leftover) {
	for i, dip := range e.Before {
		l := leftover{watts: d.askedIn(dip), asked: max(dip.Recovers.Add(d.Dwell), dip.FirstRelease.Add(d.Timed))}
		if d.Held {
			l.asked = max(l.asked, dip.LastRelease) // frequency may have rested too near the release for a sensor to tell
		}
		l.until = l.asked.Add(plan.ReturnWindow)
		if n := len(left); dip.Begins >= d.until || d.from > e.Crossing || n > 0 && left[n-1].asked == l.asked && left[n-1].watts >= l.watts {
			continue
		}
		for _, next := range e.Before[i+1:] {
			l.released(span{next.FirstRelease, next.Recovers.Add(d.Dwell)})
		}
		left = append(left, l)
	}
	return left
}

// comingBack returns the most that a duty may give at each tick, with what it was asked for earlier, in this event or its prelude.
func (e *event) comingBack(d duty, asked []unit.Watts, depths Doubt) []unit.Watts {
	back := runningMost(asked, d.lagTicks()+int(plan.ReturnWindow/Tick), +1)
	left := e.leftovers(d)
	var calm time.Duration
	crossed := false
	for i := range back {
		now := e.time(i)
		left = slices.DeleteFunc(left, func(l leftover) bool { return l.until <= now })
		crossed = crossed || depths.Most[i] >= 0
		if calm = d.calmAfter(calm, depths.Least[i]); crossed && calm >= d.Dwell {
			for j := range left {
				left[j].released(span{now, now})
			}
			fresh := leftover{back[i], now, now.Add(plan.ReturnWindow)}
			left = append(slices.DeleteFunc(left, func(l leftover) bool { return l.watts <= fresh.watts && l.until <= fresh.until }), fresh)
			crossed = depths.Most[i] >= d.depth(d.Release) // in a gap, the release may be yet to come
		}
		for _, l := range left {
			back[i] = max(back[i], l.watts)
		}
	}
	return back
}
