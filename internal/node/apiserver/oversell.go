package apiserver

import (
	"cmp"
	"context"

	"prearm/api"
	"prearm/internal/core/reserve"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// Overselling is part of each request that sells. It is exported, since its header would otherwise not be read.
type Overselling struct {
	// Oversell books homes that are yet to come. It is off because such a sale is usually a slip of the unit, and loses
	// its pay. Turn it on if the homes will be there by then. See journal/admission.md.
	Oversell bool `header:"Prearm-Oversell" doc:"Sell it although a region offers less now, or its equipment could not keep to it. Without this the answer is 422, with the figure that can be sold."`
}

// An asking says what a change of the schedule asks of the homes.
type asking func(old, next contract.Schedule, now unit.UTC) reserve.Asked

func (o Overselling) unlessConfirmed(asks asking) asking {
	if o.Oversell {
		return nil
	}
	return asks
}

// refuseOverselling reads the shards only if something is asked, so that a change which sells nothing waits for none.
func (s *Server) refuseOverselling(ctx context.Context, asked reserve.Asked, before, after reserve.Sold) error {
	raises := before.Continuous.Below(after.Continuous) != nil
	if asked.Nothing() && !raises {
		return nil
	}
	c, undone, overreach := s.capacity(ctx), "changed", ""
	if raises {
		undone, overreach = "booked", reserve.Overreach(before.Continuous, after.Continuous, s.continuous(ctx))
	}
	if why := cmp.Or(overreach, asked.Refusal(&c), reserve.Crowding(before, after, &c)); why != "" {
		return invalid("nothing was %s: %s. To sell that all the same, add --oversell, or send %s: true", undone, why, api.OversellHeader)
	}
	return nil
}
