package virtual

import (
	"slices"
	"testing"

	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

// This is large-site-loss on six nodes. Each has a hundredth of the homes, and of the packets a second, that it has in journal/six-million.md.
func TestALongStormIsNotSentTwice(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s, err := scenario.Load("../../../scenarios/large-site-loss.yaml")
	must(t, err)
	s.Name, s.Regions, s.Cluster.Nodes = brief+"-long-storm", shardForEachNode(12, 2000), 6
	s.Cluster.PacketsPerS = slices.Repeat([]int{2000}, s.Cluster.Nodes)
	o := play(t, s, crash)
	// With no spread, a home sends 3.5 packets in the first storm, and 4.8 in the second, which takes 27 s.
	for i, most := range []struct{ packets, waitMS float64 }{{3, 16_000}, {3.6, 24_000}} {
		s := o.Storms[i]
		t.Logf("the storm at %3.0f s: p50 %5.0f ms, p99 %5.0f; %.2f packets from a home", s.AtS, s.WaitMS.P50, s.WaitMS.P99, s.PacketsPerDevice.Sent)
		o.demand(t, s.PacketsPerDevice.Sent < most.packets && float64(s.WaitMS.P99) < most.waitMS, "the storm at %.0f s passed %+v", s.AtS, most)
	}
	o.demand(t, o.LapsedDevices == 0, "%d leases lapsed", o.LapsedDevices)
	o.demandRecovery(t)
}
