package settlement

import (
	"cmp"
	"time"

	"prearm/internal/core/sales"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// A duty is a share of one product, whose plans may have been valid from one time until another.
type duty struct {
	Product
	share       unit.Watts
	sold        contract.Product
	from, until unit.UTC
	// carries says that responses which began before it keep their own endurance, and count towards it.
	carries bool
}

// readBy returns the duty as homes with some error of their sensors would answer it.
func (d duty) readBy(sensor unit.Millihertz) duty {
	d.Sensor = sensor
	return d
}

// A stage is a [sales.Step], as it is scored.
type stage struct {
	duties             []duty
	share              unit.Watts
	from, armed, until unit.UTC
}

func stagesOf(sold []sales.Step) (stages []stage) {
	for i, s := range sold {
		next := stage{share: s.Share(), from: s.From, armed: s.Armed, until: endOfTime}
		if i+1 < len(sold) {
			next.until = sold[i+1].Armed
		}
		for _, d := range s.Duties {
			p := productOf(d.Product)
			p.Endurance = d.Endurance
			next.duties = append(next.duties, duty{Product: p, share: d.Watts, sold: d.Product, from: s.From, until: next.until})
		}
		stages = append(stages, next)
	}
	return stages
}

// terms are all that a part's band is drawn from, besides frequency.
type terms struct {
	stages []stage
	// earliest, unless zero, is since when an activation may have run, if a gap began before the chart.
	earliest unit.UTC
	// before are the dips of the event's prelude.
	event  Event
	before []Dip
}

// draw works out what was owed, and the band. That holds what any sound sensor would have made of any plan that may have been valid.
// For a lease after a change it spans both sales. No change ends a running response, so what an earlier one asked is never too much.
func (c *Chart) draw() {
	zeros := func() []unit.Watts { return make([]unit.Watts, len(c.Response)) }
	c.Owed, c.sold, c.armed, c.largest, c.Lower, c.Upper = zeros(), zeros(), zeros(), zeros(), nil, zeros()
	for _, s := range c.terms.stages {
		from := c.tickInEvent(s.from)
		c.takeUp(c.Owed, s, from, func(d duty, from int) []unit.Watts { return c.owed(d, d.depths(c.frequency).likely, from) })
		for i := from; i < len(c.sold) && s.until > c.terms.event.Crossing; i++ {
			if c.sold[i], c.largest[i] = s.share, max(c.largest[i], s.share); c.Time(i) < s.until {
				c.armed[i] = max(c.armed[i], s.share)
			}
		}
	}
	for _, sensor := range sensors {
		least := zeros()
		for _, s := range c.terms.stages {
			c.takeUp(least, s, c.tickInEvent(s.armed), func(d duty, from int) []unit.Watts { return c.lower(d.readBy(sensor), from) })
			most := c.sum(s, func(d duty) []unit.Watts { return c.upper(d.readBy(sensor)) })
			for i := c.tickInEvent(s.from); i < len(most); i++ {
				c.Upper[i] = max(c.Upper[i], most[i])
			}
		}
		for i := range c.Lower {
			least[i] = min(least[i], c.Lower[i])
		}
		c.Lower = least
	}
}

// tickInEvent is tickAt, but what holds at the crossing holds from the chart's start.
func (c *Chart) tickInEvent(t unit.UTC) int {
	if t <= c.terms.event.Crossing {
		return 0
	}
	return c.tickAt(t)
}

func (c *Chart) sum(s stage, of func(duty) []unit.Watts) []unit.Watts {
	sum := make([]unit.Watts, len(c.Response))
	for _, d := range s.duties {
		for i, w := range of(d) {
			sum[i] += w
		}
	}
	return sum
}

// takeUp carries what is owed on into a stage that the fleet has taken up by a tick. That is as much of the earlier response
// as the stage has room for, or what frequency has asked of it since. So a static share that is added waits for its trigger.
func (c *Chart) takeUp(owed []unit.Watts, s stage, by int, owes func(d duty, from int) []unit.Watts) {
	since := c.sum(s, func(d duty) []unit.Watts { return owes(d, by) })
	if by == 0 {
		copy(owed, since)
		return
	}
	room := c.sum(s, func(d duty) []unit.Watts {
		d.carries = true
		return owes(d, 0)
	})
	for i := c.tickInEvent(s.from); i < len(owed); i++ {
		owed[i] = max(since[i], min(owed[i], room[i]))
	}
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
	kin, ages := c.terms.kin(d), d.ages(d.depths(c.frequency).most, before)
	youngest := ages
	if last := d.readBy(sensors[0]); len(kin) > 0 || d.carries {
		youngest = last.ages(last.depths(c.frequency).least, 0)
	}
	for i, age := range ages {
		began := Span{c.Time(i).Add(-age), c.Time(i).Add(-youngest[i])}
		if lasts, _ := d.endurance(kin, began); age == 0 && d.Held || lasts > 0 && age > lasts && (!d.carries || began.To >= d.from) {
			owed[i] = 0
		}
	}
	return owed
}

// kin returns the duties of the same product that were sold with another sustain time.
func (t terms) kin(d duty) (kin []duty) {
	for _, s := range t.stages {
		for _, other := range s.duties {
			if other.sold == d.sold && other.Endurance != d.Endurance && other.Endurance != 0 {
				kin = append(kin, other)
			}
		}
	}
	return kin
}

// endurance returns the least and the most for which the duty's responses last, if they began in a span. A response
// keeps that of the plan under which it began, and no home gives the same product twice in one dip. Zero is not known.
func (d duty) endurance(kin []duty, began Span) (least, most time.Duration) {
	least, most = d.Endurance, d.Endurance
	for i := range kin {
		if other := &kin[i]; other.from <= began.To && began.From < other.until {
			least, most = min(cmp.Or(least, other.Endurance), other.Endurance), max(most, other.Endurance)
		}
	}
	return least, most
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
// sustain time, since responses end one by one.
func (c *Chart) upper(d duty) []unit.Watts {
	depths := d.depths(c.frequency)
	asked := make([]unit.Watts, len(depths.most))
	if d.until > c.terms.event.Crossing {
		asked = d.owed(depths.most, d.share)
	}
	edge, back := runningMost(asked, d.lagTicks(), +1), c.comingBack(d, asked, depths)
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
