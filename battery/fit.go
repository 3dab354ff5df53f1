package battery

import (
	"time"

	"prearm/device"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const (
	// standingSlack is for how long a baseline may stand still before the response that it must then last through.
	standingSlack = 2 * time.Minute

	// A battery is ready for a sale readyLead before it starts, since its plans may be granted a lease early.
	readyLead = 3 * time.Minute
	// readyRamp is the time over which it frees the watts before that, so that a fleet's baselines do not move in one step.
	readyRamp = 5 * time.Minute
	// shortestCatchUp is the least time in which it tries to make up missing energy.
	shortestCatchUp = 2 * time.Minute
	// clearingTime is the least in which it passes its cushion, and the top of its store.
	clearingTime = 20 * time.Minute

	// steps is into how many parts of the rating a bound is rounded, so that one which drifts does not need a command a second.
	steps = 200
)

// Fit returns the bounds that a wish is cut to. The limits come first, then the slices that are held, and then the coming sales.
func Fit(now unit.Instant, in *Input) Bounds {
	var held, coming Bounds
	var horizon time.Duration
	for _, side := range sides {
		s := in.slices(side)
		if s[Event].Watts > 0 {
			horizon = max(horizon, s[Event].sustain()+standingSlack)
		}
		if s[Continuous].Watts > 0 {
			horizon = max(horizon, lineHorizon)
		}
	}
	for _, side := range sides {
		held.set(side, in.leftByHeld(side, horizon))
		coming.set(side, min(in.leftByComing(now, side, Event), in.leftByComing(now, side, Continuous)))
	}
	return coming.within(held.within(in.Room.bounds()))
}

// An easing brings in gradually the power by which a battery gets ready for a sale. Otherwise a booking, or a stolen node,
// could have a whole fleet start to charge at one moment (promise 9).
type easing struct {
	// forced is the most by which the battery may now be made to go against each side, in watts.
	forced [len(sides)]float64
	last   unit.Instant
}

// bounds returns those of [Fit], less what is yet to be brought in. That goes at the rating in readyRamp, and waits while the baseline stands still.
func (e *easing) bounds(now unit.Instant, in *Input, still bool) Bounds {
	b, limits := Fit(now, in), in.Room.bounds()
	var rise float64
	if !still && e.last != 0 {
		rise = float64(in.Rating) * min(now.Sub(e.last).Seconds()/readyRamp.Seconds(), 1)
	}
	e.last = now
	for _, side := range sides {
		wanted := -b.towards(side)
		if e.forced[side] = min(e.forced[side]+rise, float64(max(wanted, 0))); e.forced[side] < float64(wanted) {
			b.set(side, min(-in.roundDown(unit.Watts(e.forced[side])), limits.towards(side)))
		}
	}
	return b
}

// leftByHeld returns how far a baseline may go one way. It must leave the slices their watts, and be able to go on
// for the horizon without using their energy, since it stands still in a response.
func (in *Input) leftByHeld(side plan.Side, horizon time.Duration) unit.Watts {
	if horizon == 0 {
		return device.OffLimits
	}
	way, need := in.Room[side], in.slices(side).Need()
	watts := way.most() - need.Watts - in.slices(opposite(side)).Need().Kept
	return max(in.roundDown(min(watts, power(in.spare(side, need), horizon))), 0)
}

// leftByReach is leftByHeld for the watts of a battery that has been seen to go only so far. With no slice that way,
// it is asked for the whole wish, and so shows when it follows again.
func (in *Input) leftByReach(side plan.Side, reach unit.Watts) unit.Watts {
	need := in.slices(side).Need().Watts
	if need == 0 || reach == device.OffLimits {
		return device.OffLimits
	}
	return max(in.roundDown(reach-need), 0)
}

// leftByComing returns how far a baseline may go one way, and yet be ready for the coming sales of a kind. If that is negative, the
// battery must go the other way to arrive in time. It is made to do so by no more than the sale's own watts, and
// what clears the energy that no sale can use. That is as much for a small part of a sale as for a large one.
func (in *Input) leftByComing(now unit.Instant, side plan.Side, kind Kind) unit.Watts {
	need, left := in.coming(now, side, kind)
	otherNeed, otherLeft := in.coming(now, opposite(side), kind)
	if need.Watts == 0 && otherNeed.Watts == 0 {
		return device.OffLimits
	}
	rampedIn := func(w unit.Watts, left time.Duration) unit.Watts {
		return unit.Watts(float64(w) * (1 - min(left.Seconds()/readyRamp.Seconds(), 1)))
	}
	most := in.Room[side].most()
	if taken := rampedIn(need.Watts, left) + rampedIn(otherNeed.Kept, otherLeft); taken > 0 {
		most = max(in.roundDown(most-taken), 0)
	}
	if need.Watts == 0 {
		return most
	}
	fastest, way := need.Watts, in.Room[side]
	if c := in.continuous(); kind == Continuous {
		fastest = min(fastest, c.Coming-c.Watts)
	}
	if left > 0 || way.Energy < in.Cushion {
		fastest = min(fastest+power(in.Cushion+way.ExtraEnergy, clearingTime), in.lent(side))
	}
	return min(most, max(in.roundDown(power(in.spare(side, need), max(left, shortestCatchUp))), -fastest))
}

// coming returns the need of a side's coming sale of a kind, with what will lie beside it, and the time that is left to meet it.
func (in *Input) coming(now unit.Instant, side plan.Side, kind Kind) (Need, time.Duration) {
	h, c := &in.Holdings[side], in.continuous()
	sale := h.Coming
	if sale.Slices = sale.Slices.within(h.Lent); kind == Continuous {
		sale = c.sale(in.slices(side)[Event], sale.Slices[Event])
	} else if sale.Slices[Event].Watts > 0 && sale.Starts.Sub(now) > readyLead {
		sale.Slices[Continuous] = c.least(c.Watts)
	}
	return sale.Slices.within(in.lent(side)).Need(), max(sale.Starts.Sub(now)-readyLead, 0)
}

// Spare returns the energy that the slices and the coming sale leave to the owner on a side.
func (in *Input) Spare(side plan.Side) unit.Joules {
	event, _ := in.coming(in.Read, side, Event)
	continuous, _ := in.coming(in.Read, side, Continuous)
	return max(min(in.spare(side, in.slices(side).Need()), in.spare(side, event), in.spare(side, continuous)), 0)
}

// spare returns the energy that a need leaves to the owner on its side.
func (in *Input) spare(side plan.Side, need Need) unit.Joules {
	way := in.Room[side]
	if need.Watts == 0 {
		return way.Energy + way.ExtraEnergy
	}
	return way.Energy - need.Energy - in.Cushion
}

// slices returns what is held on a side, as far as the owner lends it (promise 7).
func (in *Input) slices(side plan.Side) Slices {
	h, c := &in.Holdings[side], in.continuous()
	s := Slices{Event: h.Event}.within(h.Lent)
	if c.Watts > 0 {
		s[Continuous] = c.slice(min(c.Watts, in.lentBesideEvents()))
	}
	return s
}

// cutWish returns the wish within the bounds. It stays at the last if they have only widened by a step, since a bound that rests on a meter wavers.
func (in *Input) cutWish(b Bounds, last unit.Watts) unit.Watts {
	next := b.cut(in.Wish)
	if next != in.Wish && b.cut(last) == last && max(next-last, last-next) <= in.step() {
		return last
	}
	return next
}

func (in *Input) step() unit.Watts { return max(in.Rating/steps, 1) }

func (in *Input) roundDown(w unit.Watts) unit.Watts {
	step := in.step()
	return w - (w%step+step)%step
}
