package virtual

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

const crowdedMark = "-crowded"

func isCrowded(s *scenario.Scenario) bool { return strings.HasSuffix(s.Name, crowdedMark) }

// TestCrowdedSchedules has its faults strike while followers have synced entries that they have not applied.
func TestCrowdedSchedules(t *testing.T) {
	eachSeedUpTo(t, depth.Choose[uint64](0, 7, 100), func(t *testing.T, seed uint64) {
		drawn := drawFaults(7<<32 + seed)
		drawn.Name += crowdedMark
		s, lagged := keptOr(t, drawn), 0
		play(t, s, drawDeath(seed), countLagging(s, &lagged)).demandTimelyRecovery(t)
		t.Logf("%v, %d faults, followers seen lagging %d times", s.Duration, len(s.Faults), lagged)
	})
}

// Those schedules would add nothing to the usual ones if their storms crowded no node.
func TestOnlyACrowdedClustersFollowersLag(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	for _, name := range []string{brief, brief + crowdedMark} {
		s, lagged := parsed(t, `
name: `+name+`
duration: 30s
regions: [{name: north, devices: 200, mw: 0.14}, {name: south, devices: 120, mw: 0.07}]
frequency: {points: [[0s, 50], [2s, 50], [3s, 49.6], [6s, 49.6], [6.4s, 50]]}`), 0
		play(t, s, crash, countLagging(s, &lagged)).demandRecovery(t)
		if lagged > 0 != isCrowded(s) {
			t.Errorf("%s: followers were seen lagging %d times", name, lagged)
		}
	}
}

// countLagging looks at the cluster twice a second, for 5 s after each release.
func countLagging(s *scenario.Scenario, times *int) chore {
	const looks, gap = 10, 500 * time.Millisecond
	dips := slices.DeleteFunc(s.Dips(), func(dip scenario.Dip) bool { return dip.Release == scenario.Never })
	return func(o *operator) error {
		for _, dip := range dips {
			for look := range time.Duration(looks) {
				time.Sleep(time.Until(o.zero.Add(dip.Release + look*gap)))
				ctx, cancel := context.WithTimeout(o.ctx, gap)
				if status, err := o.client.Cluster(ctx); err == nil && slices.ContainsFunc(status.Groups, followersLag) {
					*times++
				}
				cancel()
			}
		}
		return nil
	}
}

// followersLag reports whether a leader is well ahead of all of its followers, of which it has enough to commit.
func followersLag(g api.Group) bool {
	var leader, best, followers uint64
	for _, seat := range g.Seats {
		switch seat.State {
		case api.SeatLeading:
			leader = seat.Applied
		case api.SeatFollowing:
			best, followers = max(best, seat.Applied), followers+1
		}
	}
	return followers >= 2 && leader > best+4
}
