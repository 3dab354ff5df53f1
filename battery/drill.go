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
type lineDrill struct {
	on bool
	// given is how long the slice's full power would take to give what it has, less what it has taken.
	given time.Duration
	at    unit.Instant
}

// runLineDrill begins, advances or ends it, and returns whether frequency is normal by its signal too.
func (m *Manager) runLineDrill(now unit.Instant, in *Input, normal bool) bool {
	d, c, share := &m.lineDrill, in.continuous(), in.slices(plan.Low)[Continuous].Watts
	switch {
	case c.Drill == 0 && d.on:
		*d, m.faders[plan.Low][Continuous], m.faders[plan.High][Continuous] = lineDrill{}, fader{}, fader{}
		m.line.taken = 0 // so that the real line is followed at once
	case c.Drill == 0:
	case !d.on:
		*d = lineDrill{on: true, at: now}
	default:
		gives := -m.order.Line - m.order.Restoring
		if share == 0 {
			gives, share = c.Product.At(in.Rating, c.Drill), in.Rating
		}
		d.given, d.at = d.given+time.Duration(float64(now.Sub(d.at))*float64(gives)/float64(share)), now
	}
	return normal && (c.Drill == 0 || isNormal(c.Drill))
}

// lineStore returns the energy by which a side's continuous slice fades. The event's lies beneath it, and is left out.
func (m *Manager) lineStore(side plan.Side, in *Input) unit.Joules {
	s := in.slices(side)
	left := in.Room[side].Energy - energy(s[Event].Watts, s[Event].Endurance)
	if d := &m.lineDrill; d.on {
		given := [...]time.Duration{plan.Low: d.given, plan.High: -d.given}[side]
		return min(left, energy(s[Continuous].Watts, s[Continuous].RestoreBelow-given))
	}
	return left
}
