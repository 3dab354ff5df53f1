package fleetserver

import (
	"context"

	"prearm/api/topology"
	"prearm/internal/core/alarm"
	"prearm/internal/core/fleet"
	"prearm/internal/core/settlement"
)

var (
	openAlarmsCall = newCall[struct{}, []alarm.Alarm]("fleet.open-alarms")
	owingCall      = newCall[fleet.OwingQuery, settlement.Owing]("fleet.owing")
	alarmsCall     = newCall[int, []alarm.Alarm]("fleet.alarms")
	pastCall       = newCall[fleet.HistoryQuery, fleet.Past]("fleet.past")
)

func (s *Server) handleWatching() {
	handleQuery(s, openAlarmsCall, neverRefused(func(b *fleet.Books, _ struct{}) []alarm.Alarm { return b.Alarms.Open() }))
	handleQuery(s, owingCall, neverRefused((*fleet.Books).Owing))
	handleQuery(s, alarmsCall, neverRefused((*fleet.Books).AlarmHistory))
	handleQuery(s, pastCall, neverRefused((*fleet.Books).Past))
}

// AlarmHistory is [fleet.Books.AlarmHistory].
func (s *Server) AlarmHistory(ctx context.Context, limit int) ([]alarm.Alarm, error) {
	return alarmsCall.Ask(ctx, s.cfg.Host, topology.Fleet, limit)
}

// Past is [fleet.Books.Past].
func (s *Server) Past(ctx context.Context, q fleet.HistoryQuery) (fleet.Past, error) {
	return pastCall.Ask(ctx, s.cfg.Host, topology.Fleet, q)
}

// OpenAlarms returns those that have not ended. Like Frequency, it needs no quorum on a node with a seat.
func (s *Server) OpenAlarms(ctx context.Context) (open []alarm.Alarm, _ error) {
	if s.read(ctx, func(state *fleet.State) { open = state.Alarms.Open() }) == nil {
		return open, nil
	}
	return openAlarmsCall.Ask(ctx, s.cfg.Host, topology.Fleet, struct{}{})
}

// Owing is [fleet.Books.Owing]. It too needs no quorum on a node with a seat.
func (s *Server) Owing(ctx context.Context, q fleet.OwingQuery) (owing settlement.Owing, _ error) {
	if s.read(ctx, func(state *fleet.State) { owing = state.Owing(q) }) == nil {
		return owing, nil
	}
	return owingCall.Ask(ctx, s.cfg.Host, topology.Fleet, q)
}
