package device

import (
	"math"
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A doubt is the shed of a load that was on its way back from the last. It may have been on a ramp, in a pause, or
// at a lower power for good, and its readings could not tell. What it comes back to from this shed does (promise 10).
// No report waits for that, so it helps only where the hand-back comes well before the release, as under droop.
type doubt struct {
	since time.Duration // after the crossing
	// paid is the baseline that was used, or zero if there is no doubt. The true one is between least and most.
	paid, least, most unit.Watts
}

// backAfter is how long after a hand-back a load is taken to be past any pause on its way.
const backAfter = 2 * resumeTimeout

// noteDoubt comes before a command to equipment that was left alone.
func (d *Device) noteDoubt(now unit.Instant) {
	draw, before := d.equipment.Draw, d.resumption.goal
	d.activation.doubt = doubt{}
	if noise := before.Percent(2); d.activated && d.isLoad() && d.affectsDraw(now) && draw > noise && draw < before-noise {
		d.activation.doubt = doubt{since: d.activation.age(now), paid: d.baseline, least: draw - noise, most: before + noise}
	}
}

// resolveDoubt takes every reading, once that is recorded. A draw outside the doubt's range shows that the load's wants
// have changed since, and so says nothing. Nor does that of a load which something else may be controlling.
func (d *Device) resolveDoubt(now unit.Instant) {
	a, e := &d.activation, &d.equipment
	back := !d.affectsDraw(now) && now.Sub(d.resumption.commanded) >= backAfter
	if a.doubt.paid == 0 || !d.activated || !back || a.gap != nil || e.Unread {
		return
	}
	more := e.Draw - a.doubt.paid
	if !e.Idle && e.Least != OffLimits && e.Draw >= a.doubt.least && e.Draw <= a.doubt.most && max(more, -more) > e.Draw.Percent(2) {
		a.energy = max(a.energy+a.power.shift(a.doubt.since, more, d.config.Rating), 0)
	}
	a.doubt = doubt{}
}

// shift adds some watts to every point after a time that has any, up to a limit, and returns the joules that this adds.
// It does nothing if one of those points may have been sent.
func (o *polyline) shift(after time.Duration, by, limit unit.Watts) (joules float64) {
	first := slices.IndexFunc(o.points, func(p checkin.Breakpoint) bool { return p.After > after })
	if first < o.closed {
		return 0
	}
	before := o.area()
	for i, p := range o.points[first:] {
		if p.Watts > 0 {
			o.points[first+i].Watts = min(max(p.Watts+by, 0), limit)
		}
	}
	o.shallowest = math.Inf(1) // the last corner may have moved, so no line from it will do
	return o.area() - before
}

func (o *polyline) area() (joules float64) {
	for i, p := range o.points[1:] {
		joules += float64(p.Watts+o.points[i].Watts) / 2 * (p.After - o.points[i].After).Seconds()
	}
	return joules
}
