package battery

import (
	"time"

	"prearm/device"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// This file has the slice of a continuous product, such as FCR-N: what it needs, and what a battery can offer of it.
// See journal/fcr-n.md.

// lineHorizon is for how long a baseline must be able to go on without using a continuous slice's energy.
const lineHorizon = 20 * time.Minute

// A Symmetric is what a battery has sold of a continuous product. Its watts are owed on each side.
type Symmetric struct {
	// Product is the one that the battery may serve, even if it holds none of it.
	Product plan.ContinuousProduct
	// Watts is the share, and Reserved the share, no smaller, that is kept out of the offers for events.
	Watts, Reserved unit.Watts
	// Asked is how much less the line asks it to draw now.
	Asked unit.Watts
	// Coming is the share for which it should have the charge when a sale Starts, which may be past.
	Coming unit.Watts
	Starts unit.Instant
	// Drill is the signal of a test of its restoring and fading, or zero if none is being played.
	Drill unit.Millihertz
}

func symmetricOf(d *device.Device, now unit.Instant) Symmetric {
	p := d.Continuous(now)
	return Symmetric{d.ContinuousProduct(), p.Watts, p.Reserved(), d.ContinuousSetpoint(now), p.Coming, now.Add(p.In), d.LineDrill()}
}

func (c *Symmetric) slice(w unit.Watts) Slice {
	t := c.Product.Terms()
	return Slice{w, Terms{t.Endurance, t.KeptPercent, t.RestoreBelow, t.RestoreUntil, t.FadeBelow, t.FadeUntil}}
}

// least returns a slice with only the energy under which it would be restored. The rest is there to be used.
func (c *Symmetric) least(w unit.Watts) Slice {
	s := c.slice(w)
	s.Endurance = s.RestoreBelow
	return s
}

// sale returns what to get ready for, on top of the larger of two slices for events. The share that it already follows needs only
// its least: to keep that full would take back each response as it was given.
func (c *Symmetric) sale(held, coming Slice) Sale {
	if c.Coming <= c.Watts {
		return Sale{}
	}
	if energy(coming.Watts, coming.Endurance) > energy(held.Watts, held.Endurance) {
		held = coming
	}
	s := c.slice(c.Coming)
	s.Endurance -= (s.Endurance - s.RestoreBelow) / time.Duration(c.Coming) * time.Duration(c.Watts)
	return Sale{Slices{held, s}, c.Starts}
}

func (in *Input) continuous() *Symmetric { return &in.Holdings[plan.Low].Continuous }

// reserved returns the continuous slice for which each side keeps room.
func (in *Input) reserved() Slice {
	c := in.continuous()
	return c.slice(min(c.Reserved, in.Holdings[plan.Low].Lent))
}

// lent returns the most that all slices of a side may come to. A continuous plan has the high side even if no fleet does.
func (in *Input) lent(side plan.Side) unit.Watts {
	if own := in.Holdings[side].Lent; own > 0 {
		return own
	}
	return in.Holdings[plan.Low].Lent
}

// lentBesideEvents returns what the slices for events leave of that, on the tighter side (promise 7).
func (in *Input) lentBesideEvents() unit.Watts {
	most := in.lent(plan.Low)
	for _, side := range sides {
		h := &in.Holdings[side]
		most = min(most, in.lent(side)-min(h.Event.Watts, h.Lent))
	}
	return max(most, 0)
}

// leftForEvent returns the energy that a side may offer for events, with that of the baseline that stays. The store must have room for the whole of a continuous
// slice. The charge need only cover its least, and not even that for what is held already, which lies beneath it.
func (in *Input) leftForEvent(side plan.Side, stays unit.Watts, beside Slice) unit.Joules {
	way, back := in.Room[side], opposite(side)
	if beside.Watts == 0 {
		return way.Energy
	}
	held, other := in.slices(side)[Event], in.slices(back)[Event]
	store := way.Energy + in.Room[back].Energy - 2*energy(beside.Watts, beside.Endurance) - energy(other.Watts, other.Endurance)
	// Half a watt is for rounding. With any more on offer, each grant would take a little more of the line's charge.
	beneath := energy(held.Watts, held.Endurance) + energy(max(stays, 0), held.sustain()) + energy(1, held.Endurance)/2
	return min(store+energy(max(stays, 0), held.sustain()), max(way.Energy-energy(beside.Watts, beside.RestoreBelow), min(way.Energy, beneath)))
}

// Continuous returns the battery as its continuous plan is to see it. It is for the Input of the last Order. A battery that
// is not commanded offers nothing.
//
// A share is offered for as long as it has its power and is not fading, since its charge is meant to wander. To offer
// more, the battery needs the charge that would not be restored on both sides, and a store that holds the whole endurance.
func (m *Manager) Continuous(in *Input) device.ContinuousReading {
	o, unitSlice := &m.order, in.continuous().slice(1)
	if !o.Commanded || unitSlice.Endurance == 0 {
		return device.ContinuousReading{Draw: in.Draw, Baseline: in.Draw}
	}
	_, line := m.lineDrawn(in)
	draw := in.Draw - m.follower.offset(m.line.idle, o.Resting(), 0)
	r := device.ContinuousReading{
		Draw: draw, Baseline: draw - line, Told: -o.Line,
		Offer: in.lentBesideEvents(), Reach: in.Holdings[plan.Low].Lent,
	}
	if m.lineDrill.on { // the operators judge the line and its restoring as one
		r.Baseline -= o.Restoring
	}
	withKept := func(w unit.Watts) unit.Watts { return (w*100 + 99) / unit.Watts(100+unitSlice.KeptPercent) }
	store := in.Room[plan.Low].Energy + in.Room[plan.High].Energy - 2*in.Cushion
	r.Reach = min(r.Reach, power(store/2, unitSlice.Endurance))
	for _, side := range sides {
		way, s, other := in.Room[side], in.slices(side), in.slices(opposite(side))[Event]
		beneath := energy(s[Event].Watts, s[Event].Endurance)
		most := m.most(side, in)
		free := min(way.Watts, most)
		if m.wishStays(side) {
			free = min(free, most-towards(side, m.wish))
		}
		lasting := max(s[Continuous].Watts, power(way.Energy-beneath, unitSlice.RestoreBelow))
		cut := m.faders[side][Continuous].takes > 0 && !m.lineDrill.on
		if cut || way.Energy-beneath < energy(s[Continuous].Watts, m.fadesBelow(side, unitSlice.Terms)) {
			lasting = 0
		}
		r.Offer = min(r.Offer, lasting, withKept(free-s[Event].Watts-other.Watts.Percent(other.KeptPercent)))
		if back := &in.Holdings[opposite(side)]; back.Lent > 0 { // to grow into what [Input.sellable] leaves would cut the share for events
			taken := (s[Event].Watts*unit.Watts(100+back.Event.KeptPercent) + 99) / 100
			r.Offer = min(r.Offer, max(s[Continuous].Watts, (way.Watts-taken)*100/unit.Watts(100+unitSlice.KeptPercent)))
		}
		r.Reach = min(r.Reach, withKept(min(way.Watts, o.Reach[side])))
		store -= beneath
	}
	r.Offer, r.Reach = max(min(r.Offer, power(store/2+in.Cushion, unitSlice.Endurance)), 0), max(r.Reach, 0)
	return r
}

// fadesBelow returns the time under which a side's continuous slice is fading. It goes by the true store, even in a drill.
func (m *Manager) fadesBelow(side plan.Side, t Terms) time.Duration {
	if m.faders[side][Continuous].on {
		return t.FadeUntil
	}
	return t.FadeBelow
}
