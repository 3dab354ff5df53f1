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
	terms, baseline := h.Slices[Event].Terms, towards(side, o.Baseline)
	most := in.Room.bounds().towards(side)
	if m.stopped[side] {
		most = min(most, m.reach[side])
	}
	stays := min(baseline, 0) // the part of the baseline that would not give way
	if o.Still || m.stopped[side] {
		stays = baseline
	}
	draw := towards(side, in.Draw-o.Offset) + o.Gives[opposite(side)]
	e := device.Equipment{
		Commanded: true, Baseline: -baseline, Yields: baseline - stays, Draw: m.lags[side].behind(baseline) - draw, Least: -most, Withheld: max(rating-h.Lent, 0), KnowsLonger: true,
		RunningOut: o.Fading[side] || way.Energy < energy(max(draw, 0), device.RunningOutHorizon),
	}
	e.Restoring = m.restoredBy(side)
	beside := h.Slices[Continuous]
	watts, left := in.sellable(side, most-max(stays, 0))-beside.Watts, way.Energy-energy(beside.Watts, beside.Endurance)
	lasting := func(sustain time.Duration) unit.Watts {
		offer := min(watts, power(left-energy(max(stays, 0), sustain), sustain+terms.FadeBelow))
		if o.Fading[side] {
			offer = 0
		}
		return -stays - max(offer, 0)
	}
	e.Lasting = lasting(terms.sustain())
	for i, sustain := range checkin.LongSustains {
		e.Longer[i], e.Reach[i] = lasting(sustain), in.reach(side, sustain)
	}
	if way.Energy <= 0 || o.Fading[side] {
		e.Reason = checkin.Empty
	}
	return e
}

// reach returns what the battery could offer for a sustain time, however its owner had left it, if it had a sale's notice.
// One that lends both ways keeps half of its store for each.
func (in *Input) reach(side plan.Side, sustain time.Duration) unit.Watts {
	way, back := in.Room[side], in.Room[opposite(side)]
	store := way.Energy + back.Energy
	if in.Holdings[opposite(side)].Lent > 0 {
		store /= 2
	}
	fetched := energy(back.Watts+back.ExtraWatts, plan.Notice(sustain)-readyLead-readyRamp)
	beside, endurance := in.Holdings[side].Slices[Continuous], TermsOf(plan.Curve{}, sustain).Endurance
	left := min(store, fetched) - in.Cushion - energy(beside.Watts, beside.Endurance)
	return max(min(in.sellable(side, way.Watts)-beside.Watts, power(left, endurance)), 0)
}

// sellable returns how much of some free power can be sold. A battery that lends both ways
// leaves each side the power that the other restores its charge by.
func (in *Input) sellable(side plan.Side, free unit.Watts) unit.Watts {
	firm := in.Room[side].Watts
	if other := &in.Holdings[opposite(side)]; other.Lent > 0 {
		firm = firm * 100 / unit.Watts(100+other.Slices[Event].KeptPercent)
	}
	return min(firm, free)
}
