package battery

import (
	"time"

	"prearm/device"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Equipment returns the battery as one side's device is to see it: in that side's mirror, and without the other's response.
// rating is that device's own. It is for a battery whose last Order, for this Input, was Commanded.
//
// The offer is what the battery could hold if its owner's wish gave way, which it does as soon as a plan asks. While
// the baseline stands still it cannot, and so only what it leaves is offered (promise 2).
func (m *Manager) Equipment(side plan.Side, rating unit.Watts, in *Input) device.Equipment {
	o, h, way := &m.order, &in.Holdings[side], in.Room[side]
	terms, baseline, resting := h.Event.Terms, towards(side, o.Baseline), towards(side, o.Resting())
	most, limit := m.most(side, in), in.Room.bounds().towards(side)
	stays := min(resting, 0) // the part of the baseline that would not give way
	if m.wishStays(side) {
		stays = resting
	}
	draw := towards(side, in.Draw-o.Offset) + o.Gives[opposite(side)]
	line, _ := m.lineDrawn(in)
	behind := m.lags[side].behind(resting) + towards(side, line-o.Line)
	e := device.Equipment{
		Commanded: true, Baseline: -baseline, Yields: baseline - stays, Draw: behind - draw, Least: -limit, Withheld: max(rating-h.Lent, 0), KnowsLonger: true,
		RunningOut: o.Fading[side] || way.Energy < energy(max(draw, 0), device.RunningOutHorizon),
	}
	e.Restoring = m.restoredBy(side)
	if in.reserved().Watts > 0 { // a fallback too must leave the line its part of what is lent (promise 7)
		e.Least = -min(limit, resting+h.Lent)
	}
	beside := func(s Slice, sustain time.Duration) unit.Watts {
		left := in.leftForEvent(side, stays, s) - energy(max(stays, 0), sustain)
		return min(in.sellable(side, most-max(stays, 0), s), power(left, sustain+terms.FadeBelow))
	}
	room, followed := in.reserved(), in.slices(side)[Continuous]
	lasting := func(sustain time.Duration) unit.Watts {
		offer := beside(room, sustain)
		if room.Watts > followed.Watts && offer < h.Event.Watts { // room that is only kept takes nothing from a share that is held
			offer = min(beside(followed, sustain), h.Event.Watts)
		}
		if o.Fading[side] {
			offer = 0
		}
		return -min(stays+max(offer, 0), most)
	}
	e.Lasting = lasting(terms.sustain())
	for i, sustain := range checkin.LongSustains {
		e.Longer[i], e.Reach[i] = lasting(sustain), in.reach(side, sustain, o.Reach[side])
	}
	if way.Energy <= 0 || o.Fading[side] {
		e.Reason = checkin.Empty
	}
	return e
}

// most returns how far the battery can go one way now, by its limits and by what it was seen to do.
func (m *Manager) most(side plan.Side, in *Input) unit.Watts {
	return min(in.Room.bounds().towards(side), m.order.Reach[side])
}

// wishStays reports whether an offer must leave the wish as it is. That of a battery which has fallen short gives way only to a share that it holds.
func (m *Manager) wishStays(side plan.Side) bool {
	return m.order.Still || m.order.Reach[side] != device.OffLimits
}

// reach returns what the battery could offer for a sustain time, however its owner had left it, if it had a sale's notice.
// One that lends both ways keeps half of its store for each.
func (in *Input) reach(side plan.Side, sustain time.Duration, most unit.Watts) unit.Watts {
	way, back := in.Room[side], in.Room[opposite(side)]
	beside := in.reserved()
	store := way.Energy + back.Energy - 2*energy(beside.Watts, beside.Endurance)
	if in.Holdings[opposite(side)].Lent > 0 {
		store /= 2
	}
	fetched := energy(back.Watts+back.ExtraWatts, plan.Notice(sustain)-readyLead-readyRamp)
	left := min(store, fetched) - in.Cushion
	return max(min(in.sellable(side, min(way.Watts, most), beside), power(left, TermsOf(plan.Curve{}, sustain).Endurance)), 0)
}

// sellable returns how much of some free power can be sold for events, beside a continuous slice. A battery that lends both ways
// leaves each side the power that the other restores its charge by.
func (in *Input) sellable(side plan.Side, free unit.Watts, beside Slice) unit.Watts {
	firm := in.Room[side].Watts - beside.Watts - beside.Watts.Percent(beside.KeptPercent)
	if other := &in.Holdings[opposite(side)]; other.Lent > 0 {
		firm = firm * 100 / unit.Watts(100+other.Event.KeptPercent)
	}
	if beside.Watts > 0 {
		free = min(free, in.Holdings[side].Lent)
	}
	return min(firm, free-beside.Watts)
}
