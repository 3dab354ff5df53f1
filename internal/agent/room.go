package agent

import (
	"cmp"

	"prearm/battery"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const (
	// cushionPercent of a battery's capacity is kept beyond what its plans need. Many gauges move in steps of 1%.
	cushionPercent = 2
	// meterNoise is how far a commanded battery stays inside a metered limit, where it may run for hours.
	meterNoise unit.Watts = 20
)

// room returns how far a commanded battery may go each way, by its last reading (promise 7).
func (a *agent) room(ratings [plan.High + 1]unit.Watts) (r battery.Room) {
	s, own, other := a.seen.State, a.side(), plan.High-a.side()
	overrun := energy(a.credential.Rating, maxOverrunDelay)
	slow := s.Capacity*taperPercent/100 + overrun
	r[plan.Low].Energy = s.Stored - max(s.Floor, a.limits.reserve(s)) - overrun
	r[plan.High].Energy, r[plan.High].ExtraEnergy = s.Capacity-s.Worn-s.Stored-s.Unsure-slow, slow

	var inverter [len(r)]*unit.Watts
	var taps [len(r)]*tap
	inverter[own], inverter[other], taps[own], taps[other] = s.MaxExport, s.MaxImport, a.tap, a.back
	for side := range r {
		most := cmp.Or(ratings[side], a.credential.Rating)
		if plan.Side(side) == plan.Low {
			most -= s.SharesOutput
		}
		if inverter[side] != nil {
			most = min(most, *inverter[side])
		}
		firm := most
		if takes := a.unproved.takes; takes != nil && plan.Side(side) == other {
			// It may take more from panels, which is for its owner to try, unless a line has to go on top.
			if firm = min(firm, *takes); a.reserved > 0 {
				most = firm
			}
		}
		if t := taps[side]; t != nil {
			sure, now := t.room()
			firm, most = min(firm, sure), min(most, now)
		}
		r[side].Watts, r[side].ExtraWatts = firm, most-firm
	}
	return r
}

// room returns what a commanded battery may export. firm counts on no load, and so can be sold. now also has its part of
// the load that the meter shows. Only a meter can make it negative, since only that shows the site to be over its limit.
func (t *tap) room() (firm, now unit.Watts) {
	t.mu.Lock()
	defer t.mu.Unlock()
	own := t.part(t.limit - t.otherExport())
	firm = min(t.left(), own)
	if !t.metered() {
		return firm, max(firm, 0)
	}
	return firm, max(firm+t.part(t.absorbs-meterNoise), min(own, 0))
}

// part returns a battery's part of some watts, by its rating. t.mu must be held.
func (t *tap) part(w unit.Watts) unit.Watts {
	var batteries unit.Watts
	for _, other := range t.taps {
		batteries += other.battery
	}
	return w * t.battery / batteries
}

// noteCommanded is note for a commanded battery, in true watts. What its part of the load absorbs takes nothing from the other devices.
func (t *tap) noteCommanded(draw, asked, baseline unit.Watts) {
	baseline = t.side.Draw(baseline)
	t.mu.Lock()
	if t.metered() && baseline < 0 {
		baseline = min(baseline+t.part(t.absorbs), 0)
	}
	t.mu.Unlock()
	t.note(t.side.Draw(draw), t.side.Draw(asked), baseline)
}
