package apiserver

import (
	"cmp"
	"context"
	"slices"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/alarm"
	"prearm/internal/core/fleet"
	"prearm/internal/core/reserve"
	"prearm/internal/core/settlement"
	"prearm/internal/sys/clock"
	"prearm/protocol/unit"
)

// recordInterval is how often the fleet group's leader looks at the cluster.
const recordInterval = 4 * time.Second

// Record keeps the log of alarms and the history until ctx ends. Only the fleet group's leader does so. While there is
// none, every node that could be elected watches, and the winner records the alarms that it saw.
func (s *Server) Record(ctx context.Context) {
	var minutes reserve.Minutes
	for clock.Sleep(ctx, recordInterval) {
		config, leader := s.cfg.FleetConfig(), s.cfg.Fleet.Leader()
		mayLead := config != nil && (leader == s.cfg.Self || leader == topology.Nobody && holdsSeat(config.Topology, s.cfg.Self))
		if !mayLead {
			s.recordShown(ctx)
			continue
		}
		v, err := s.look(ctx, freshness{})
		if err != nil || ctx.Err() != nil {
			return
		}
		s.alarms(&v)
		if leader == s.cfg.Self && v.log != nil {
			s.recordSeen(ctx, v.log.Alarms, minutes.Add(&v.capacity))
		}
	}
}

func holdsSeat(t topology.Topology, node topology.NodeID) bool {
	seats := t.Seats(topology.Fleet)
	return slices.Contains(seats[:], node)
}

// recordSeen commits any change to the open alarms, and the minute that has just ended, unless that is nil.
func (s *Server) recordSeen(ctx context.Context, open []alarm.Alarm, minute *fleet.Minute) {
	now := s.now()
	s.watching.Lock()
	seen := fleet.Seen{Alarms: s.watcher.Changes(now, open), Minute: minute}
	s.watching.Unlock()
	if minute != nil {
		trace, _ := s.cfg.Fleet.Frequency(ctx, 0) // without it, the minute has no frequency
		reserve.AddFrequency(minute, trace)
		minute.Calm = *cmp.Or(s.calm.Load(), new(settlement.Calm))
	}
	// After an error the same alarms are tried again.
	if seen.Alarms == nil && minute == nil || s.cfg.Fleet.Do(ctx, fleet.ClusterActor, fleet.Command{Change: &seen}) == nil {
		s.dropEndedAlarms(now)
	}
}

// recordShown commits the alarms that only this node's users may have seen, since they came and went between two of the leader's looks.
func (s *Server) recordShown(ctx context.Context) {
	now := s.now()
	s.watching.Lock()
	shown := s.watcher.Unrecorded(now)
	s.watching.Unlock()
	ctx, cancel := context.WithTimeout(ctx, recordInterval)
	defer cancel()
	if s.cfg.Fleet.RecordShown(ctx, shown) == nil {
		s.dropEndedAlarms(now)
	}
}

func (s *Server) dropEndedAlarms(now unit.UTC) {
	s.watching.Lock()
	defer s.watching.Unlock()
	s.watcher.DropEnded(now)
}
