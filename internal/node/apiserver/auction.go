package apiserver

import (
	"cmp"
	"context"
	"slices"

	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/internal/core/pay"
	"prearm/internal/core/reserve"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func (s *Server) auctionRoutes() {
	serve(s, route{role: fleet.Read, pattern: "GET /v1/forecast", id: "get-forecast", summary: "See what each region can sell in each hour of a day"}, s.forecast)
	serve(s, route{role: fleet.Operate, pattern: "POST /v1/contract/results", id: "book-results", summary: "Book an auction's results"}, s.bookResults)
	serve(s, route{role: fleet.Operate, pattern: "PUT /v1/contract/arming", id: "set-arming", summary: "Stand regions down, or arm them again"}, s.setArming)
}

type booking struct {
	Overselling
	DryRun bool `query:"dry_run" doc:"Refuse what would be refused, or answer with the contract as it would be, and book nothing."`
	Body   api.Booking
}

func (s *Server) bookResults(ctx context.Context, in *booking) (*body[api.ContractStatus], error) {
	results := reserve.ResultsOf(in.Body.Results)
	regions := s.cfg.FleetConfig().Regions()
	for i, r := range results {
		if r.From <= 0 || r.To <= r.From || !slices.Contains(regions, r.Region) {
			return nil, invalid("result %d is for %q from %v to %v: give one of the regions %q, and an end after the start", i+1, r.Region, r.From, r.To, regions)
		}
		_, unread := r.Price.Lots(r.Share)
		if err := cmp.Or(unread, pay.CheckCurrency(r.Price)); err != nil {
			return nil, invalid("result %d: %v", i+1, err)
		}
	}
	asks := in.unlessConfirmed(func(old, _ contract.Schedule, now unit.UTC) reserve.Asked {
		return reserve.Booked(in.Body.Results, old, now)
	})
	edit := func(old contract.Schedule) (contract.Schedule, error) {
		schedule, err := old.WithResults(results)
		if err != nil {
			return schedule, invalid("%v", err)
		}
		return schedule, nil
	}
	x := fleet.Amend{Booking: true}
	if len(in.Body.Continuous) > 0 {
		var err error
		if x.Continuous, err = pricedSales(in.Body.Continuous); err != nil {
			return nil, err
		}
	}
	if in.DryRun {
		return s.rehearseBooking(ctx, x, asks, edit)
	}
	return s.amend(ctx, changeID(ctx, "book", in.Body), x, "", len(results), asks, edit)
}

// setArming changes no sale, so it waits for no shard. One that is away stands down when it hears.
func (s *Server) setArming(ctx context.Context, in *body[api.Arming]) (*body[api.ContractStatus], error) {
	err := s.doOnce(ctx, fleet.Command{Change: &fleet.Arming{Regions: in.Body.Regions, Armed: in.Body.Armed}})
	return reply(s.contractStatus(), err)
}
