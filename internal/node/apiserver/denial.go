package apiserver

import (
	"context"
	"time"

	"prearm/internal/core/fleet"
	"prearm/internal/core/settlement"
	"prearm/internal/sys/clock"
)

// denialInterval is well within the calm that a home can state, so that one statement overlaps the next.
const denialInterval = 10 * time.Second

// DenyDips withdraws each event that the homes deny, until ctx ends: see [fleet.Deny]. Only the fleet group's leader does so.
func (s *Server) DenyDips(ctx context.Context) {
	calms := settlement.Calms{}
	for clock.Sleep(ctx, denialInterval) {
		if s.cfg.Fleet.Leader() != s.cfg.Self {
			clear(calms)
			continue
		}
		homes := 0
		for _, id := range s.cfg.FleetConfig().Topology.Shards() {
			summary, _ := s.cfg.Shards.LastKnown(id)
			calms.Hear(id, &summary)
			homes += summary.Enrolled
		}
		meter, _ := s.cfg.Fleet.MeterState(ctx)
		for _, e := range meter.Deniable {
			if !calms.Deny(e, homes, s.now()) {
				continue
			}
			if err := s.deny(ctx, e); err != nil {
				s.cfg.Log.Warn("an event that the homes deny could not be withdrawn", "event", e.ID, "error", err)
			}
		}
	}
}

// deny first looks for the event's reports, since the dip may be real and its time wrong.
func (s *Server) deny(ctx context.Context, e settlement.Event) error {
	ctx, cancel := context.WithTimeout(ctx, longTimeout)
	defer cancel()
	c, err := s.caseOf(ctx, e.ID)
	if err != nil {
		return err
	}
	draft, err := s.draft(ctx, &c)
	if err != nil || draft.Revision.Witnessed() {
		return err
	}
	return s.cfg.Fleet.Do(ctx, fleet.ClusterActor, fleet.Command{Change: &fleet.Deny{Event: e}})
}
