package apiserver

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/fleet"
)

// An unreadyFleet has a leader that takes no command until a given time.
type unreadyFleet struct {
	Fleet
	leader topology.NodeID
	ready  time.Time
	ids    map[uint64]bool
}

func (f *unreadyFleet) Leader() topology.NodeID { return f.leader }

func (f *unreadyFleet) Do(_ context.Context, _ string, c fleet.Command) error {
	f.ids[c.ID] = true
	if time.Now().Before(f.ready) {
		return multiraft.ErrNotLeader
	}
	return nil
}

func TestACommandWaitsForALeaderThatIsNotReady(t *testing.T) {
	for name, c := range map[string]struct {
		leader        topology.NodeID
		unready, took time.Duration
		done          bool
	}{
		"soon ready":  {1, 2 * time.Second, 2 * time.Second, true},
		"never ready": {1, time.Hour, readyTimeout + leaderPollInterval, false},
		"deposed":     {2, time.Hour, 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			f := &unreadyFleet{leader: c.leader, ready: began.Add(c.unready), ids: map[uint64]bool{}}
			s := &Server{cfg: Config{Self: 1, Fleet: f}}
			err := s.doWhenReady(t.Context(), authorityActor, fleet.Command{Change: &fleet.StopTest{}})
			if (err == nil) != c.done || time.Since(began) != c.took || len(f.ids) != 1 || f.ids[0] {
				t.Errorf("%s: got %v after %v, with the ids %v", name, err, time.Since(began), f.ids)
			}
		})
	}
}
