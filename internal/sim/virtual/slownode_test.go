package virtual

import (
	"fmt"
	"testing"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

// closeDips is busy with a hundredth of its homes, and of its machines' rates. In each storm the
// given machine has half its rate, as when its neighbours are busy just when it is. -1 is none.
func closeDips(slow ...int) *scenario.Scenario {
	const rate = 2000
	s := new(scenario.Default())
	s.Name, s.Seed = brief+"-close-dips", 61
	s.Cluster.Nodes, s.Cluster.Zones, s.Cluster.ZoneRTT, s.Cluster.PacketsPerS = 7, 3, 30*time.Millisecond, []int{rate}
	s.Regions = shardForEachNode(14, 700)
	s.Network = scenario.Network{RTT: 120 * time.Millisecond, RTTP99: 900 * time.Millisecond, Loss: 0.01}
	s.Frequency.Points = []scenario.Point{{At: 0, Hz: 50}}
	for i, node := range slow {
		dip := time.Duration(30+20*i) * time.Second
		s.Frequency.Points = append(s.Frequency.Points, []scenario.Point{
			{At: dip, Hz: 50}, {At: dip + time.Second, Hz: 49.6}, {At: dip + 5*time.Second, Hz: 49.6}, {At: dip + 5400*time.Millisecond, Hz: 50},
		}...)
		s.Duration = dip + time.Minute
		if node >= 0 {
			s.Faults = append(s.Faults, scenario.Fault{
				At: s.Dips()[i].Release, Do: scenario.Throttle, Node: scenario.Targets{scenario.Number(node)}, PacketsPerS: rate / 2, For: new(10 * time.Second),
			})
		}
	}
	return s
}

// carries demands that at some time a machine has about so great a part of the homes, and leads or does not.
func carries(at time.Duration, machine int, part float64, leads bool) chore {
	return func(o *operator) error {
		time.Sleep(time.Until(o.zero.Add(at)))
		c, err := o.client.Cluster(o.ctx)
		if err != nil {
			return err
		}
		node, led := c.Nodes[machine], 0
		for _, g := range c.Groups {
			if g.Leader != nil && *g.Leader == node.ID {
				led++
			}
		}
		if node.HomesPart < part-0.02 || node.HomesPart > part+0.02 || (led > 0) != leads {
			return fmt.Errorf("at %v, %s has %.3f of the homes and leads %d groups", at, node.Name, node.HomesPart, led)
		}
		return nil
	}
}

func TestANodeThatIsSlowInStormsIsRelievedUntilItKeepsUp(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	o := play(t, closeDips(3, 3, -1, -1), crash,
		carries(29*time.Second, 3, 1.0/7, true), carries(55*time.Second, 3, 0.06, false), carries(140*time.Second, 3, 1.0/7, true))
	o.demandRecovery(t)
	struck, relieved := o.Storms[0].WaitMS.P99, o.Storms[1].WaitMS.P99
	t.Logf("p99 %v, then %v", struck, relieved)
	o.demand(t, relieved < struck, "the second storm was no shorter")
}
