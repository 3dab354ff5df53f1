package apiserver

import (
	"context"
	"slices"
	"time"

	"prearm/internal/core/fleet"
	"prearm/internal/core/settlement"
	"prearm/internal/sys/clock"
)

const (
	// settleAfter gives homes time to report, and an operator time to mend the trace.
	settleAfter = 15 * time.Minute
	// The leader looks at every event once in a settleInterval, settlePage at a time.
	settleInterval = 10 * time.Minute
	settlePage     = 256
)

// SettleUnasked makes the first revision of each event that nobody has settled, until ctx ends. Only the fleet group's leader does so.
func (s *Server) SettleUnasked(ctx context.Context) {
	var due map[settlement.EventID]time.Time
	for clock.Sleep(ctx, settleInterval) {
		if s.cfg.Fleet.Leader() == s.cfg.Self {
			due = s.settleDue(ctx, due)
		}
	}
}

// settleDue is given when each unsettled event is due, and returns the same for the next time.
func (s *Server) settleDue(ctx context.Context, due map[settlement.EventID]time.Time) map[settlement.EventID]time.Time {
	ctx, cancel := context.WithTimeout(ctx, longTimeout)
	defer cancel()
	unsettled, err := s.unsettled(ctx)
	if err != nil {
		return due
	}
	next := map[settlement.EventID]time.Time{}
	for _, event := range unsettled {
		at, known := due[event]
		if !known {
			at = time.Now().Add(settleAfter)
		}
		if next[event] = at; time.Now().After(at) && ctx.Err() == nil {
			if err := s.settleFirst(ctx, event); err != nil {
				s.cfg.Log.Warn("an event could not be settled", "event", event, "error", err)
			}
		}
	}
	return next
}

// unsettled returns the events that are over and have no revision, the newest first.
func (s *Server) unsettled(ctx context.Context) (events []settlement.EventID, _ error) {
	for page := (fleet.Listing{Limit: settlePage, Bare: true}); ; {
		cases, err := s.cfg.Fleet.Events(ctx, page)
		if err != nil {
			return nil, err
		}
		for _, c := range slices.Backward(cases) {
			if page.Before = c.Event.Start; c.Event.Over && len(c.Revisions) == 0 {
				events = append(events, c.Event.ID)
			}
		}
		if len(cases) < settlePage {
			return events, nil
		}
	}
}

// settleFirst keeps only a revision that lacks no shard, and awaits no timed response.
func (s *Server) settleFirst(ctx context.Context, event settlement.EventID) error {
	c, err := s.caseOf(ctx, event)
	if err != nil {
		return err
	}
	draft, err := s.draft(ctx, &c)
	if err != nil || len(draft.Revision.Lacking) > 0 || draft.Revision.Awaited != 0 {
		return err
	}
	return s.cfg.Fleet.Do(ctx, fleet.ClusterActor, fleet.Command{Change: &fleet.Revise{Revision: draft.Revision}})
}
