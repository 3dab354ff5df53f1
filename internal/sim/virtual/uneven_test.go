package virtual

import (
	"slices"
	"testing"
	"time"

	"prearm/internal/sim/scenario"
)

// packetsPerHome is the least that a storm costs: a report, an acknowledgement, and a reply to each.
const packetsPerHome = 4

// leastTime returns how long links of a total rate need to carry the homes' own packets in a storm.
func leastTime(homes, packetsPerS int) time.Duration {
	return time.Duration(homes) * packetsPerHome * time.Second / time.Duration(packetsPerS)
}

func total(rates []int) (sum int) {
	for _, rate := range rates {
		sum += rate
	}
	return sum
}

func (o outcome) p99() time.Duration { return time.Duration(o.Storms[0].WaitMS.P99) * time.Millisecond }

// TestUnevenMachinesAgainstEvenOnes plays storm-uneven with a fiftieth of its homes and rates, and
// again on even machines of the same total rate.
func TestUnevenMachinesAgainstEvenOnes(t *testing.T) {
	const shrink = 50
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
