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

// packetsPerHome is the least that a storm costs: a report, an acknowledgement, and a reply to each.
const packetsPerHome = 4

// leastTime returns how long links of a total rate need to carry the homes' own packets in a storm.
func leastTime(homes, packetsPerS int) time.Duration {
	return (time.Duration(homes) * packetsPerHome * time.Second / time.Duration(packetsPerS)).Round(time.Millisecond)
}

func total(rates []int) (sum int) {
	for _, rate := range rates {
		sum += rate
	}
	return sum
}

func (o outcome) p99() time.Duration { return time.Duration(o.Storms[0].WaitMS.P99) * time.Millisecond }

// TestUnevenMachinesAgainstEvenOnes plays storm-uneven with a hundredth of its homes and rates, and
// again on even machines of the same total rate.
func TestUnevenMachinesAgainstEvenOnes(t *testing.T) {
	depth.SkipUnlessLong(t)
	const shrink = 100
	shipped, err := scenario.Load("../../../scenarios/storm-uneven.yaml")
	must(t, err)
	var uneven []int
	for _, rate := range shipped.Cluster.PacketsPerS {
		uneven = append(uneven, rate/shrink)
	}
	even := slices.Repeat([]int{total(uneven) / len(uneven)}, len(uneven))
	for name, rates := range map[string][]int{"even": even, "uneven": uneven} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := shipped.Scaled(1.0 / shrink)
			s.Name, s.Cluster.PacketsPerS = brief+"-"+name, rates
			o := play(t, s, crash)
			least := leastTime(s.Devices(), total(rates))
			t.Logf("on %v: p50 %v, p99 %v, saved %v; the rates allow %v", rates, o.Storms[0].WaitMS.P50, o.p99(), o.Storms[0].SavedMS.P99, least)
			o.demandRecovery(t)
			o.demand(t, o.p99() >= least, "the links carried more than their rates")
		})
	}
}

// shardForEachNode returns regions that give a small fleet as many shards as it would have with 50,000 homes a node.
func shardForEachNode(nodes, homesPerNode int) (regions []scenario.Region) {
	for i := range nodes {
		regions = append(regions, scenario.Region{Name: fmt.Sprint("r", i), Devices: homesPerNode, MW: float64(homesPerNode*600) / 1e6})
	}
	return regions
}

// drawUneven draws a storm on 5 to 9 machines whose rates differ up to threefold, and whose sum allows
// it to take from half a second to two. In one seed of three a machine is throttled minutes before the
// dip, and in one of three the fastest is killed at the peak.
func drawUneven(seed uint64) *scenario.Scenario {
	const homesPerNode = 400
	random := rand.New(rand.NewPCG(seed, 25))
	s := new(scenario.Default())
	s.Name, s.Seed, s.Cluster.Nodes = fmt.Sprint(brief, "-uneven-", seed), seed, 5+random.IntN(5)
	homes := homesPerNode * s.Cluster.Nodes
	s.Regions = shardForEachNode(s.Cluster.Nodes, homesPerNode)
	s.Network = scenario.Network{RTT: 120 * time.Millisecond, RTTP99: 900 * time.Millisecond, Loss: 0.01}

	speeds, sum := make([]float64, s.Cluster.Nodes), 0.0
	for i := range speeds {
		speeds[i] = math.Pow(3, random.Float64())
		sum += speeds[i]
	}
	seconds := 0.5 * math.Pow(4, random.Float64())
	rateOf := func(speed float64) int { return int(speed / sum * float64(homes*packetsPerHome) / seconds) }
	for _, speed := range speeds {
		s.Cluster.PacketsPerS = append(s.Cluster.PacketsPerS, rateOf(speed))
	}

	dip := 45 * time.Second // by then each home has checked in twice
	if random.IntN(3) == 0 {
		dip += time.Duration(120+random.IntN(150)) * time.Second
		fastest := slices.Index(speeds, slices.Max(speeds))
		speeds[fastest] = 1
		s.Faults = append(s.Faults, scenario.Fault{At: 10 * time.Second, Do: scenario.Throttle, Node: scenario.Targets{scenario.Number(fastest)}, PacketsPerS: rateOf(1)})
	}
	s.Duration = dip + 90*time.Second
	s.Frequency.Points = []scenario.Point{
		{At: 0, Hz: 50}, {At: dip, Hz: 50}, {At: dip + time.Second, Hz: 49.6}, {At: dip + 4*time.Second, Hz: 49.6}, {At: dip + 4400*time.Millisecond, Hz: 50},
	}
	for i := range s.Faults {
		s.Faults[i].For = new(dip + 20*time.Second)
	}
	if random.IntN(3) == 0 {
		fastest, peak := slices.Index(speeds, slices.Max(speeds)), s.Dips()[0].Release+100*time.Millisecond
		s.Faults = append(s.Faults, scenario.Fault{At: peak, Do: scenario.Kill, Node: scenario.Targets{scenario.Number(fastest)}, For: new(15 * time.Second)})
	}
	return s
}

// ratesInStorm returns each machine's rate in the storm of a drawn scenario. That of a dead one is zero.
func ratesInStorm(s *scenario.Scenario) []int {
	rates := slices.Clone(s.Cluster.PacketsPerS)
	for _, f := range s.Faults {
		struck, _ := f.Node[0].Number()
		rates[struck] = f.PacketsPerS
	}
	return rates
}

func TestUnevenSchedules(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	eachSeed(t, 1, func(t *testing.T, seed uint64) {
		s := keptOr(t, drawUneven(seed))
		must(t, s.Validate())
		o := play(t, s, drawDeath(seed))
		rates := ratesInStorm(s)
		least := leastTime(s.Devices(), total(rates))
		t.Logf("p99 %v, %.1f times the %v that the rates allow; saved %v; %+v a device; on %v, throttled: %v",
			o.p99(), float64(o.p99())/float64(least), least, o.Storms[0].SavedMS.P99, o.Storms[0].PacketsPerDevice, rates, s.Uses(scenario.Throttle))
		o.demandTimelyRecovery(t)
	})
}
