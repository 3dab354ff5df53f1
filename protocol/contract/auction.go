package contract

import (
	"cmp"
	"fmt"
	"maps"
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
	sold := s.AsSold()
	edges := s.Edges(0, unit.LastUTC)
	for _, r := range results {
		edges = append(edges, r.From, r.To)
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	results = slices.SortedStableFunc(slices.Values(results), func(a, b Result) int { return cmp.Compare(a.Share, b.Share) })
	s.Blocks = nil
	for i := 1; i < len(edges); i++ {
		block, booked := sold.blockAt(edges[i-1])
		block.From, block.To = edges[i-1], edges[i]
		won := make(map[string]bool)
		for _, r := range results {
			if r.From > block.From || r.To < block.To {
				continue
			}
			if won[r.Region] {
				return s, fmt.Errorf("%s has two results from %v: add them up, or keep one. A region sells one product at a time, so a second needs a region named %[1]s-PRODUCT", r.Region, block.From)
			}
			if err := block.take(r); err != nil {
				return s, err
			}
			booked, won[r.Region] = true, r.Share > 0
		}
		if booked {
			s.Blocks = append(s.Blocks, block)
		}
		if len(s.Blocks) > MaxBlocks {
			return s, fmt.Errorf("that would make over %d blocks: book the later days later", MaxBlocks)
		}
	}
	return s, nil
}

// blockAt returns a copy of the block that holds t, or else one that would change nothing.
func (s Schedule) blockAt(t unit.UTC) (_ Block, booked bool) {
	b := Block{Product: s.Standing.Product, Products: s.Standing.Products}
	if i := slices.IndexFunc(s.Blocks, func(b Block) bool { return b.From <= t && t < b.To }); i >= 0 {
		b, booked = s.Blocks[i], true
	}
	shares := make(map[string]unit.Watts)
	maps.Copy(shares, b.Shares)
	b.Shares, b.Products = shares, maps.Clone(b.Products)
	return b, booked
}

func (b *Block) take(r Result) error {
	held := Contract{Terms: Terms{Product: b.Product}, Products: b.Products}.ProductOf(r.Region)
	switch product := *cmp.Or(r.Product, &held); {
	case product == held:
	case r.Share == 0 && b.Shares[r.Region] > 0:
		return nil
	case r.Share == 0:
	case b.Shares[r.Region] > 0:
		return fmt.Errorf("%s has sold %g MW of %v from %v, and sells one product at a time: book 0 MW of that too", r.Region, b.Shares[r.Region].MW(), held, b.From)
	case b.Products == nil:
		b.Products = map[string]Product{r.Region: product}
	default:
		b.Products[r.Region] = product
	}
	b.Shares[r.Region] = r.Share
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
