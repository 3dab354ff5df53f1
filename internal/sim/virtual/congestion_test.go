package virtual

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

const congested = brief + "-congested-"

// withDips returns a shipped scenario with other dips, and no faults.
func withDips(t *testing.T, name string, dips ...time.Duration) *scenario.Scenario {
	s, err := scenario.Load("../../../scenarios/" + name + ".yaml")
	must(t, err)
	s.Name, s.Faults, s.Frequency.Points = congested+name, nil, []scenario.Point{{At: 0, Hz: 50}}
	for _, dip := range dips {
		s.Frequency.Points = append(s.Frequency.Points, []scenario.Point{
			{At: dip, Hz: 50}, {At: dip + time.Second, Hz: 49.6}, {At: dip + 4*time.Second, Hz: 49.6}, {At: dip + 4400*time.Millisecond, Hz: 50},
		}...)
		s.Duration = dip + 100*time.Second
	}
	return s
}

// loseSite kills the first zone at the peak of the first storm.
func loseSite(t *testing.T, s *scenario.Scenario) {
	loss := busyOnSlowLinks(t).Faults[0]
	loss.At = s.Dips()[0].Release + 300*time.Millisecond
	s.Faults = append(s.Faults, loss)
}

// surcharge has every link carry homes' packets more slowly than the nodes can measure.
func surcharge(percent int) chore {
	return func(o *operator) error {
		for _, m := range o.machines {
			m.link.SetSurcharge(percent)
		}
		return nil
	}
}

func (o outcome) demandStorm(t *testing.T, storm int, packets float64, wait time.Duration) {
	t.Helper()
	s := o.Storms[storm]
	t.Logf("the storm at %3.0f s: p50 %5.0f ms, p99 %5.0f; %.2f packets from a home", s.AtS, s.WaitMS.P50, s.WaitMS.P99, s.PacketsPerDevice.Sent)
	o.demand(t, s.PacketsPerDevice.Sent < packets && int64(s.WaitMS.P99) < wait.Milliseconds(), "that is over %v packets, or %v", packets, wait)
	o.demand(t, o.LapsedDevices == 0, "%d leases lapsed", o.LapsedDevices)
}

// This is a fortieth of journal/thousand-machines.md. The links need 4 s for a storm, and the nodes expect 2.
// With homes that are paced by that alone, each sends over 8 packets, and every storm takes 10 to 12 s.
func TestHomesArePacedByWhatTheLinksCarry(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := withDips(t, "thousand", 25*time.Second, 55*time.Second).Scaled(1.0 / 40)
	s.Cluster.PacketsPerS = []int{3750}
	o := play(t, s, crash, surcharge(150))
	o.demandStorm(t, 0, 7.2, 10*time.Second)
	o.demandStorm(t, 1, 4, 7500*time.Millisecond)
	o.demandRecovery(t)
}

// The links that are left need 24 s for this storm. Resends 7 s apart, with the renewals, keep them full for over 80.
func TestALongStormEndsThoughItsLinksAreFewerAndSlower(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := withDips(t, "large-site-loss", 25*time.Second)
	s.Regions, s.Cluster.Nodes, s.Cluster.PacketsPerS = shardForEachNode(6, 1000), 6, []int{500}
	loseSite(t, s)
	o := play(t, s, crash, surcharge(40))
	o.demandStorm(t, 0, 6, time.Minute)
	o.demandRecovery(t)
}

func noElections(from, until time.Duration) chore {
	return func(o *operator) error {
		time.Sleep(time.Until(o.zero.Add(from)))
		before := o.elections.Load()
		time.Sleep(until - from)
		if needless := o.elections.Load() - before; needless > 0 || before == 0 {
			return fmt.Errorf("there were %d elections between %v and %v, and %d before", needless, from, until, before)
		}
		return nil
	}
}

// Half of the groups need the slow node for their majority. If they took it for dead, they could elect nobody until its link was clear.
func TestASurvivorWithAFullLinkIsNotTakenForDead(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := withDips(t, "busy-site-loss", 25*time.Second)
	s.Regions, s.Cluster.PacketsPerS = shardForEachNode(14, 358), []int{925}
	release := s.Dips()[0].Release
	loseSite(t, s)
	s.Faults = append(s.Faults, scenario.Fault{
		At: release, Do: scenario.Throttle, Node: scenario.Targets{scenario.Number(1)}, PacketsPerS: 462, For: new(50 * time.Second),
	})
	o := play(t, s, crash, noElections(release+4*time.Second, release+35*time.Second))
	o.demandStorm(t, 0, 6.8, 35*time.Second)
	o.demandRecovery(t)
}

// allReachable asks every node, five times a second, whom it can reach.
func allReachable(from, until time.Duration) chore {
	return func(o *operator) error {
		time.Sleep(time.Until(o.zero.Add(from)))
		var calls errgroup.Group
		for ; time.Since(o.zero) < until; time.Sleep(200 * time.Millisecond) {
			for node := range o.machines {
				calls.Go(func() error {
					asked := time.Since(o.zero)
					cluster, err := o.client.At(node).Cluster(o.ctx)
					for _, n := range cluster.Nodes {
						if !n.Reachable {
							return fmt.Errorf("from %v to %v, node %d took node %d for dead", asked, time.Since(o.zero), cluster.Node, n.ID)
						}
					}
					return err
				})
			}
		}
		return calls.Wait()
	}
}

// B350. The node measured its link when that was sound, and nothing tells it of the change but the storms, of which the first is judged too.
func TestANodeWhoseLinkHasSlowedIsNotShownAsUnreachable(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	for _, rate := range []int{800, 900, 1000, 1100, 1200} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			t.Parallel()
			s := withDips(t, "small/uneven", 12*time.Second, 52*time.Second).Scaled(1.3)
			s.Cluster.PacketsPerS, s.Duration = []int{60_000}, 90*time.Second
			s.Faults = []scenario.Fault{{At: 11 * time.Second, Do: scenario.Throttle, Node: scenario.Targets{scenario.Number(rate / 100 % 5)}, PacketsPerS: rate, For: new(70 * time.Second)}}
			play(t, s, crash, allReachable(10*time.Second, 80*time.Second))
		})
	}
}
