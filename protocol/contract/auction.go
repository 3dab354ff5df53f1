package contract

import (
	"cmp"
	"fmt"
	"slices"

	"prearm/protocol/unit"
)

// A Result is what one region won in an auction, from From until just before To.
type Result struct {
	From, To unit.UTC
	Region   string
	// Product is nil for the one that the region has then.
	Product *Product
	Share   unit.Watts
}

// WithResults returns the schedule with an auction's results laid over it. Each changes only its own region and time, so
// blocks are cut where one begins or ends inside them. To lose an auction for one product does not undo a sale of another.
func (s Schedule) WithResults(results []Result) (Schedule, error) {
	var edges []unit.UTC
	for _, r := range results {
		edges = append(edges, r.From, r.To)
	}
	results = slices.SortedStableFunc(slices.Values(results), func(a, b Result) int { return cmp.Compare(a.Share, b.Share) })
	return s.edited(edges, false, func(piece *Block) (touched bool, _ error) {
		won := make(map[string]bool)
		for _, r := range results {
			if r.From > piece.From || r.To < piece.To {
				continue
			}
			if won[r.Region] {
				return false, fmt.Errorf("%s has two results from %v: add them up, or keep one. A region sells one product at a time, so a second needs a region named %[1]s-PRODUCT", r.Region, piece.From)
			}
			if err := piece.take(r, s.Standing); err != nil {
				return false, err
			}
			won[r.Region], touched = r.Share > 0, true
		}
		return touched, nil
	})
}

func (b *Block) take(r Result, standing Contract) error {
	held := b.SaleOf(r.Region, standing)
	if r.Product == nil || *r.Product == held.Product || r.Share > 0 || !b.Names(r.Region) {
		b.PieceOf[r.Region] = Period{r.From, r.To}
	}
	switch {
	case r.Product != nil && r.Share == 0:
		b.lose(r.Region, *r.Product, standing)
		return nil
	case r.Product == nil || *r.Product == held.Product:
	case b.Shares[r.Region] > 0:
		return fmt.Errorf("%s has sold %g MW of %v from %v, and sells one product at a time: book 0 MW of that too", r.Region, held.Share.MW(), held.Product, b.From)
	default:
		b.Products[r.Region] = *r.Product
	}
	b.sell(r.Region, r.Share, standing)
	return nil
}

// AsSold returns the schedule as the buyer knows it. To stand down cancels no sale.
func (s Schedule) AsSold() Schedule {
	s.StoodDown = nil
	return s
}

// StandDown returns the schedule with some regions stood down, or if down is false, armed again.
func (s Schedule) StandDown(regions []string, down bool) Schedule {
	s.StoodDown = slices.DeleteFunc(slices.Clone(s.StoodDown), func(region string) bool { return slices.Contains(regions, region) })
	if down {
		s.StoodDown = slices.Compact(slices.Sorted(slices.Values(append(s.StoodDown, regions...))))
	}
	return s
}
