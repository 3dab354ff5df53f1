package balance

import (
	"cmp"
	"slices"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/storm"
)

// A Finding is what a node's measurements say of its cost: the likeliest, and the range that they allow.
type Finding struct{ Least, Likeliest, Most time.Duration }

// A Survey keeps what each node has lately said of its machine. It goes by the medians
// of the last answersKept, so a few busy seconds move no homes. The zero value is empty.
type Survey struct {
	said   map[topology.NodeID][]storm.Machine
	rounds int
}

const answersKept, leastAnswers = 15, 3

// Note takes one round of answers. A node that has restarted is not yet sure of its rate, and keeps its last.
func (s *Survey) Note(answers map[topology.NodeID]storm.Machine) {
	if s.rounds++; s.said == nil {
		s.said = make(map[topology.NodeID][]storm.Machine)
	}
	for n, m := range answers {
		said := s.said[n]
		if cores := m.Cores; m.Slowest == 0 && len(said) > 0 {
			m = said[len(said)-1]
			m.Cores = cores
		}
		s.said[n] = append(said[max(len(said)+1-answersKept, 0):], m)
	}
}

// Costs returns the credible costs of the members, or false if it is too soon to say.
func (s *Survey) Costs(members []topology.Node) (Costs, bool) {
	var rates []storm.PacketRate
	for _, n := range members {
		if said := s.said[n.ID]; len(said) > 0 && said[len(said)-1].Slowest > 0 {
			rates = append(rates, said[len(said)-1].Packets)
		}
	}
	findings := make(map[topology.NodeID]Finding)
	for _, n := range members {
		if said := s.said[n.ID]; len(said) >= leastAnswers {
			findings[n.ID] = findingOf(said, median(rates))
		}
	}
	return Credible(findings), s.rounds >= leastAnswers
}

func median[T cmp.Ordered](all []T) (middle T) {
	if len(all) > 0 {
		middle = slices.Sorted(slices.Values(all))[len(all)/2]
	}
	return middle
}

// findingOf takes a rate that was never sure to be the usual one.
func findingOf(said []storm.Machine, usual storm.PacketRate) Finding {
	var least, likeliest, most []time.Duration
	for _, m := range said {
		if m.Slowest == 0 {
			m.Slowest, m.Packets, m.Fastest = usual, usual, usual
		}
		least = append(least, m.HomeCostAt(m.Fastest))
		likeliest = append(likeliest, m.HomeCost())
		most = append(most, m.HomeCostAt(m.Slowest))
	}
	return Finding{Least: median(least), Likeliest: median(likeliest), Most: median(most)}
}

// Credible takes each node to be as like the median node as its measurements allow. So equal machines
// get equal parts, however noisy they are, and one that is steadily slower gets fewer homes.
func Credible(findings map[topology.NodeID]Finding) Costs {
	costs := make(Costs, len(findings))
	for n, f := range findings {
		costs[n] = f.Likeliest
	}
	middle := costs.of(topology.Nobody)
	for n, f := range findings {
		costs[n] = min(max(middle, f.Least), f.Most)
	}
	return costs
}
