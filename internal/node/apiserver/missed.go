package apiserver

import (
	"context"
	"slices"
	"time"

	"prearm/api"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/internal/node/settler"
)

// An hour with no event is paid in full, so a meter that misses a dip, or a thief of its token who hides one, raises the pay.
// This file finds such dips in the homes' reports.

// missedPatience bounds a month's search, which its figures wait for.
const missedPatience = 2 * time.Second

// addMissedDips looks in some spans of a month, and marks the hours of the dips that it finds.
func (s *Server) addMissedDips(ctx context.Context, m *api.Month, spans []settlement.Span) {
	ctx, cancel := context.WithTimeout(ctx, missedPatience)
	defer cancel()
	config, homes := s.cfg.FleetConfig(), 0
	for _, id := range config.Topology.Shards() {
		summary, _ := s.cfg.Shards.LastKnown(id)
		homes += summary.Enrolled
	}
	for _, span := range spans {
		span.From, span.To = max(span.From, config.Retention.Before), min(span.To, s.now().Add(-settlement.CalmLag))
		for !m.MissedUnknown {
			dip, err := s.firstMissedDip(ctx, config.Topology.Shards(), span, homes)
			if m.MissedUnknown = err != nil; dip.Homes == 0 {
				break
			}
			m.Missed, span.From = append(m.Missed, missedDipOf(dip)), max(span.From, dip.To)+1
		}
	}
	for i := range m.Hours {
		h := &m.Hours[i]
		h.MissedDip = slices.ContainsFunc(m.Missed, func(d api.MissedDip) bool { return d.First.Before(h.From.Add(time.Hour)) && !d.Last.Before(h.From) })
	}
}

func missedDipOf(dip settlement.MissedDip) api.MissedDip {
	return api.MissedDip{First: dip.From.Time(), Last: dip.To.Time(), Homes: dip.Homes}
}

// firstMissedDip returns the first dip of a span that many homes reported, and that is no event. With none, it has no homes.
func (s *Server) firstMissedDip(ctx context.Context, shards []shard.ID, span settlement.Span, homes int) (none settlement.MissedDip, _ error) {
	if span.From > span.To {
		return none, nil
	}
	events, err := s.eventsAround(ctx, span)
	if err != nil {
		return none, err
	}
	witnesses := settlement.NewWitnesses(events.Around, span)
	for _, id := range shards {
		if err := s.settler.Placements(ctx, id, 0, span, events.Around, func(p settler.Placed) { witnesses.Note(p.Placement) }); err != nil {
			return none, err
		}
	}
	return witnesses.First(homes, s.now()), nil
}
