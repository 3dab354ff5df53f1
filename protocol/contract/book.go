package contract

import (
	"fmt"
	"maps"
	"slices"

	"prearm/protocol/unit"
)

// Booked returns the block that starts at the given time, if there is one.
func (s Schedule) Booked(from unit.UTC) (Block, bool) {
	if i := slices.IndexFunc(s.Blocks, func(b Block) bool { return b.From == from }); i >= 0 {
		return s.Blocks[i], true
	}
	return Block{}, false
}

// Without returns the schedule without the blocks that match.
func (s Schedule) Without(match func(Block) bool) Schedule {
	s.Blocks = slices.DeleteFunc(slices.Clone(s.Blocks), match)
	return s
}

// edited cuts the schedule at a booking's own edges, and lets edit change a copy of each piece. It is how everything is booked, so no
// booking can reach another time than its own. A piece that was not booked is kept only if edit says that it has touched it.
// With join, pieces of one booking that come out alike are one block, as when one is lengthened.
func (s Schedule) edited(own []unit.UTC, join bool, edit func(piece *Block) (touched bool, _ error)) (Schedule, error) {
	edges := inOrder(own, s.Edges(-1, unit.LastUTC))
	var blocks []Block
	for i := 1; i < len(edges); i++ {
		old, booked := s.BlockAt(edges[i-1])
		piece := old.piece(edges[i-1], edges[i])
		touched, err := edit(&piece)
		if err != nil {
			return s, err
		}
		if last := len(blocks) - 1; join && touched && last >= 0 && piece.continues(blocks[last]) && !slices.Contains(own, piece.From) {
			blocks[last].To = piece.To
		} else if booked || touched {
			blocks = append(blocks, piece)
		}
		if len(blocks) > MaxBlocks {
			return s, ErrTooManyBlocks
		}
	}
	for i := range blocks {
		blocks[i].trim()
	}
	s.Blocks = blocks
	return s, nil
}

// trim leaves a piece as it is when it has been stored and read.
func (b *Block) trim() {
	if maps.DeleteFunc(b.PieceOf, func(_ string, whole Period) bool { return whole == b.Period() }); len(b.PieceOf) == 0 {
		b.PieceOf = nil
	}
	if len(b.Lost) == 0 {
		b.Lost = nil
	}
	maps.DeleteFunc(b.Prices, func(region string, _ Price) bool { return b.Shares[region] == 0 })
	b.Prices = WithPrices(nil, b.Prices)
}

// ErrTooManyBlocks refuses a booking that would leave over [MaxBlocks].
var ErrTooManyBlocks = fmt.Errorf("that would make over %d blocks, which are too many: book the later days later", MaxBlocks)

func inOrder(times ...[]unit.UTC) []unit.UTC {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(times...))))
}

// sell gives a region a share. Watts are sold as some product, so they keep the one that the region has now.
// A share of 0 is of every product.
func (b *Block) sell(region string, share unit.Watts, standing Contract) {
	product := b.SaleOf(region, standing).Product
	lost := slices.DeleteFunc(slices.Clone(b.Lost[region]), func(p Product) bool { return p == product || share == 0 })
	if b.Lost[region] = lost; len(lost) == 0 {
		delete(b.Lost, region)
	}
	if b.Shares[region] = share; share > 0 {
		b.Products[region] = product
	}
}

// price gives a region's sale a price, or else [Price.Kept] of the one that it had before. That ends only with its own
// sale: one that is withdrawn, or a standing one whose time is sold as another product.
func (b *Block) price(region string, given Price, before Block, withdrawn bool, standing Contract) (err error) {
	was, sale := before.SaleOf(region, standing), b.SaleOf(region, standing)
	ended := was.Product != sale.Product && (withdrawn || before.Shares[region] == 0)
	if given == "" && !ended && b.Shares[region] > 0 {
		if given, err = before.priceOf(region, standing).Kept(was, sale); err != nil {
			return fmt.Errorf("%s from %v: %w, as prearm contract set can", region, b.From, err)
		}
	}
	b.Prices[region] = given
	return nil
}

// lose notes that a region sells none of a product, and withdraws any sale of it. If
// that sale had taken the place of another standing product's, this does not come back.
func (b *Block) lose(region string, product Product, standing Contract) {
	share, own := b.Shares[region]
	if own && share == 0 {
		return
	}
	if own && b.SaleOf(region, standing).Product == product {
		if delete(b.Shares, region); product == standing.ProductOf(region) {
			delete(b.Products, region)
		}
	}
	if !slices.Contains(b.Lost[region], product) {
		b.Lost[region] = append(slices.Clone(b.Lost[region]), product)
	}
}

// Book returns the schedule with more blocks, which must not overlap each other. Each changes only the regions and the
// time that it names, so booked ones are cut where it begins or ends inside them.
func (s Schedule) Book(blocks []Block) (Schedule, error) { return s.book(s.recognised(blocks)) }

func (s Schedule) book(blocks []Block) (Schedule, error) {
	for i, block := range blocks {
		if err := s.checkClash(block); err != nil {
			return s, fmt.Errorf("block %d %w", i+1, err)
		}
	}
	given := Schedule{Blocks: blocks}
	return s.edited(given.Edges(-1, unit.LastUTC), true, func(piece *Block) (bool, error) {
		block, touched := given.BlockAt(piece.From)
		before := piece.piece(piece.From, piece.To)
		for region, lost := range block.Lost {
			for _, product := range lost {
				piece.lose(region, product, s.Standing)
			}
		}
		maps.Copy(piece.Products, block.Products)
		for region, share := range block.Shares {
			piece.sell(region, share, s.Standing)
		}
		for _, region := range block.Regions() {
			piece.PieceOf[region] = block.BookedFor(region)
			withdrawn := slices.Contains(block.Lost[region], before.SaleOf(region, s.Standing).Product)
			if err := piece.price(region, block.Prices[region], before, withdrawn, s.Standing); err != nil {
				return false, err
			}
		}
		return touched, nil
	})
}

// recognised returns the blocks, in which each sale that only repeats a booked piece is still a piece of the same whole.
func (s Schedule) recognised(blocks []Block) []Block {
	blocks = slices.Clone(blocks)
	for i := range blocks {
		b := &blocks[i]
		old, _ := s.Booked(b.From)
		b.PieceOf = maps.Clone(old.PieceOf)
		maps.DeleteFunc(b.PieceOf, func(region string, _ Period) bool {
			return b.To != old.To || b.SaleOf(region, s.Standing) != old.SaleOf(region, s.Standing)
		})
	}
	return blocks
}

// checkClash lets a block change or lengthen a region's sale that has the same start. It refuses one that covers only a
// part of a sale, since nothing says whether the rest is meant to stay, and one that runs into another.
func (s Schedule) checkClash(block Block) error {
	first, _ := s.Booked(block.From)
	for _, old := range s.Blocks {
		if old.To <= block.From || block.To <= old.From {
			continue
		}
		partly, due := old.From < block.From || block.To < old.To, old.over(s.Standing)
		for _, region := range old.Regions() {
			if sales := (Block{Products: old.Products, Shares: old.Shares}); !sales.Names(region) && block.Lost[region] == nil {
				continue // a lost auction is in no sale's way
			}
			another := !old.SameIn(region, first) && block.SaleOf(region, due) != due.SaleOf(region)
			if block.Names(region) && (partly || another) {
				return fmt.Errorf("overlaps the one that is booked for %s from %v to %v: to change a part of that, use prearm contract book; "+
					"to replace it, first run prearm contract cancel %[2]v", region, old.From, old.To)
			}
		}
	}
	return nil
}

// WithoutRegion returns the schedule with no word of a region.
func (s Schedule) WithoutRegion(name string) Schedule {
	s = s.StandDown([]string{name}, false)
	s.Standing.Shares, s.Standing.Covers = without(s.Standing.Shares, name), without(s.Standing.Covers, name)
	s.Standing.Products, s.Blocks = without(s.Standing.Products, name), slices.Clone(s.Blocks)
	s.Standing.Groups, s.Standing.Prices = without(s.Standing.Groups, name), without(s.Standing.Prices, name)
	for i := range s.Blocks {
		s.Blocks[i] = s.Blocks[i].without(name)
	}
	return s
}

func without[V any](byRegion map[string]V, name string) map[string]V {
	byRegion = maps.Clone(byRegion)
	delete(byRegion, name)
	return byRegion
}
