package virtual

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

// withSlowLink returns the first three storms of busy-dead-node, at a fourteenth of its size. If percent is above zero
// the node is not dead, but keeps so much of its link from a time on.
func withSlowLink(t *testing.T, percent int, from time.Duration) *scenario.Scenario {
	const rate = 980
	s, err := scenario.Load("../../../scenarios/busy-dead-node.yaml")
	must(t, err)
	s.Name, s.Regions, s.Duration = fmt.Sprint(brief, "-slow-link-", percent), shardForEachNode(14, 500), 90*time.Second
	s.Cluster.PacketsPerS = slices.Repeat([]int{rate}, s.Cluster.Nodes)
	s.Frequency.Points = slices.DeleteFunc(s.Frequency.Points, func(p scenario.Point) bool { return p.At > 70*time.Second })
	if percent > 0 {
		s.Faults[0].Do, s.Faults[0].At, s.Faults[0].PacketsPerS = scenario.Throttle, from, rate*percent/100
	}
	return s
}

func (o outcome) worstStorm() (worst float64) {
	for _, s := range o.Storms {
		worst = max(worst, float64(s.WaitMS.P99))
	}
	return worst
}

// If the node keeps its homes, the first case takes 15 s a storm, and in the second no storm ends.
func TestASlowNodeCostsLittleMoreThanADeadOne(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	dead := play(t, withSlowLink(t, 0, 0), crash).worstStorm()
	for percent, from := range map[int]time.Duration{50: time.Second, 30: 43700 * time.Millisecond} {
		t.Run(fmt.Sprint(percent), func(t *testing.T) {
			t.Parallel()
			o := play(t, withSlowLink(t, percent, from), crash, at(60*time.Second), warns("node_slow", "node-5 .* network"))
			o.demand(t, o.worstStorm() <= 1.25*dead, "the worst storm took %.0f ms, and %.0f with that node dead", o.worstStorm(), dead)
			o.demand(t, o.LapsedDevices == 0, "%d leases lapsed", o.LapsedDevices)
		})
	}
}

// drawSlowNode draws two storms that take like links about 3 s. From some time before the second, one link has from 3 to 67% of its rate.
func drawSlowNode(seed uint64) *scenario.Scenario {
	const homesPerNode, rate = 400, 1000
	random := rand.New(rand.NewPCG(seed, 26))
	s := new(scenario.Default())
	s.Name, s.Seed, s.Cluster.Nodes, s.Duration = fmt.Sprint(brief, "-slow-node-", seed), seed, 5+random.IntN(3), 140*time.Second
	s.Regions, s.Cluster.PacketsPerS = shardForEachNode(s.Cluster.Nodes, homesPerNode), slices.Repeat([]int{rate}, s.Cluster.Nodes)
	s.Network = scenario.Network{RTT: 120 * time.Millisecond, RTTP99: 900 * time.Millisecond, Loss: 0.01}
	s.Frequency.Points = []scenario.Point{{At: 0, Hz: 50}}
	for _, dip := range []time.Duration{20 * time.Second, 45 * time.Second} {
		s.Frequency.Points = append(s.Frequency.Points, []scenario.Point{
			{At: dip, Hz: 50}, {At: dip + time.Second, Hz: 49.6}, {At: dip + 4*time.Second, Hz: 49.6}, {At: dip + 4400*time.Millisecond, Hz: 50},
		}...)
	}
	from := time.Duration(random.IntN(52_000)) * time.Millisecond
	s.Faults = []scenario.Fault{{
		At: from, For: new(70*time.Second - from), Do: scenario.Throttle,
		Node: scenario.Targets{scenario.Number(random.IntN(s.Cluster.Nodes))}, PacketsPerS: int(0.03 * rate * math.Pow(22, random.Float64())),
	}}
	return s
}

func TestSlowNodeSchedules(t *testing.T) {
	depth.SkipUnlessLong(t)
	eachSeedUpTo(t, depth.Choose[uint64](1, 6, 200), func(t *testing.T, seed uint64) {
		s := keptOr(t, drawSlowNode(seed))
		must(t, s.Validate())
		o := play(t, s, drawDeath(seed))
		t.Logf("with %d packets a second from %v, the worst storm took %.0f ms", s.Faults[0].PacketsPerS, s.Faults[0].At, o.worstStorm())
		o.demand(t, o.LapsedDevices == 0, "%d leases lapsed", o.LapsedDevices)
		o.demandTimelyRecovery(t)
	})
}
