package virtual

import (
	"fmt"
	"math"
	"testing"
	"time"

	"prearm/internal/sys/depth"
)

// partsAre demands that each node's part of the homes comes within a tenth of what is wanted.
func partsAre(within time.Duration, want ...float64) chore {
	return func(o *operator) error {
		return o.insist(within, func() error {
			cluster, err := o.client.Cluster(o.ctx)
			for i, n := range cluster.Nodes {
				if math.Abs(n.HomesPart/want[i]-1) > 0.1 {
					return fmt.Errorf("node %d carries %d packets a second, and has %.3f of the homes, not %.3f", i, n.PacketsPerSecond, n.HomesPart, want[i])
				}
			}
			return err
		})
	}
}

// A node at half the rate of the others gets less than half their homes, since it still replicates every shard.
func TestHomesFollowAChangeOfSpeedAndThenStay(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := parsed(t, `
name: parts
duration: 14m
cluster: {nodes: 5, packets_per_s: [6000]}
regions: [{name: north, devices: 4000, mw: 3}]
faults: [{at: 1m, do: throttle, node: 2, packets_per_s: 3000, for: 7m}]`)
	even, uneven := []float64{0.2, 0.2, 0.2, 0.2, 0.2}, []float64{0.228, 0.228, 0.089, 0.228, 0.228}
	play(t, s, crash,
		at(59*time.Second), partsAre(0, even...),
		partsAre(5*time.Minute, uneven...), at(7*time.Minute), partsAre(0, uneven...), at(8*time.Minute), partsAre(0, uneven...),
		partsAre(5*time.Minute, even...),
	).demandRecovery(t)
}
