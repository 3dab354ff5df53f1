package virtual

import (
	"slices"
	"testing"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

// This is the first two storms of busy, with a 286th of its homes and of the rate of journal/where-the-time-goes.md. One machine has
// lost about half of its processor. Paced by what each node measured in calm, a home sent over 3.2 packets in either storm.
func TestHomesSendFewCopiesToRentedMachines(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := withSlowLink(t, 0, 0)
	s.Name, s.Regions, s.Faults, s.Duration = rented+"busy", shardForEachNode(7, 500), nil, 80*time.Second
	s.Cluster.PacketsPerS = slices.Repeat([]int{637}, s.Cluster.Nodes)
	s.Frequency.Points = slices.DeleteFunc(s.Frequency.Points, func(p scenario.Point) bool { return p.At > 50*time.Second })
	o := play(t, s, crash, func(o *operator) error {
		o.machines[5].tenancy.lose(0.3, 0.8)
		return nil
	})
	o.demandStorm(t, 1, 3.1, 11*time.Second)
	o.demandRecovery(t)
}
