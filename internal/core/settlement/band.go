package settlement

import (
	"cmp"
	"slices"
	"time"

	"prearm/protocol/unit"
)

// A duty is a share of one product.
type duty struct {
	Product
	share unit.Watts
}

// readBy returns the duty as homes with some error of their sensors would answer it.
func (d duty) readBy(sensor unit.Millihertz) duty {
	d.Sensor = sensor
	return d
}

// formerDuties are a part's own of a [Former], and a laterDuty is its own of a [Change].
type (
	formerDuties struct {
		duties []duty
		until  unit.UTC
	}
	laterDuty struct {
		duty
		from  unit.UTC
		lease time.Duration
	}
)

// terms are all that a part's band is drawn from, besides frequency.
type terms struct {
	first  duty // at the crossing
	former []formerDuties
	later  []laterDuty
	// sustain is the contract's, and sustains are [Revision.Sustains]. Zero is not known, and ends nothing.
	sustain  time.Duration
	sustains []Sustained
	// earliest, unless zero, is since when an activation may have run, if a gap began before the chart.
	earliest unit.UTC
	// before are the dips of the event's prelude.
	event  Event
	before []Dip
}

// A leeway is the least and the most that sound homes give at each tick.
type leeway struct{ least, most []unit.Watts }

// widen makes room for homes that keep to another leeway, from a tick on.
func (l leeway) widen(other leeway, from int) {
	for i := from; i < len(l.least); i++ {
		l.least[i], l.most[i] = min(l.least[i], other.least[i]), max(l.most[i], other.most[i])
	}
}

// draw works out what was owed, and the band. That holds what any sound sensor would have made of any plan that may have been valid.
func (c *Chart) draw() {
	t := c.terms
	c.Owed = c.owed(t.first, t.first.depths(c.frequency).likely, 0)
	c.sold = slices.Repeat([]unit.Watts{t.first.share}, len(c.Owed))
	c.largest = slices.Clone(c.sold)
	for _, d := range t.later {
		from, depths := c.tickAt(d.from), d.depths(c.frequency).likely
		owed := takenUp(c.Owed, c.owed(d.duty, depths, 0), c.owed(d.duty, depths, from))
		for i := from; i < len(owed); i++ {
			c.Owed[i], c.sold[i], c.largest[i] = owed[i], d.share, max(d.share, c.largest[i])
		}
	}
	band := c.bandFor(sensors[0])
	for _, sensor := range sensors[1:] {
		band.widen(c.bandFor(sensor), 0)
	}
	c.Lower, c.Upper = band.least, band.most
}

// bandFor returns the band of homes whose sensors all have one error. For a lease after a change of contract, they may
// give either the old or the new. No change ends a running response, so what an earlier contract asked is never too much.
func (c *Chart) bandFor(sensor unit.Millihertz) leeway {
	t, first := c.terms, c.terms.first.readBy(sensor)
	band := leeway{c.lower(first, 0), c.upper(first, endOfTime)}
	var armed unit.UTC // by when every plan was of the first duty
	for _, f := range t.former {
		old := leeway{make([]unit.Watts, len(c.Owed)), make([]unit.Watts, len(c.Owed))}
		for _, d := range f.duties {
			addTo(old.least, c.lower(d.readBy(sensor), 0))
			addTo(old.most, c.upper(d.readBy(sensor), f.until))
		}
		if armed = max(armed, f.until); f.until <= t.event.Crossing {
			old.least = band.least
		}
		band.widen(old, 0)
	}
	if armed > t.event.Crossing {
		band.least = takenUp(band.least, band.least, c.lower(first, c.tickAt(armed)))
	}
	for _, later := range t.later {
		d := later.readBy(sensor)
		least, most := takenUp(band.least, c.lower(d, 0), c.lower(d, c.tickAt(later.from.Add(later.lease)))), c.upper(d, 0)
		for i := c.tickAt(later.from); i < len(least); i++ {
			band.least[i], band.most[i] = least[i], max(most[i], band.most[i])
		}
	}
	return band
}

func addTo(sum, watts []unit.Watts) {
	for i, w := range watts {
		sum[i] += w
	}
}

// takenUp returns what is owed by a fleet that takes up a duty in mid-event: as much of the earlier response as the whole
// duty has room for, or what frequency has asked of it since. So a static share that is added waits for its trigger.
func takenUp(earlier, whole, since []unit.Watts) []unit.Watts {
	for i := range since {
		since[i] = max(since[i], min(earlier[i], whole[i]))
	}
	return since
}

// owed returns what a duty owes that is taken up at a tick. That is nothing from the earliest end of each activation's sustain time until its release.
func (c *Chart) owed(d duty, depths []unit.Millihertz, from int) []unit.Watts {
	owed := c.owedInEvent(d, depths, from)
	for _, ends := range c.terms.endings(d) {
		clear(owed[c.tickAt(min(ends.From, ends.To)):c.spentUntil(d, ends.To)])
	}
	return owed
}

// owedInEvent is owed, for homes that began no response in an earlier event.
func (c *Chart) owedInEvent(d duty, depths []unit.Millihertz, from int) []unit.Watts {
	owed := append(make([]unit.Watts, from, len(depths)), d.owed(depths[from:], d.share)...)
	var before time.Duration
	if c.unseen < c.From {
		before = max(c.From.Sub(cmp.Or(c.terms.earliest, c.unseen)), 0)
	}
	for i, age := range d.ages(d.depths(c.frequency).most, before) {
		sustain, _ := c.terms.endurance(d, Span{c.Time(i).Add(-age), c.Time(i)})
		if age == 0 && d.Held || sustain > 0 && age > sustain {
			owed[i] = 0
		}
	}
	return owed
}

// lower returns the latest and slowest response that is allowed to a duty which is taken up at a tick.
func (c *Chart) lower(d duty, from int) []unit.Watts {
	owed := c.owed(d, d.depths(c.frequency).least, from)
	if d.isStep() {
		for i, unspent := range c.unspent(d, from) {
			owed[i] = max(owed[i], unspent)
		}
	}
	edge := runningMost(owed, d.lagTicks(), -1)
	var level unit.Watts
	for i, least := range edge {
		level = min(least, level+d.share.Percent(slowRampPercent))
		edge[i] = max(level-d.share.Percent(d.Under), 0)
	}
	return edge
}

// upper returns a response that is immediate, and ends as late and as slowly as is allowed. It outlasts the
// sustain time, since responses end one by one. Plans for the duty were valid until a time, which is zero if they came in this event.
func (c *Chart) upper(d duty, until unit.UTC) []unit.Watts {
	depths := d.depths(c.frequency)
	asked := make([]unit.Watts, len(depths.most))
	if until == 0 || until > c.terms.event.Crossing {
		asked = d.owed(depths.most, d.share)
	}
	edge, back := runningMost(asked, d.lagTicks(), +1), c.comingBack(d, asked, depths, until)
	var level unit.Watts
	for i, most := range edge {
		if !d.Follows || depths.least[i] < d.depth(d.Release) {
			most = max(most, back[i])
		}
		level = max(most, level-d.share.Percent(slowRampPercent))
		edge[i] = level + d.share.Percent(d.Over)
	}
	return edge
}

func (p Product) lagTicks() int { return mostLag + int(p.Slower/Tick) }
