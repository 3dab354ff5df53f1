package apiserver

import (
	"context"
	"errors"
	"slices"
	"time"

	"prearm/internal/core/fleet"
	"prearm/internal/core/settlement"
	"prearm/internal/node/settler"
	"prearm/internal/sys/clock"
)

// denialInterval is well within the calm that a home can state, so that one statement overlaps the next.
const denialInterval = 10 * time.Second

// DenyDips withdraws each event that the homes deny, until ctx ends: see [fleet.Deny]. Only the fleet group's leader does so.
func (s *Server) DenyDips(ctx context.Context) {
	calms := settlement.Calms{}
	var reported []settlement.Event // those need no second look
	for clock.Sleep(ctx, denialInterval) {
		if s.cfg.Fleet.Leader() != s.cfg.Self {
			clear(calms)
			s.calm.Store(nil)
			continue
		}
		homes := 0
		for _, id := range s.cfg.FleetConfig().Topology.Shards() {
			summary, _ := s.cfg.Shards.LastKnown(id)
			calms.Hear(id, &summary)
			homes += summary.Enrolled
		}
		s.calm.Store(new(calms.Common(homes)))
		meter, _ := s.cfg.Fleet.MeterState(ctx)
		known := reported
		reported = nil
		for _, d := range meter.Deniable {
			e := d.Event
			if !d.InCalm && !calms.Deny(e, homes, s.now()) {
				continue
			}
			if slices.Contains(known, e) || s.stands(ctx, e) {
				reported = append(reported, e)
			}
		}
	}
}

// stands tries to withdraw an event, and reports whether that is ruled out. It first looks for its reports, since the dip may be real and its time wrong.
func (s *Server) stands(ctx context.Context, e settlement.Event) bool {
	ctx, cancel := context.WithTimeout(ctx, longTimeout)
	defer cancel()
	c, err := s.caseOf(ctx, e.ID)
	var draft settler.Charted
	if err == nil {
		draft, err = s.draft(ctx, &c)
	}
	if errors.Is(err, settler.ErrExpired) || err == nil && len(draft.Revision.Lacking) == 0 && draft.Revision.Witnessed() {
		return true
	}
	if err == nil && !draft.Revision.Witnessed() {
		err = s.cfg.Fleet.Do(ctx, fleet.ClusterActor, fleet.Command{Change: &fleet.Deny{Event: e}})
	}
	if err != nil {
		s.cfg.Log.Warn("an event that the homes deny could not be withdrawn", "event", e.ID, "error", err)
	}
	return false
}
