package apiserver

import (
	"cmp"
	"context"

	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/internal/core/pay"
	"prearm/internal/core/reserve"
	"prearm/protocol/contract"
)

func (s *Server) continuousRoutes() {
	serve(s, route{role: fleet.Read, pattern: "GET /v1/continuous", id: "get-continuous", summary: "See what is sold of the continuous product, and what is held now"},
		func(ctx context.Context, _ *struct{}) (*body[api.ContinuousReserve], error) {
			return reply(s.withSales(s.continuous(ctx), s.cfg.FleetConfig().Continuous), nil)
		})
	serve(s, route{role: fleet.Operate, pattern: "POST /v1/continuous/results", id: "book-continuous", summary: "Book an auction's results for the continuous product"}, s.bookContinuous)
}

// continuous reads every shard now.
func (s *Server) continuous(ctx context.Context) api.ContinuousReserve {
	began := s.now()
	readings := s.readFloors(ctx, s.cfg.FleetConfig().Topology, summaryTimeout)
	return reserve.Continuous(s.cfg.FleetConfig(), readings, began)
}

func (s *Server) withSales(c api.ContinuousReserve, sales contract.ContinuousSales) api.ContinuousReserve {
	c.Sales = []api.ContinuousSale{}
	for now, i := s.now(), 0; i < len(sales); i++ {
		if sales[i].To > now {
			c.Sales = append(c.Sales, api.ContinuousSaleOf(sales[i]))
		}
	}
	return c
}

type continuousBooking struct {
	Overselling
	DryRun bool `query:"dry_run" doc:"Refuse what would be refused, or answer with the sales as they would be, and book nothing."`
	Body   api.ContinuousBooking
}

func (s *Server) bookContinuous(ctx context.Context, in *continuousBooking) (*body[api.ContinuousReserve], error) {
	booking := &fleet.ContinuousBooking{Results: each(in.Body.Results, api.ContinuousSale.Sale)}
	for i, r := range booking.Results {
		_, unread := r.Price.Lots(r.Share)
		if err := cmp.Or(unread, pay.CheckCurrency(r.Price)); err != nil {
			return nil, invalid("result %d: %v", i+1, err)
		}
	}
	config := s.cfg.FleetConfig()
	booked, err := config.BookContinuous(booking.Results, s.now())
	if err != nil {
		return nil, invalid("nothing was booked: %v", err)
	}
	held := s.continuous(ctx)
	if !in.Oversell {
		c, before := s.capacity(ctx), reserve.Sold{Dips: config.Schedule, Continuous: config.Continuous}
		if why := cmp.Or(reserve.Overreach(booked, booking.Results, held), reserve.Crowding(before, reserve.Sold{Dips: before.Dips, Continuous: booked}, &c)); why != "" {
			return nil, invalid("nothing was booked: %s. To sell that all the same, add --oversell, or send %s: true", why, api.OversellHeader)
		}
	}
	if !in.DryRun {
		err = s.doOnce(ctx, fleet.Command{Change: booking})
		booked = s.cfg.FleetConfig().Continuous
	}
	now := s.now()
	for i := range held.Regions {
		held.Regions[i].Sold = booked.At(held.Regions[i].Name, now).Share
	}
	return reply(s.withSales(held, booked), err)
}

func (m metricWriter) continuous(c *api.ContinuousReserve) {
	for _, r := range c.Regions {
		gauge := func(name, help string, value float64) {
			m.gauge("continuous_"+name, help, value, "region", r.Name, "product", c.Product.String())
		}
		gauge("sold_watts", "What the region has sold of the continuous product for now.", float64(r.Sold))
		gauge("floor_watts", "What is surely armed for it. A shard that was not heard adds nothing.", float64(r.Armed))
		gauge("room_watts", "What the region's shards may have in force, with any cover for other regions.", float64(r.Room))
		if !r.Unheard {
			gauge("ceiling_watts", "The shares of all the continuous plans that homes may hold.", float64(r.Ceiling))
			gauge("reach_watts", "What its batteries could hold with notice, if they sold nothing else.", float64(r.Reach))
		}
	}
}
