package shard

import (
	"cmp"

	"prearm/internal/core/roster"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A bound is the most that a home may be asked for. Its offer, each of its plans and each of its fallbacks
// pass through one last, whichever rule chose them. A battery's two plans share it.
type bound struct {
	most     unit.Watts
	switched bool
}

// of returns how much of some watts is allowed. A switched load can shed only all that it draws (promise 5).
func (a bound) of(watts unit.Watts) unit.Watts {
	if a.switched && watts > a.most {
		return 0
	}
	return min(watts, a.most)
}

// beside returns what is left for dips, beside the watts of a continuous plan.
func (a bound) beside(continuous unit.Watts) bound {
	a.most = max(0, a.most-continuous)
	return a
}

// rated returns the bound of the rating that the operator last gave the home.
func (c *contact) rated(switched bool) bound {
	return bound{cmp.Or(c.about.limit, c.rating), switched}
}

// allowShare returns the bound for the plans of a home that has made an offer, and notes if its rating rules that out.
func (c *contact) allowShare(offer unit.Watts, switched, suited bool) bound {
	rated := c.rated(switched)
	if offer > 0 && rated.of(offer) == 0 {
		c.about.reason = checkin.Reason(roster.CauseOverRating)
		return bound{}
	}
	if c.benched() || !suited {
		return bound{}
	}
	return rated
}
