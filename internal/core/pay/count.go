package pay

import (
	"slices"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/handover"
	"prearm/internal/core/sales"
	"prearm/internal/core/settlement"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// A surplus makes up only for a shortfall of the same moment. So a stretch is counted in slices, between the changes of its floors.

// grain is the shortest slice. It bounds the work for a fleet of many shards, whose floors all change at different times.
const grain = 5 * time.Second

// A piece is what one shard of a region held, about evenly, in some of a stretch.
type piece struct {
	settlement.Span
	region     int
	wattMillis int64
}

func marketOf(sale sales.Sale) handover.Market {
	return handover.Market{Group: sale.Group, Product: sale.Product}
}

// edges cuts the stretch at the multiples of grain on both sides of each change.
func (s *stretch) edges() (edges []unit.UTC) {
	const step = unit.UTC(grain / time.Millisecond)
	first := s.From / step
	cuts := make([]bool, s.To/step-first+2)
	for _, p := range s.pieces {
		for _, t := range [...]unit.UTC{p.From, p.To} {
			cuts[t/step-first], cuts[(t+step-1)/step-first] = true, true
		}
	}
	edges = append(edges, s.From)
	for n, cut := range cuts {
		if t := (first + unit.UTC(n)) * step; cut && s.From < t && t < s.To {
			edges = append(edges, t)
		}
	}
	return append(edges, s.To)
}

// heldBetween returns what each region held in each slice, one slice after another.
func (s *stretch) heldBetween(edges []unit.UTC) []int64 {
	if s.pieces == nil {
		return s.held
	}
	held := make([]int64, (len(edges)-1)*len(s.held))
	for _, p := range s.pieces {
		next, _ := slices.BinarySearch(edges, p.From+1)
		for given := int64(0); given < p.wattMillis; next++ {
			upTo := portion(p.wattMillis, int64(edges[next]-p.From), int64(p.To-p.From))
			held[(next-1)*len(s.held)+p.region] += upTo - given
			given = upTo
		}
	}
	return held
}

// count gives each region what it held of its own sale. What regions of one market lack together is then made
// up from what others of them held beyond theirs, as far as those may cover, since a loan is for just that.
func (s *stretch) count(regions []topology.Region) {
	n := len(regions)
	s.counted, s.own, s.doubt = make([]int64, n), make([]int64, n), make([]int64, n)
	markets := make(map[handover.Market]*market)
	for i, r := range regions {
		sale := s.sale.SaleOf(r.Name)
		if markets[marketOf(sale)] == nil {
			markets[marketOf(sale)] = new(market)
		}
		m := markets[marketOf(sale)]
		m.sellers = append(m.sellers, seller{region: i, sale: sale})
	}
	edges := s.edges()
	held := s.heldBetween(edges)
	for _, m := range markets {
		for k := range len(edges) - 1 {
			m.count(s, settlement.Span{From: edges[k], To: edges[k+1]}, held[k*n:][:n])
		}
		m.attribute(s)
	}
	s.pieces = nil
}

// A market is the regions that can cover for each other, while a stretch is counted.
type market struct{ sellers []seller }

type seller struct {
	region int
	sale   sales.Sale
	// short and surplus are of the present slice.
	short, surplus int64
	// madeGood and gave are the cover that it has had and given, since others were short than now are.
	madeGood, gave int64
	wasShort       bool
}

// count adds one slice to a stretch.
func (m *market) count(s *stretch, slice settlement.Span, held []int64) {
	var lacking int64
	others := false
	for i := range m.sellers {
		r := &m.sellers[i]
		sold := wattMillis(r.sale.Watts, slice.From, slice.To)
		own := min(held[r.region], sold)
		s.own[r.region], s.counted[r.region] = s.own[r.region]+own, s.counted[r.region]+own
		r.short, r.surplus = sold-own, held[r.region]-own
		lacking, others = lacking+r.short, others || r.wasShort != (r.short > 0)
	}
	if lacking == 0 {
		return
	}
	if others {
		m.attribute(s)
	}
	var all spare
	for i := range m.sellers {
		own := m.sellers[i].spareIn(slice)
		all = spare{all.least + own.least, all.taken + own.taken, all.most + own.most}
	}
	cover := func(given, others int64) int64 { return portion(min(lacking, given+others), given, given+others) }
	for i := range m.sellers {
		r := &m.sellers[i]
		own := r.spareIn(slice)
		gave := cover(own.taken, all.taken-own.taken)
		r.wasShort, r.gave, r.madeGood = r.short > 0, r.gave+gave, r.madeGood+portion(min(lacking, all.taken), r.short, lacking)
		if s.counted[r.region] += gave; all.least != all.most {
			s.doubt[r.region] += cover(own.most, all.least-own.least) - cover(own.least, all.most-own.most)
		}
	}
}

// attribute divides the cover that each region has given among the sales that were made good meanwhile.
func (m *market) attribute(s *stretch) {
	var short []int
	var madeGood []int64
	for i := range m.sellers {
		if r := &m.sellers[i]; r.madeGood > 0 {
			short, madeGood, r.madeGood = append(short, r.region), append(madeGood, r.madeGood), 0
		}
	}
	for i := range m.sellers {
		r := &m.sellers[i]
		if r.gave == 0 {
			continue
		}
		if s.covered == nil {
			s.covered = make([][]int64, len(s.held))
		}
		if s.covered[r.region] == nil {
			s.covered[r.region] = make([]int64, len(s.held))
		}
		for other, part := range apportion(r.gave, madeGood) {
			s.covered[r.region][short[other]] += part
		}
		r.gave = 0
	}
}

// A spare is the surplus that may count as cover. If the sale's cover is assumed, the truth lies between least and most.
type spare struct{ least, taken, most int64 }

func (r *seller) spareIn(slice settlement.Span) spare {
	within := func(cover int) int64 {
		return min(r.surplus, wattMillis(r.sale.Watts.Percent(cover), slice.From, slice.To))
	}
	taken := within(r.sale.Cover)
	if r.sale.CoverAssumed {
		return spare{0, taken, within(contract.MaxCover)}
	}
	return spare{taken, taken, taken}
}
