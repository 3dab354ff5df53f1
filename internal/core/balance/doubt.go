package balance

import (
	"slices"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/storm"
)

// A Finding is what a node's measurements say of its cost: the likeliest, and the range that they allow.
type Finding struct{ Least, Likeliest, Most time.Duration }

// FindingOf returns the medians of what a node has lately said of its machine.
func FindingOf(said []storm.Machine) Finding {
	var least, likeliest, most []time.Duration
	for _, m := range said {
		least = append(least, m.HomeCostAt(m.Fastest))
		likeliest = append(likeliest, m.HomeCost())
		most = append(most, m.HomeCostAt(m.Slowest))
	}
	median := func(costs []time.Duration) time.Duration { return slices.Sorted(slices.Values(costs))[len(costs)/2] }
	return Finding{Least: median(least), Likeliest: median(likeliest), Most: median(most)}
}

// Credible takes each node to be as like the median node as its measurements allow. So equal machines
// get equal parts, however noisy they are, and one that is steadily slower gets fewer homes.
func Credible(findings map[topology.NodeID]Finding) Costs {
	costs := make(Costs, len(findings))
	for n, f := range findings {
		costs[n] = f.Likeliest
	}
	median := costs.of(topology.Nobody)
	for n, f := range findings {
		costs[n] = min(max(median, f.Least), f.Most)
	}
	return costs
}
