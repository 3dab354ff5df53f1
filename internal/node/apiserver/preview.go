package apiserver

import (
	"cmp"
	"context"
	"time"

	"prearm/api"
	"prearm/internal/core/reserve"
	"prearm/protocol/contract"
)

// previewContract refuses what setContract would, and otherwise says what that would do.
func (s *Server) previewContract(ctx context.Context, in *body[api.Contract]) (*body[api.Preview], error) {
	config, now := s.cfg.FleetConfig(), s.earliestNow(ctx)
	if in.Body.BasedOn != "" && in.Body.BasedOn != digestOf(config.Schedule) {
		return nil, conflict("the contract has changed since this one was read: start again")
	}
	ended := func(b contract.Block) bool { return b.To <= now }
	next, err := s.merge(config.Schedule.Without(ended), in.Body)
	if err != nil {
		return nil, err
	}
	if err := s.checkEnvelope(in.Body); err != nil {
		return nil, err
	}
	next = next.Without(ended)
	if err := next.Check(config.Regions()); err != nil {
		return nil, invalid("with the blocks that are booked, %v", err)
	}
	if err := config.CheckInTime(next, s.now()); err != nil {
		return nil, invalid("%v", err)
	}
	if err := s.hearFrom(ctx, config, config.TakenFrom(next, now)); err != nil {
		return nil, err
	}
	zone, _ := time.LoadLocation(config.TimeZone) // it was checked when it was set
	zone = cmp.Or(zone, time.UTC)
	capacity, err := s.tick(ctx)
	p := reserve.Preview(config.Schedule, next, now, &capacity, zone)
	p.Warnings = append(p.Warnings, reserve.EndedWarnings(in.Body.Blocks, now, zone)...)
	return reply(p, err)
}
