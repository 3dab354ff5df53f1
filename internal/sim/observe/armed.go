package observe

import (
	"context"
	"fmt"
	"math"
	"time"

	"prearm/api"
	"prearm/internal/sys/clock"
	"prearm/protocol/unit"
)

const (
	// steadyFor is how long the fleet must stay armed to be called steady.
	steadyFor = 2 * time.Second

	// How long to wait for progress: when every device holds a plan but the
	// contract is not filled, when some hold none, and when some are not enrolled.
	unfilledTimeout   = 8 * time.Second
	unleasedTimeout   = 30 * time.Second
	unenrolledTimeout = 5 * time.Minute

	progressInterval = 5 * time.Second
)

// AwaitCluster returns once every group has a leader and all its seats.
func (o *Observer) AwaitCluster(ctx context.Context, timeout time.Duration) error {
	problem := "no node has answered"
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		cluster, err := o.client.Cluster(ctx)
		if err != nil {
			problem = err.Error()
		} else if problem = unformed(cluster); problem == "" {
			return nil
		}
		if !clock.Sleep(ctx, pollInterval) {
			return context.Cause(ctx)
		}
	}
	return fmt.Errorf("the cluster has not formed in %v: %s", timeout, problem)
}

func unformed(cluster api.Cluster) string {
	for _, g := range cluster.Groups {
		if g.Leader == nil {
			return fmt.Sprintf("group %d has no leader", g.ID)
		}
		for _, seat := range g.Seats {
			if seat.State != api.SeatLeading && seat.State != api.SeatFollowing {
				return fmt.Sprintf("node %d's seat in group %d is %s", seat.Node-1, g.ID, seat.State)
			}
		}
	}
	return ""
}

// A standing is how far the fleet has got towards being armed.
type standing struct {
	enrolled, leased int
	// covered is the armed power, counting no region for more than its share.
	covered unit.Watts
	lent    unit.Watts
}

func armingProgressOf(c api.Capacity) standing {
	s := standing{enrolled: c.Fleet.Devices.Enrolled, leased: c.Fleet.Devices.Leased}
	for _, r := range c.Regions {
		s.covered += min(r.Armed, r.Share)
		s.lent += r.Lent
	}
	return s
}

// AwaitArmed returns once the fleet is armed and steady, or has stopped making progress. That is no
// error, since a scenario may have a contract that cannot be filled.
func (o *Observer) AwaitArmed(ctx context.Context) error {
	devices, share := o.scenario.Devices(), o.scenario.Share()
	// Some liars lie from the start, and may never hold a plan.
	honest := devices - int(math.Ceil(o.scenario.Fleet.Hostile.Share*float64(devices)))
	var now, best standing
	progressed, unsteady, told := time.Now(), time.Now(), time.Now()
	for clock.Sleep(ctx, pollInterval) {
		if capacity, err := o.client.Capacity(ctx); err == nil {
			now = armingProgressOf(capacity)
		}
		if now.enrolled > best.enrolled || now.leased > best.leased || now.covered > best.covered+share/1000 {
			best = standing{enrolled: max(now.enrolled, best.enrolled), leased: max(now.leased, best.leased), covered: max(now.covered, best.covered)}
			progressed = time.Now()
		}
		if now.leased < devices || now.covered < share || now.lent > 0 {
			unsteady = time.Now()
		}
		state := fmt.Sprintf("%d of %d devices enrolled, %d hold a plan, %.2f of %.2f MW armed",
			now.enrolled, devices, now.leased, now.covered.MW(), share.MW())
		switch stalled := time.Since(progressed); {
		case time.Since(unsteady) >= steadyFor:
			o.log.Printf("armed and steady: %s", state)
			return nil
		case best.enrolled < devices && stalled > unenrolledTimeout:
			return fmt.Errorf("no progress for %v: %s; see the hosts' logs", unenrolledTimeout, state)
		case best.enrolled >= devices && (stalled > unleasedTimeout || now.leased >= honest && stalled > unfilledTimeout):
			o.log.Printf("as armed as it will get: %s, %.2f MW lent", state, now.lent.MW())
			return nil
		case time.Since(told) > progressInterval:
			o.log.Printf("arming: %s", state)
			told = time.Now()
		}
	}
	return context.Cause(ctx)
}
