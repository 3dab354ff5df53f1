package chaos

import (
	"math/rand/v2"
	"time"

	"prearm/internal/sim/scenario"
)

// upgrade takes one cluster in five to the next format, a node at a time and in any order. It ignores
// the other faults, and ends around the first release, so that the commit falls in the storm or among
// those faults. It has its own random source, and its faults are listed last, since a fault's place in
// the list decides which homes it strikes.
func (d drawing) upgrade(dice *rand.Rand) {
	d.rng = dice
	storms := d.storms()
	if !d.oneIn(5) || len(storms) == 0 {
		return
	}
	release := storms[0].Release
	end := d.between(release-2*time.Second, release+8*time.Second)
	turn := (min(end, 15*time.Second) / time.Duration(d.Cluster.Nodes)).Truncate(10 * time.Millisecond)
	for i, n := range d.rng.Perm(d.Cluster.Nodes) {
		f := scenario.Fault{Do: scenario.Upgrade, Node: scenario.Targets{scenario.Number(n)}}
		f.At = max(end-turn*time.Duration(d.Cluster.Nodes-i), 0)
		f.For = new(d.between(0, max(turn/2, 0)))
		d.Faults = append(d.Faults, f)
		d.last(f.Until() + recovery)
	}
}
