// Package battery shares one battery between its owner and the reserve. It is one sum:
//
//	draw = the owner's wish, cut to what the plans leave + restoring charge + the continuous line + the responses
//
// The owner's limits cut the result. The first three terms are the baseline, which a response to an event is measured against.
// Like package device, it has no clock, socket, disk or goroutine. The shell runs one [Manager] for a battery, and a
// [device.Device] for each side that it sells:
//
//	after any call to a device   [HoldingOf], then [Manager.Step], and command the Order's Draw
//	after a reading              the same, and then give [Manager.Equipment] to each device's Observe
//	                             and, to serve a continuous product, [Manager.Continuous] to the low side's ObserveContinuous
//
// While an Order is not Commanded, the battery runs by itself between responses, and the shell has no use for this package.
// Draws are watts taken from the grid, so charging is positive. See journal/shared-battery.md.
package battery

import (
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// longestStill is the longest that a baseline stands still with no response running. A home that is cut off
// from the grid may never see a normal frequency.
const longestStill = 30 * time.Minute

// Input is all that the sum depends on.
type Input struct {
	// Wish is what the owner would have the battery draw, if Wishes. Otherwise the owner leaves that to the inverter.
	Wish   unit.Watts
	Wishes bool
	// OffLimits says that the battery must be handed back at once, as when it cannot be read.
	OffLimits bool

	Rating unit.Watts
	Room   Room
	// Cushion is energy to keep beyond a need, so that rounding never makes an offer fall under its share.
	// It should be two steps of the battery's gauge.
	Cushion unit.Joules
	// Draw is what the battery was measured to draw, at Read.
	Draw unit.Watts
	Read unit.Instant
	// Frequency is the true one, and not a side's mirror of it. It is zero if it is not known.
	Frequency unit.Millihertz
	// Holdings are by [plan.Side].
	Holdings [len(sides)]Holding
	// Rests is for how long it is known to stay at zero on its way towards each side from the other.
	Rests [len(sides)]time.Duration
}

// An Order is the sum and its terms.
type Order struct {
	// Commanded says that the battery is to be held at Draw. If not, only Bounds, Reach and Still are set.
	Commanded bool
	Draw      unit.Watts
	// Baseline is what it would draw with no response to an event. Restoring is the part of that which brings charge back,
	// and Line the part which follows a continuous plan.
	Baseline, Restoring, Line unit.Watts
	// Offset is how much more than Baseline the battery is measured to draw at rest, by the errors of its controller and its meter.
	Offset unit.Watts
	// Gives is each side's response, which is positive: Draw is Baseline - Gives[plan.Low] + Gives[plan.High] in a response.
	Gives [len(sides)]unit.Watts
	// Bounds are what a wish is cut to, once frequency is normal.
	Bounds Bounds
	// Reach is how far the battery can be counted on to go towards each side, or [device.OffLimits] if it has not been seen to fall short.
	Reach [len(sides)]unit.Watts
	// Still says that the baseline is standing still, so that it cannot undo a response.
	Still bool
	// Following says that the battery is still on its way to a new wish, in good time, so that its speed in a response cannot be judged.
	Following bool
	// Readying says that the baseline goes further against a side than the owner wishes, to be ready for its sale.
	Readying [len(sides)]bool
	// Fading says that an event's slice is nearly spent, or its response is still cut for that. It is unavailable.
	Fading [len(sides)]bool
}

// Resting returns the baseline without the continuous line. It is the part that stands still in a response.
func (o *Order) Resting() unit.Watts { return o.Baseline - o.Line }

// A Manager is one battery during one boot. The zero Manager is ready, and commands nothing until frequency is normal.
type Manager struct {
	order Order
	// wish is the owner's as it was last cut.
	wish      unit.Watts
	restorers [len(sides)]restorer
	restoring [len(sides)]unit.Watts
	faders    [len(sides)][len(Slices{})]fader
	drills    [len(sides)]drill
	lags      [len(sides)]lag
	line      line
	lineDrill lineDrill
	follower  follower

	grid   grid
	easing easing
}

// Step returns what the battery is to do from now on.
func (m *Manager) Step(now unit.Instant, in *Input) Order {
	normal, disturbed := m.grid.judge(now, in.Frequency)
	still := in.busy() || disturbed && in.Holdings[plan.Low].Lent+in.Holdings[plan.High].Lent > 0
	if !in.OffLimits && m.follower.take(in) {
		m.line.noteMiss(m.follower.last, in.slices(plan.Low)[Continuous].Watts)
	}
	last, o := m.order, Order{Commanded: m.order.Commanded, Bounds: m.easing.bounds(now, in, still), Still: still}
	var spared Bounds
	for _, side := range sides {
		o.Reach[side] = m.follower.most(side, now)
		spared.set(side, in.leftByReach(side, o.Reach[side]))
	}
	o.Bounds = o.Bounds.within(spared.within(in.Room.bounds()))
	if !still {
		o.Commanded, m.wish = in.Wishes, in.cutWish(o.Bounds, m.wish)
	}
	if in.OffLimits || !o.Commanded {
		*m = Manager{order: Order{Bounds: o.Bounds, Reach: o.Reach, Still: still && in.Wishes}, grid: m.grid, follower: m.follower.handedBack()}
		return m.order
	}
	normal = m.runLineDrill(now, in, m.runDrills(now, in, normal))
	limits := in.Room.bounds()
	m.wish = limits.cut(m.wish) // so that a baseline which a limit has cut does not come back in the response
	resting := limits.cut(m.wish + m.restore(now, in, normal, still))
	following := limits.cut(resting + m.followLine(now, in))
	o.Baseline, o.Restoring = m.follower.followed(following), resting-m.wish
	o.Line = o.Baseline - m.follower.followed(resting)
	o.Offset = m.offset(o.Resting())
	m.respond(now, in, limits, &o)
	if o.Draw = following; o.Gives != [len(sides)]unit.Watts{} {
		o.Draw = limits.cut(o.Baseline - o.Gives[plan.Low] + o.Gives[plan.High])
	}
	m.noteCommand(now, in, limits, &last, &o)
	m.follower.tell(now, in, &o)
	line, _ := m.lineDrawn(in)
	told := m.follower.toldAt(m.follower.obeyed(in), in.step()/2)
	for _, side := range sides {
		m.lags[side].follow(now, side, in, line, told, &last, &o)
		o.Following = o.Following || m.lags[side].open && now >= m.follower.lateUntil
		o.Readying[side] = towards(side, m.wish) < min(towards(side, in.Wish), limits.towards(side), 0) && towards(side, m.wish) <= o.Bounds.towards(side)
	}
	m.order = o
	return o
}

// A grid has when frequency was last known, last normal, and last anything else.
type grid struct {
	started                       bool
	knownAt, normalAt, abnormalAt unit.Instant
}

// judge says whether frequency is normal, and whether it has been anything else within a second, or since the start.
// A lost sensor counts as that only for as long as a response could go on blind.
func (g *grid) judge(now unit.Instant, f unit.Millihertz) (normal, disturbed bool) {
	if !g.started {
		*g = grid{true, now, now, now}
	}
	if f != 0 {
		g.knownAt, normal = now, isNormal(f)
	}
	if normal {
		g.normalAt = now
	} else {
		g.abnormalAt = now
	}
	return normal, now.Sub(g.abnormalAt) < plan.ReleaseDwell && now.Sub(g.knownAt) < plan.BlindTimeout && now.Sub(g.normalAt) < longestStill
}

func isNormal(f unit.Millihertz) bool {
	return max(f-plan.NominalNear(f), plan.NominalNear(f)-f) <= normalBand
}

func (in *Input) busy() bool { return in.Holdings[plan.Low].Busy || in.Holdings[plan.High].Busy }

// restore returns the draw that brings charge back. It takes none of the watts of the other side's slices. While the baseline
// stands still it may only fall: until the battery had followed a rise, that would count as delivered (promise 10).
func (m *Manager) restore(now unit.Instant, in *Input, normal, still bool) (draw unit.Watts) {
	for _, side := range sides {
		back := opposite(side)
		slices := in.slices(side)
		left, cushion := m.store(side, in)
		if m.drills[side].on { // a drill is of one product
			slices[Continuous] = Slice{}
		}
		var w unit.Watts
		if m.lineDrill.on {
			w = m.restoreInDrill(now, side, in, normal)
		} else {
			w = -in.roundDown(-m.restorers[side].step(now, slices, left, cushion, normal))
		}
		free := in.Room[back].most() - in.slices(back).Need().Watts - towards(back, m.wish)
		free = min(free, in.leftByReach(back, m.follower.most(back, now))-towards(back, m.wish))
		if still {
			w = min(w, m.restoring[side])
		}
		if still && back == plan.Low && in.continuous().Product != 0 && (in.Holdings[back].Busy || in.Frequency < plan.Nominal) {
			w = m.restoring[side] // a discharge that makes room for the line would undo the response as it fell
		}
		m.restoring[side] = max(min(w, free), 0)
		draw += towards(back, m.restoring[side])
	}
	return draw
}

// respond works out what each side gives: what its curves ask for, less what has faded, as far as the limits allow.
func (m *Manager) respond(now unit.Instant, in *Input, limits Bounds, o *Order) {
	for _, side := range sides {
		h := &in.Holdings[side]
		left, _ := m.store(side, in)
		event := in.slices(side)[Event]
		f := &m.faders[side][Event]
		gives := h.Asked - f.step(now, event, left, h.Asked, !h.Busy)
		o.Gives[side] = max(min(gives, h.Lent-max(towards(side, o.Line), 0), limits.towards(side)-towards(side, o.Baseline)), 0)
		spent := f.on && in.Room[side].Energy < energy(event.Watts, event.FadeUntil)
		o.Fading[side] = spent || f.takes > 0 && !m.drills[side].on
	}
}

// offset returns the battery's miss at a resting baseline, with as much of the line as there was when that was last measured.
func (m *Manager) offset(resting unit.Watts) unit.Watts {
	return m.follower.offset(m.follower.last, resting, m.follower.last.line)
}
