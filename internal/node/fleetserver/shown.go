package fleetserver

import (
	"context"
	"errors"
	"slices"

	"prearm/api/topology"
	"prearm/internal/core/alarm"
	"prearm/internal/core/fleet"
)

// Bounds on one call: its alarms, and the bytes of text in each.
const shownPerCall, maxShownText = 64, 4096

var shownCall = newCall[[]alarm.Alarm, struct{}]("fleet.shown")

// RecordShown has the leader add ended alarms to the log: see [alarm.Log.RecordShown].
func (s *Server) RecordShown(ctx context.Context, alarms []alarm.Alarm) error {
	for some := range slices.Chunk(alarms, shownPerCall) {
		if _, err := shownCall.Ask(ctx, s.cfg.Host, topology.Fleet, some); err != nil {
			return err
		}
	}
	return nil
}

// recordShown takes another node's word for no open alarm, and for no acknowledgement.
func (s *Server) recordShown(_ context.Context, _ topology.GroupID, alarms []alarm.Alarm) (done struct{}, err error) {
	if len(alarms) > shownPerCall {
		return done, errors.New("too many alarms at once")
	}
	var seen fleet.Seen
	for _, a := range alarms {
		if a.Ended != 0 && len(a.Code)+len(a.Region)+len(a.Subject)+len(a.Message) <= maxShownText {
			seen.Shown = append(seen.Shown, alarm.Alarm{Key: a.Key, Severity: a.Severity, Message: a.Message, Began: a.Began, Ended: a.Ended})
		}
	}
	if seen.Shown != nil {
		_, err = s.commit(fleet.Command{Actor: fleet.ClusterActor, Change: &seen})
	}
	return done, err
}
