package virtual

import (
	"fmt"
	"math"
	"testing"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

// Two of seven equal nodes have most of their homes in regions that are cut off as a dip ends. Their
// reports come ten times more slowly than the others', which says nothing of their machines.
func TestNodesWhoseHomesAreLateKeepThem(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := new(scenario.Default())
	s.Name, s.Seed, s.Duration = brief+"-late-homes", 61, 90*time.Second
	s.Cluster.Nodes, s.Cluster.Zones, s.Cluster.ZoneRTT, s.Cluster.PacketsPerS = 7, 3, 30*time.Millisecond, []int{2000}
	s.Regions = shardForEachNode(14, 700)
	s.Network = scenario.Network{RTT: 120 * time.Millisecond, RTTP99: 3 * time.Second, Loss: 0.01}
	s.Frequency.Points = []scenario.Point{
		{At: 0, Hz: 50}, {At: 30 * time.Second, Hz: 50}, {At: 31 * time.Second, Hz: 49.6}, {At: 35 * time.Second, Hz: 49.6}, {At: 35400 * time.Millisecond, Hz: 50},
	}
	for _, region := range s.Regions[:6] {
		s.Faults = append(s.Faults, scenario.Fault{At: s.Dips()[0].Release - time.Second, Do: scenario.CutRegion, Region: region.Name, For: new(2 * time.Second)})
	}
	play(t, s, crash, func(o *operator) error {
		time.Sleep(time.Until(o.zero.Add(55 * time.Second)))
		c, err := o.client.Cluster(o.ctx)
		if err != nil {
			return err
		}
		for _, node := range c.Nodes {
			if math.Abs(node.HomesPart-1.0/7) > 0.02 {
				return fmt.Errorf("%s has %.3f of the homes", node.Name, node.HomesPart)
			}
		}
		return nil
	}).demandRecovery(t)
}
