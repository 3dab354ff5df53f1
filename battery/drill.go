package battery

import (
	"time"

	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A drill is the operators' test of restoring and fading, as one side plays it. The test is to begin with the store at the
// threshold of restoring, but a home's holds much more. So both rules go by a make-believe store of that size, which the
// battery's true power fills and empties. The offer and the owner's limits go by the true one. See journal/speeds.md.
type drill struct {
	on bool
	// left is how long the store would last at the slice's full power. That holds too when a share passes to another home.
	left time.Duration
	at   unit.Instant
}

// runDrills begins, advances and ends the drills, and returns whether frequency is normal by their signals too.
func (m *Manager) runDrills(now unit.Instant, in *Input, normal bool) bool {
	for _, side := range sides {
		d, signal, slice := &m.drills[side], in.Holdings[side].Drill, in.slices(side)[Event]
		switch {
		case signal == 0 && d.on:
			*d, m.faders[side] = drill{}, [len(Slices{})]fader{} // a real dip may have ended it, and is owed in full (promise 1)
		case signal == 0:
		case !d.on:
			*d = drill{on: true, left: slice.RestoreBelow, at: now}
		default:
			d.left = max(d.left-time.Duration(float64(now.Sub(d.at))*m.drain(side, slice, signal)), 0)
			d.at = now
		}
		normal = normal && (signal == 0 || isNormal(signal))
	}
	return normal
}

// drain returns the part of a slice by which the last order empties its store. With no slice, it is what FCR-D's line asks for.
func (m *Manager) drain(side plan.Side, s Slice, signal unit.Millihertz) float64 {
	if s.Watts == 0 {
		line := contract.FCRDUp.Rules
		return min(max(float64(line.Trigger()-signal)/float64(line.Trigger()-line.Full()), 0), 1)
	}
	return float64(m.order.Gives[side]-m.restoredBy(side)) / float64(s.Watts)
}

// restoredBy returns the power by which the battery is bringing back a side's charge, as far as it follows its command.
func (m *Manager) restoredBy(side plan.Side) unit.Watts {
	back := opposite(side)
	return max(min(towards(back, m.order.Restoring), towards(back, m.order.Resting()-m.wish)), 0)
}

// store returns the energy and the cushion by which a side restores and fades.
func (m *Manager) store(side plan.Side, in *Input) (left, cushion unit.Joules) {
	if d := &m.drills[side]; d.on {
		return min(energy(in.slices(side)[Event].Watts, d.left), in.Room[side].Energy), 0
	}
	return in.Room[side].Energy, in.Cushion
}

// A lineDrill is the same test of a continuous slice. Each side begins at the threshold of restoring, so a signal may go either way.
// Both rules run on a slice of the whole rating, of which the battery gives its share's part. So all homes keep in step, however
// shares pass between them. A share is still withdrawn if the true store runs low.
type lineDrill struct {
	on bool
	// given is what that slice has given, less what it has taken, up to at. line and restoring are its draws since.
	given           unit.Joules
	at              unit.Instant
	line, restoring unit.Watts
}

// runLineDrill begins, advances or ends it, and returns whether frequency is normal by its signal too.
func (m *Manager) runLineDrill(now unit.Instant, in *Input, normal bool) bool {
	d, c := &m.lineDrill, in.continuous()
	if on := c.Drill != 0; on != d.on {
		*d, m.faders[plan.Low][Continuous], m.faders[plan.High][Continuous] = lineDrill{on: on, at: now}, fader{}, fader{}
		m.restorers = [len(sides)]restorer{} // one that went on for the other store would cancel the opposite side's
		m.line.taken = 0                     // so that the other line is followed at once
	}
	if d.on && now.Sub(d.at) >= linePeriod {
		d.given, d.at = d.given-energy(d.line+d.restoring, now.Sub(d.at)), now
	}
	d.restoring = 0
	return normal && (!d.on || isNormal(c.Drill))
}

// store returns the drill's slice, and the energy that it has left on a side.
func (d *lineDrill) store(side plan.Side, in *Input) (Slice, unit.Joules) {
	s := in.continuous().slice(in.Rating)
	return s, energy(s.Watts, s.RestoreBelow) - [...]unit.Joules{plan.Low: d.given, plan.High: -d.given}[side]
}

// part returns the battery's part of what the drill's slice does.
func (d *lineDrill) part(w unit.Watts, in *Input) unit.Watts {
	if c := in.continuous(); c.Asked == 0 && c.Product.At(c.Watts, c.Drill) != 0 { // its share is too large for the test
		return 0
	}
	return w * in.slices(plan.Low)[Continuous].Watts / max(in.Rating, 1)
}

// restoreInDrill returns the watts by which the battery goes against a side.
func (m *Manager) restoreInDrill(now unit.Instant, side plan.Side, in *Input, normal bool) unit.Watts {
	s, left := m.lineDrill.store(side, in)
	w := m.restorers[side].step(now, Slices{Continuous: s}, left, 0, normal)
	m.lineDrill.restoring += towards(opposite(side), w)
	return m.lineDrill.part(w, in)
}

// followInDrill returns the draw that the line adds.
func (m *Manager) followInDrill(now unit.Instant, in *Input) unit.Watts {
	d, c := &m.lineDrill, in.continuous()
	d.line = m.faded(now, c.Product.At(in.Rating, c.Drill), func(side plan.Side) (Slice, unit.Joules) { return d.store(side, in) })
	return d.part(d.line, in)
}
