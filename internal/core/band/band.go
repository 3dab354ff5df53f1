// Package band works out what a fleet owed in an event, and between which powers it is paid in full.
// It goes by the sales and the frequency. See journal/ledger-of-sales.md.
package band

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"prearm/internal/core/sales"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// Tick is the step of all its figures: 20 Hz.
const Tick = 50 * time.Millisecond

// The Dynamic Containment method of 2021, in ticks and parts of the contract. That method also has a least lag and a
// fastest ramp. No product here has either, so no response is too early.
const (
	mostLag = int(550 * time.Millisecond / Tick)
	// errorTicks is how long an error must last to count.
	errorTicks = int(200 * time.Millisecond / Tick)
	// slowRampPercent is the slowest ramp allowed, in percent of the contract for each tick.
	slowRampPercent = 10
)

// A Doubt holds, for each tick, the least that frequency can have been, the likeliest, and the most.
type Doubt struct{ Least, Likely, Most []unit.Millihertz }

// An Event is what a band is drawn for.
type Event struct {
	// From is the time of the first tick. Start and Crossing are when frequency passed the release, and the trigger.
	From, Start, Crossing unit.UTC
	Frequency             Doubt
	Response              []unit.Watts
	// Unseen is for how long an activation may have run by the first tick.
	Unseen time.Duration
	Before []EarlierDip // in order
}

type event struct {
	Event
	stages []stage
}

type span struct{ From, To unit.UTC }

func (e *event) time(tick int) unit.UTC { return e.From.Add(time.Duration(tick) * Tick) }

// tickAt returns the first tick that is not before t, or the number of ticks.
func (e *event) tickAt(t unit.UTC) int {
	return sort.Search(len(e.Response), func(i int) bool { return e.time(i) >= t })
}

// A Band has figures for each tick. Owed is the sales' curve at its frequency. The response should lie between Lower and Upper, which allow for lag and ramping.
type Band struct {
	Sold, Owed, Lower, Upper []unit.Watts
	// A shortfall is a part of armed, the greatest share whose plans may be valid. An excess is a part of the largest whose responses may be running.
	armed, largest []unit.Watts
}

// Error returns the worst error of a response at the ticks that count, as a part of what was sold.
func (b *Band) Error(response []unit.Watts, counts func(tick int) bool) (worst float64) {
	outside := make([]float64, len(response))
	for i, w := range response {
		if counts(i) && b.largest[i] > 0 {
			outside[i] = max(float64(b.Lower[i]-w)/float64(cmp.Or(b.armed[i], b.largest[i])), float64(w-b.Upper[i])/float64(b.largest[i]), 0)
		}
	}
	for i := errorTicks; i <= len(outside); i++ {
		worst = max(worst, slices.Min(outside[i-errorTicks:i]))
	}
	return worst
}

// A duty is a share of one product, whose plans may have been valid from one time until another.
type duty struct {
	product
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
		next := stage{share: s.Share(), from: s.From, armed: s.Armed, until: unit.LastUTC}
		if i+1 < len(sold) {
			next.until = sold[i+1].Armed
		}
		for _, d := range s.Duties {
			p := productOf(d.Product)
			p.Endurance = d.Endurance
			next.duties = append(next.duties, duty{product: p, share: d.Watts, sold: d.Product, from: s.From, until: next.until})
		}
		stages = append(stages, next)
	}
	return stages
}

// Draw returns the band of some steps. It holds what any sound sensor would have made of any plan that may have been valid.
// For a lease after a change it spans both sales. No change ends a running response, so what an earlier one asked is never too much.
func Draw(e Event, steps []sales.Step) Band { return (&event{e, stagesOf(steps)}).draw() }

func (e *event) draw() (b Band) {
	zeros := func() []unit.Watts { return make([]unit.Watts, len(e.Response)) }
	b.Owed, b.Sold, b.armed, b.largest, b.Lower, b.Upper = zeros(), zeros(), zeros(), zeros(), nil, zeros()
	for _, s := range e.stages {
		from := e.tickInEvent(s.from)
		e.takeUp(b.Owed, s, from, func(d duty, from int) []unit.Watts { return e.owed(d, d.depths(e.Frequency).Likely, from) })
		for i := from; i < len(b.Sold) && s.until > e.Crossing; i++ {
			if b.Sold[i], b.largest[i] = s.share, max(b.largest[i], s.share); e.time(i) < s.until {
				b.armed[i] = max(b.armed[i], s.share)
			}
		}
	}
	for _, sensor := range sensors {
		least := zeros()
		for _, s := range e.stages {
			e.takeUp(least, s, e.tickInEvent(s.armed), func(d duty, from int) []unit.Watts { return e.lower(d.readBy(sensor), from) })
			most := e.sum(s, func(d duty) []unit.Watts { return e.upper(d.readBy(sensor)) })
			for i := e.tickInEvent(s.from); i < len(most); i++ {
				b.Upper[i] = max(b.Upper[i], most[i])
			}
		}
		for i := range b.Lower {
			least[i] = min(least[i], b.Lower[i])
		}
		b.Lower = least
	}
	return b
}

// tickInEvent is tickAt, but what holds at the crossing holds from the first tick.
func (e *event) tickInEvent(t unit.UTC) int {
	if t <= e.Crossing {
		return 0
	}
	return e.tickAt(t)
}

func (e *event) sum(s stage, of func(duty) []unit.Watts) []unit.Watts {
	sum := make([]unit.Watts, len(e.Response))
	for _, d := range s.duties {
		for i, w := range of(d) {
			sum[i] += w
		}
	}
	return sum
}

// takeUp carries what is owed on into a stage that the fleet has taken up by a tick. That is as much of the earlier response
// as the stage has room for, or what frequency has asked of it since. So a static share that is added waits for its trigger.
func (e *event) takeUp(owed []unit.Watts, s stage, by int, owes func(d duty, from int) []unit.Watts) {
	since := e.sum(s, func(d duty) []unit.Watts { return owes(d, by) })
	if by == 0 {
		copy(owed, since)
		return
	}
	room := e.sum(s, func(d duty) []unit.Watts {
		d.carries = true
		return owes(d, 0)
	})
	for i := e.tickInEvent(s.from); i < len(owed); i++ {
		owed[i] = max(since[i], min(owed[i], room[i]))
	}
}

// owed returns what a duty owes that is taken up at a tick. That is nothing from the earliest end of each activation's sustain time until its release.
func (e *event) owed(d duty, depths []unit.Millihertz, from int) []unit.Watts {
	owed := e.owedInEvent(d, depths, from)
	for _, ends := range e.endings(d) {
		clear(owed[e.tickAt(min(ends.From, ends.To)):e.spentUntil(d, ends.To)])
	}
	return owed
}

// owedInEvent is owed, for homes that began no response in an earlier event.
func (e *event) owedInEvent(d duty, depths []unit.Millihertz, from int) []unit.Watts {
	owed := append(make([]unit.Watts, from, len(depths)), d.owed(depths[from:], d.share)...)
	kin, ages := e.kin(d), d.ages(d.depths(e.Frequency).Most, e.Unseen)
	youngest := ages
	if last := d.readBy(sensors[0]); len(kin) > 0 || d.carries {
		youngest = last.ages(last.depths(e.Frequency).Least, 0)
	}
	for i, age := range ages {
		began := span{e.time(i).Add(-age), e.time(i).Add(-youngest[i])}
		if lasts, _ := d.endurance(kin, began); age == 0 && d.Held || lasts > 0 && age > lasts && (!d.carries || began.To >= d.from) {
			owed[i] = 0
		}
	}
	return owed
}

// kin returns the duties of the same product that were sold with another sustain time.
func (e *event) kin(d duty) (kin []duty) {
	for _, s := range e.stages {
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
func (d duty) endurance(kin []duty, began span) (least, most time.Duration) {
	least, most = d.Endurance, d.Endurance
	for i := range kin {
		if other := &kin[i]; other.from <= began.To && began.From < other.until {
			least, most = min(cmp.Or(least, other.Endurance), other.Endurance), max(most, other.Endurance)
		}
	}
	return least, most
}

// lower returns the latest and slowest response that is allowed to a duty which is taken up at a tick.
func (e *event) lower(d duty, from int) []unit.Watts {
	owed := e.owed(d, d.depths(e.Frequency).Least, from)
	if d.isStep() {
		for i, unspent := range e.unspent(d, from) {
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
func (e *event) upper(d duty) []unit.Watts {
	depths := d.depths(e.Frequency)
	asked := make([]unit.Watts, len(depths.Most))
	if d.until > e.Crossing {
		asked = d.owed(depths.Most, d.share)
	}
	edge, back := runningMost(asked, d.lagTicks(), +1), e.comingBack(d, asked, depths)
	var level unit.Watts
	for i, most := range edge {
		if !d.Follows || depths.Least[i] < d.depth(d.Release) {
			most = max(most, back[i])
		}
		level = max(most, level-d.share.Percent(slowRampPercent))
		edge[i] = level + d.share.Percent(d.Over)
	}
	return edge
}

func (p product) lagTicks() int { return mostLag + int(p.Slower/Tick) }
