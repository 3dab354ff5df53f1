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
	handleQuery(s, openAlarmsCall, neverRefused(readOpenAlarms))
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

func readOpenAlarms(b *fleet.Books, _ struct{}) []alarm.Alarm { return b.Alarms.Open() }

// OpenAlarms returns those that have not ended.
func (s *Server) OpenAlarms(ctx context.Context) ([]alarm.Alarm, error) {
	return readNearest(ctx, s, openAlarmsCall, struct{}{}, readOpenAlarms)
}

// Owing is [fleet.Books.Owing].
func (s *Server) Owing(ctx context.Context, q fleet.OwingQuery) (settlement.Owing, error) {
	return readNearest(ctx, s, owingCall, q, (*fleet.Books).Owing)
}
