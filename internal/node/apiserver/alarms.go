package apiserver

import (
	"cmp"
	"context"
	"slices"

	"prearm/api"
	"prearm/internal/core/alarm"
	"prearm/internal/core/fleet"
	"prearm/internal/core/reserve"
)

type acknowledgement struct {
	ID       uint64 `path:"id" minimum:"1"`
	Severity string `query:"severity" enum:"notice,warning,critical" doc:"How bad the alarm was when the caller saw it. If it is now worse, the answer is 409."`
}

type alarmHistoryQuery struct {
	Limit int `query:"limit" default:"100" minimum:"1" maximum:"2000" doc:"How many of the newest."`
}

func (s *Server) alarmRoutes() {
	serve(s, route{role: fleet.Read, pattern: "GET /v1/alarms", id: "list-alarms", summary: "List the alarms that stand now, worst first"},
		func(ctx context.Context, in *freshness) (*body[[]api.Alarm], error) {
			v, err := s.look(ctx, *in)
			return reply(s.showAlarms(&v), err)
		})
	serve(s, route{role: fleet.Read, pattern: "GET /v1/alarms/history", id: "list-past-alarms", summary: "List the latest recorded alarms, oldest first. One of under 4 s that nobody was shown may be missing"},
		func(ctx context.Context, in *alarmHistoryQuery) (*body[[]api.Alarm], error) {
			history, err := s.cfg.Fleet.AlarmHistory(ctx, in.Limit)
			return reply(each(history, alarm.Alarm.Shown), err)
		})
	serve(s, route{role: fleet.Operate, pattern: "PUT /v1/alarms/{id}/acknowledgement", id: "acknowledge-alarm", summary: "Record that the caller has seen an alarm"}, s.acknowledge)
}

// acknowledge refuses an alarm that is worse than the caller saw. One that gets worse after this look is refused by its turn.
func (s *Server) acknowledge(ctx context.Context, in *acknowledgement) (*struct{}, error) {
	if in.Severity != "" {
		v, err := s.look(ctx, freshness{})
		if err != nil {
			return nil, err
		}
		for _, a := range s.alarms(&v) {
			if a.ID == in.ID && alarm.Worse(a.Severity, in.Severity) {
				return nil, conflict("alarm %d has got worse, so read it again before you acknowledge it: %s", a.ID, a.Message)
			}
		}
	}
	return nil, s.doOnce(ctx, fleet.Command{Change: &fleet.Acknowledge{Alarm: in.ID}})
}

// alarms returns a view's alarming warnings, each with what is recorded of it. The console, prearm status and
// Prometheus all read this one list.
func (s *Server) alarms(v *view) []api.Alarm {
	open, now := cmp.Or(v.log, new(alarm.Log)).Alarms, s.now()
	s.watching.Lock()
	defer s.watching.Unlock()
	return s.watcher.Standing(now, slices.Concat(v.cluster.Warnings, reserve.Alarming(v.capacity.Warnings)), open)
}

// showAlarms is [Server.alarms], for a user. Each is then sure to be in the history.
func (s *Server) showAlarms(v *view) []api.Alarm {
	alarms, now := s.alarms(v), s.now()
	s.watching.Lock()
	defer s.watching.Unlock()
	s.watcher.Shown(now, alarms)
	return alarms
}

func (m metricWriter) alarms(alarms []api.Alarm) {
	series := func(a api.Alarm, value float64) {
		m.gauge("alarm", "An alarm that stands now, as this node sees it.", value, "alert", a.Alert, "code", a.Code, "severity", a.Severity, "region", a.Region, "subject", a.Subject)
	}
	series(api.Alarm{}, 0)                 // always export one: a missing metric looks the same as a misspelt query
	standing := make(map[api.Warning]bool) // a series may appear only once
	for _, a := range alarms {
		if key := (api.Warning{Code: a.Code, Severity: a.Severity, Region: a.Region, Subject: a.Subject}); !standing[key] {
			standing[key] = true
			series(a, 1)
		}
	}
}
