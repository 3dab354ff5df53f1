package agent

import (
	"math/rand/v2"
	"time"

	"prearm/device"
	"prearm/internal/agent/driver"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const untriedNote = "this car is offered once it has been paused for a moment, to see that it stops in time"

// A carTrial pauses each car once before it is offered. It is the car that follows a charger's limit, and it
// may take 5 s, so the probe of one says nothing of the next.
type carTrial struct {
	untried bool
	session int
	// due is when the pause is to begin, or zero while the car could not be offered anyway.
	due      unit.Instant
	paused   bool
	baseline unit.Watts
}

// hasLeft takes each good reading, and reports whether the car's session is over, even if the next has begun.
func (c *carTrial) hasLeft(s driver.State) bool {
	before := c.session
	if s.Session != 0 {
		c.session = s.Session
	}
	return s.Vacant || before != 0 && c.session != before
}

// tryCar begins or ends the pause, given what may be asked of the charger.
func (a *agent) tryCar(now unit.Instant, e device.Equipment) {
	c, wasPaused := &a.car, a.car.paused
	calm := !a.device.Activated() && a.device.Setpoint() == 0 && a.device.Frequency() > plan.Release
	switch {
	case !c.untried, !calm, e.Least == device.OffLimits, e.Unread, c.paused && now.Sub(c.due) > silenceTimeout:
		c.due, c.paused = 0, false
	case c.paused:
	case e.Lasting == device.OffLimits, e.Draw < carAbove:
		c.due = 0
	case c.due == 0:
		c.due = now.Add(carTrialDelay + time.Duration(rand.NewPCG(a.seed, uint64(now)).Uint64()%uint64(carTrialSpread)))
	case now >= c.due:
		c.paused, c.baseline = true, e.Draw
	}
	a.repeat = a.repeat || c.paused != wasPaused
}
