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
	Price   Price
}

// WithResults returns the schedule with an auction's results laid over it. Each changes only its own region and time, so
// blocks are cut where one begins or ends inside them. To lose an auction for one product does not undo a sale of another.
// Several sales of one region and product add up, and each keeps its price.
func (s Schedule) WithResults(results []Result) (Schedule, error) {
	var edges []unit.UTC
	for _, r := range results {
		edges = append(edges, r.From, r.To)
	}
	results = slices.SortedStableFunc(slices.Values(results), func(a, b Result) int { return cmp.Compare(a.Share, b.Share) })
	return s.edited(edges, false, func(piece *Block) (touched bool, _ error) {
		before, won := piece.piece(piece.From, piece.To), make(map[string]Result)
		for i := range results {
			given := &results[i]
			if given.From > piece.From || given.To < piece.To {
				continue
			}
			r, err := given.plus(won[given.Region], piece.SaleOf(given.Region, s.Standing).Product, piece.From)
			if err == nil {
				err = piece.take(r, s.Standing)
			}
			if r.Share == 0 {
				r.Price = "" // that of a lost bid is no sale's
			}
			if err == nil { // take lets another product in only once the sale has been withdrawn
				err = piece.price(r.Region, r.Price, before, true, s.Standing)
			}
			if err != nil {
				return false, err
			}
			won[r.Region], touched = r, true
		}
		return touched, nil
	})
}

// plus adds an earlier result for the same region and time, which was of some product. Only sales that have prices add up:
// two without are likelier to be one that was given twice.
func (r Result) plus(earlier Result, product Product, from unit.UTC) (Result, error) {
	own, err := r.Price.Lots(r.Share)
	if err != nil || earlier.Share == 0 {
		return r, err
	}
	others, err := earlier.Price.Lots(earlier.Share)
	if err == nil && (own == nil || others == nil || r.Product != nil && *r.Product != product) {
		err = fmt.Errorf("%s has two results from %v: add them up, keep one, or give each its price. A region sells one product at a time, so a second needs a region named %[1]s-PRODUCT", r.Region, from)
	}
	r.Share, r.Price = r.Share+earlier.Share, PriceOf(append(others, own...)...)
	return r, err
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
