package agent

import (
	"time"

	"prearm/battery"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// holding returns what this agent's device holds, as far as the owner allows it (promise 7).
func (a *agent) holding(now unit.Instant) battery.Holding {
	h := battery.HoldingOf(a.device, a.lent(), now)
	if !a.limits.Continuous || a.unproved.line != "" {
		h.Continuous = battery.Symmetric{}
	}
	return h
}

// observeContinuous tells the device of the battery as its continuous plan sees it. Call it after share.
// A battery that is unfit to answer a dip in time offers nothing here either (promise 2).
func (a *agent) observeContinuous(now unit.Instant) {
	if a.steward == nil {
		return
	}
	r := a.continuous
	if r.Unread = a.seen.failure != nil; a.sensorLate || a.linkSlow || a.short != nil {
		r.Offer, r.Reach = 0, 0
	}
	a.device.ObserveContinuous(now, r)
}

// Continuous is what the owner is told of a product that the battery follows all the time, in both directions.
type Continuous struct {
	Product plan.ContinuousProduct `json:"product"`
	// Share is the most that it gives or takes, until the plan ends. Reach is the most that it could hold.
	Share unit.Watts `json:"share_w"`
	Until time.Time  `json:"until,omitzero"`
	Reach unit.Watts `json:"reach_w"`
	// Draw is what the line adds to the battery's draw now.
	Draw unit.Watts `json:"draw_w"`
	// Unsaved is the quarter-hours' tallies that are waiting to be sent, with the running one.
	Unsaved int `json:"tallies_unsaved"`
	// Note says why the battery takes no part.
	Note string `json:"note,omitempty"`
}

// continuousStatus returns nil unless the equipment is a battery, in a fleet whose envelope names such a product.
func (a *agent) continuousStatus(now unit.Instant) *Continuous {
	product := a.device.ContinuousProduct()
	if a.steward == nil || product == 0 {
		return nil
	}
	c := &Continuous{Product: product, Reach: a.continuous.Reach, Draw: a.order.Line, Unsaved: len(a.device.UnsavedTallies())}
	switch {
	case !a.limits.Continuous:
		c.Note = "you have not allowed it: see your limits"
	case a.unproved.line != "":
		c.Note = "the battery cannot serve it, since " + a.unproved.line
	case !a.order.Commanded:
		c.Note = "the agent must be commanding the battery, by a schedule or by self-consumption"
	case a.slow.full > product.Terms().FullWithin:
		c.Note = "the battery follows a command too slowly for it"
	case !a.optedOut:
		c.Share = a.device.Continuous(now).Watts
	}
	if _, expires := a.device.ContinuousLease(); c.Share > 0 {
		c.Until = a.clock.Wall().Add(expires.Sub(now))
	}
	return c
}
