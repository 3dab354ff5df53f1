package home

import (
	sharing "prearm/battery"
	"prearm/device"
	"prearm/internal/sim/history"
	"prearm/internal/sim/scenario"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const (
	// These parts of a battery's capacity are the agent's: what it keeps beyond a need, and the top that it never sells.
	cushion, slowTop = 0.02, 0.1
	// overrun is how long a battery may go on after the reading that should stop it.
	overrun = 2.0
)

// A steward commands a home's battery all the time by package battery's sum, as the agent does.
// The sum is in true watts, and the rest of a home in its side's mirror.
type steward struct {
	cells *battery
	side  plan.Side
	// midnight is the one before the run began.
	midnight history.Time
	// optimiser is nil in a home that only has self-consumption.
	optimiser *optimiser

	manager sharing.Manager
	in      sharing.Input
	order   sharing.Order
	// inverter holds the whole draw, and not only the response, while the order is commanded.
	inverter actuator
	// responds is true from the command of a response until the inverter has obeyed its end.
	responds bool
	// continuous says that its owner lets it serve a continuous product.
	continuous bool
}

// manage draws whether a measured home's battery is managed. It has its own dice, so that it changes nothing else in a home.
func (h *Home) manage(fleet scenario.Fleet, seed uint64) {
	m := fleet.Managed
	if m == nil || h.Kind != checkin.Battery || h.Unfit {
		return
	}
	var d dice
	d.Seed(seed, 0x77697368)
	if x := d.between(0, 1); x < m.Spot+m.SelfConsumption {
		h.steward = &steward{cells: h.cells(), midnight: h.at.Add(-fleet.StartOfDay()), continuous: m.Continuous}
		if b := h.steward.cells; len(m.KWh) > 0 {
			larger := d.between(m.KWh[0], m.KWh[1]) * kilowattHour / b.capacity
			b.capacity, b.reserve, b.charge = larger*b.capacity, larger*b.reserve, larger*b.charge
		}
		if b := h.steward.cells; m.Charge > 0 {
			b.charge = b.reserve + m.Charge*(b.capacity-b.reserve)
		}
		if x < m.Spot {
			h.steward.optimiser = &optimiser{prices: m}
		}
	}
}

// Managed reports whether the home's battery is commanded at rest too. Its shell then calls Share, as well as Ask.
func (h *Home) Managed() bool { return h.steward != nil }

// Stewarded reports whether it is so now. After a boot it is left to its inverter, until frequency is normal.
func (h *Home) Stewarded() bool { return h.steward != nil && h.steward.order.Commanded }

// Lent returns what the owner lends to the fleet.
func (h *Home) Lent() unit.Watts {
	if h.optedOut {
		return 0
	}
	return h.Rating
}

// Share works out the sum anew, for what the device holds and reads at its own time, and commands the inverter.
func (h *Home) Share(now history.Time, clock unit.Instant, held sharing.Holding, seen unit.Millihertz) {
	s, draw := h.steward, h.draw()
	in := &s.in
	in.Rating, in.Room, in.Cushion = h.Rating, s.room(), unit.Joules(cushion*s.cells.capacity)
	in.Draw, in.Read, in.Holdings[s.side], in.Frequency = s.side.Draw(draw), clock, held, 0
	if seen != 0 {
		in.Frequency = s.side.Frequency(seen)
	}
	in.Wish, in.Wishes = s.wish(now), true
	if !s.order.Commanded {
		s.inverter = actuator{lag: h.actuator.lag, resume: h.actuator.lag, applied: draw, asked: draw}
		s.inverter.resting.applied, s.inverter.resting.asked = draw, draw
	}
	if s.order = s.manager.Step(clock, in); !s.order.Commanded {
		return
	}
	s.inverter.resting.asked, s.inverter.line.asked = s.baseline(), s.order.Line
	if asked := s.side.Draw(s.order.Draw); asked != s.inverter.asked {
		if h.FullWithin > 0 && !s.responds && s.order.Gives[s.side] > 0 {
			s.inverter.moving = false // its probe saw it take a command that came straight after another
		}
		s.inverter.hold(now, asked)
	}
	s.responds = s.order.Gives[s.side] > 0 || s.responds && s.inverter.moving
}

func (s *steward) wish(now history.Time) unit.Watts {
	if s.optimiser != nil {
		if w, wishes := s.optimiser.at(now.Sub(s.midnight), s.cells.inverter); wishes {
			return w
		}
	}
	return sharing.SelfConsumption(s.cells.load+s.in.Draw, s.in.Draw)
}

func (s *steward) room() (r sharing.Room) {
	b := s.cells
	late, top := overrun*float64(b.inverter), slowTop*b.capacity
	r[plan.Low] = sharing.Way{Watts: b.inverter, Energy: unit.Joules(b.charge - b.reserve - late)}
	r[plan.High] = sharing.Way{Watts: min(b.inverter, importLimit-b.load), Energy: unit.Joules(b.room() - top - late), ExtraEnergy: unit.Joules(top)}
	return r
}

// spent reports whether the battery is so near a limit of its owner's that it must stop.
func (s *steward) spent() bool {
	way := s.room()[s.side]
	return way.Energy+way.ExtraEnergy <= 0
}

func (s *steward) baseline() unit.Watts { return s.side.Draw(s.order.Baseline) }

// equipment is what the device is told. The shell must have called Share since the home last moved.
func (s *steward) equipment(optedOut bool) device.Equipment {
	e := s.manager.Equipment(s.side, s.in.Rating, &s.in)
	if optedOut {
		e.Reason = checkin.OptedOut
	}
	return e
}

// LeastDraw returns the lowest that a managed battery's limits allow now, by the physics.
func (h *Home) LeastDraw() unit.Watts {
	s := h.steward
	least := -s.room()[s.side].Watts
	if s.spent() {
		return max(least, 0)
	}
	return least
}

// SiteDraw returns what a home with a battery takes from the grid, with no mirror, and the battery's part of that.
func (h *Home) SiteDraw(side plan.Side) (site, battery unit.Watts) {
	battery = side.Draw(h.draw())
	return h.cells().load + battery, battery
}

// FollowsSpot reports whether an optimiser has the battery.
func (h *Home) FollowsSpot() bool { return h.steward != nil && h.steward.optimiser != nil }

// hold is ask for an inverter that is never handed back.
func (a *actuator) hold(now history.Time, draw unit.Watts) {
	a.asked, a.askedAt = draw, now
	a.advance(now)
}
