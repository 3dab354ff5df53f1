package apiserver

import (
	"cmp"
	"context"

	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/internal/core/pay"
	"prearm/internal/core/reserve"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func (s *Server) continuousRoutes() {
	serve(s, route{role: fleet.Read, pattern: "GET /v1/continuous", id: "get-continuous", summary: "See what is sold of the continuous product, and what is held now"},
		func(ctx context.Context, _ *struct{}) (*body[api.ContinuousReserve], error) {
			current := s.isCurrent(ctx)
			held := s.withSales(s.continuous(ctx), s.cfg.FleetConfig().Continuous)
			held.Unconfirmed = !current
			return reply(held, nil)
		})
	serve(s, route{role: fleet.Operate, pattern: "POST /v1/continuous/results", id: "book-continuous", summary: "Book an auction's results for the continuous product"}, s.bookContinuous)
	serve(s, route{role: fleet.Authority, pattern: "POST /v1/continuous/declarations", id: "declare-continuous", summary: "State what was sold of it in a past time that the books have wrong"}, s.declareContinuous)
}

// continuous reads every shard now.
func (s *Server) continuous(ctx context.Context) api.ContinuousReserve {
	began := s.now()
	readings := s.readFloors(ctx, s.cfg.FleetConfig().Topology, summaryTimeout)
	return reserve.Continuous(s.cfg.FleetConfig(), readings, began)
}

func (s *Server) withSales(c api.ContinuousReserve, sales contract.ContinuousSales) api.ContinuousReserve {
	c.Sales = []api.ContinuousSale{}
	now := s.now()
	for _, sale := range sales {
		if sale.To > now {
			c.Sales = append(c.Sales, api.ContinuousSaleOf(sale))
		}
	}
	for i := range c.Regions {
		c.Regions[i].Sold = sales.At(c.Regions[i].Name, now).Share
	}
	return c
}

// pricedSales returns a request's sales, unless one has a price that cannot be paid.
func pricedSales(given []api.ContinuousSale) ([]contract.ContinuousSale, error) {
	sales := each(given, api.ContinuousSale.Sale)
	for i, r := range sales {
		_, unread := r.Price.Lots(r.Share)
		if err := cmp.Or(unread, pay.CheckCurrency(r.Price)); err != nil {
			return nil, invalid("result %d: %v", i+1, err)
		}
	}
	return sales, nil
}

func (s *Server) declareContinuous(ctx context.Context, in *body[api.ContinuousDeclaration]) (*struct{}, error) {
	sales, err := pricedSales(in.Body.Sales)
	if err = cmp.Or(err, checkReason(in.Body.Reason)); err != nil {
		return nil, err
	}
	if err := s.refuseLostPrices(ctx, sales); err != nil {
		return nil, err
	}
	return nil, s.doOnce(ctx, fleet.Command{Change: &fleet.ContinuousDeclaration{Sales: sales, Reason: in.Body.Reason}})
}

type continuousBooking struct {
	Overselling
	DryRun bool `query:"dry_run" doc:"Refuse what would be refused, or answer with the sales as they would be, and book nothing."`
	Body   api.ContinuousBooking
}

func (s *Server) bookContinuous(ctx context.Context, in *continuousBooking) (*body[api.ContinuousReserve], error) {
	results, err := pricedSales(in.Body.Results)
	if err != nil {
		return nil, err
	}
	if in.DryRun {
		config, now := s.cfg.FleetConfig(), s.earliestNow(ctx)
		booked, err := s.vetContinuous(ctx, config, results, now, in.Oversell)
		if err != nil {
			return nil, err
		}
		return reply(s.withSales(s.continuous(ctx), booked), s.hearFrom(ctx, config, config.Giving(&fleet.Propose{Schedule: config.Schedule, Continuous: results}, now)))
	}
	if err := s.recordContinuous(ctx, results, in.Oversell); err != nil {
		return nil, err
	}
	return reply(s.withSales(s.continuous(ctx), s.cfg.FleetConfig().Continuous), nil)
}

// recordContinuous is [Server.amend] for the results of a continuous product.
func (s *Server) recordContinuous(ctx context.Context, results []contract.ContinuousSale, oversell bool) error {
	id := changeID(ctx, "continuous", results)
	for {
		if done, err := s.amendedBefore(ctx, id); done || err != nil {
			return err
		}
		config, now := s.cfg.FleetConfig(), s.earliestNow(ctx)
		if _, err := s.vetContinuous(ctx, config, results, now, oversell); err != nil {
			return err
		}
		asked := &fleet.Propose{Schedule: config.Schedule, Continuous: results, IfVersion: config.Version}
		taken := config.Giving(asked, now)
		if err := s.hearFrom(ctx, config, taken); err != nil {
			s.retract(ctx, asked) // an earlier try may have proposed it
			return err
		}
		err := s.record(ctx, config, asked, taken, now, func(version uint64) error {
			return s.do(ctx, fleet.Command{ID: id, Change: &fleet.ContinuousBooking{Results: results, IfVersion: version, Earliest: now}})
		})
		if !isConflict(err) {
			return err
		}
	}
}

// vetContinuous returns the sales as some results would leave the config's, unless those are not to be booked.
func (s *Server) vetContinuous(ctx context.Context, config *fleet.Config, results []contract.ContinuousSale, now unit.UTC, oversell bool) (contract.ContinuousSales, error) {
	booked, err := s.vetBooking(config, fleet.Amend{Booking: true, Continuous: results}, now)
	if err != nil || oversell {
		return booked, err
	}
	return booked, s.refuseOverselling(ctx, reserve.Asked{}, reserve.Sold{Dips: config.Schedule, Continuous: config.Continuous}, reserve.Sold{Dips: config.Schedule, Continuous: booked})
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
