package virtual

import (
	"slices"
	"testing"

	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

// busyOnSlowLinks returns busy-site-loss with a hundredth of its homes, in fewer regions. Each link carries
// a hundredth of the packets that the machines of journal/busy-on-machines.md do.
func busyOnSlowLinks(t *testing.T) *scenario.Scenario {
	s, err := scenario.Load("../../../scenarios/busy-site-loss.yaml")
	must(t, err)
	s.Name, s.Regions = brief+"-lost-site", shardForEachNode(14, 715)
	s.Cluster.PacketsPerS = slices.Repeat([]int{1850}, s.Cluster.Nodes)
	return s
}

// The homes' own packets take the four links that are left 6 s. With resends that come too soon, or elections, a storm takes a minute.
func TestStormsStayShortWhileASiteIsLost(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	o := play(t, busyOnSlowLinks(t), crash)
	for _, s := range o.Storms {
		t.Logf("the storm at %3.0f s: p50 %5.0f ms, p99 %5.0f; %.2f packets from a home", s.AtS, s.WaitMS.P50, s.WaitMS.P99, s.PacketsPerDevice.Sent)
		o.demand(t, s.WaitMS.P99 < 14_000, "the storm at %.0f s took %.0f ms", s.AtS, s.WaitMS.P99)
	}
	before, after := o.Storms[1].WaitMS.P99, o.Storms[6].WaitMS.P99
	o.demand(t, after < 1.25*before, "a storm took %.0f ms before the loss, and %.0f once the site was back", before, after)
	o.demand(t, o.LapsedDevices == 0, "%d leases lapsed", o.LapsedDevices)
	o.demandRecovery(t)
}
