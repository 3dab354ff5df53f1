package home

import (
	"time"

	"prearm/device"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// holdsFor is how long a battery must be able to keep up a continuous share, each way, to be said to hold it.
const holdsFor = time.Minute

// ServesContinuous reports whether the home's owner lets its battery serve a continuous product.
func (h *Home) ServesContinuous() bool {
	return h.steward != nil && h.steward.continuous && h.steward.side == plan.Low
}

// ContinuousReading is what the device of such a home is told. The shell must have called Share since the home last moved.
func (h *Home) ContinuousReading() device.ContinuousReading {
	return h.steward.manager.Continuous(&h.steward.in)
}

// Continuous is the truth about such a home: what its battery draws, what it would draw without its continuous plan,
// and the largest share that it could follow both ways from its baseline. Charging is positive.
func (h *Home) Continuous() (draw, baseline, canHold unit.Watts) {
	if draw = h.draw(); !h.Stewarded() {
		return draw, draw, 0
	}
	s := h.steward
	canHold = h.Lent()
	for side, way := range s.room() {
		most := min(way.Watts, unit.Watts(float64(way.Energy+way.ExtraEnergy)/holdsFor.Seconds()))
		canHold = min(canHold, most+plan.Side(side).Draw(h.Resting()))
	}
	return draw, draw - s.inverter.line.applied, max(canHold, 0)
}

// Line returns the part of [Home.Baseline] that follows a continuous plan.
func (h *Home) Line() unit.Watts {
	if !h.Stewarded() {
		return 0
	}
	return h.steward.order.Line
}

// Resting returns [Home.Baseline] without that.
func (h *Home) Resting() unit.Watts { return h.currentBaseline() - h.Line() }

func (h *Home) continuousShare() unit.Watts {
	if !h.Stewarded() {
		return 0
	}
	return h.steward.in.Holdings[plan.Low].Continuous.Watts
}
