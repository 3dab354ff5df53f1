package contract

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Replace is Book, on what [Schedule.Displaced] leaves. It refuses a block that has just the time of a sale's
// first piece, unless the others are given too: that could mean to shorten the sale, or to change the piece.
func (s Schedule) Replace(blocks []Block) (Schedule, error) {
	for i, block := range blocks {
		if first, _ := s.Booked(block.From); first.To != block.To {
			continue
		}
		if rest, found := s.pieceOutside(Schedule{Blocks: blocks}, s.salesFrom(block)); found {
			return s, fmt.Errorf("block %d is the first piece of a sale that goes on from %v to %v, and nothing says whether that is to stay: "+
				"give each later piece too, with or without the sale, as prearm contract show lists them", i+1, rest.From, rest.To)
		}
	}
	whole := s.recognised(blocks)
	for i, block := range whole { // each says all, so a sale that it gives no price has none
		whole[i].Prices = make(map[string]Price)
		for region := range block.Shares {
			whole[i].Prices[region] = cmp.Or(block.Prices[region], NoPrice)
		}
	}
	return s.Displaced(blocks).book(whole)
}

// Displaced returns the schedule without the blocks that start with given ones, and
// without any piece of a sale that a given block's regions had booked from its start.
func (s Schedule) Displaced(blocks []Block) Schedule {
	given, wholes := Schedule{Blocks: blocks}, make(map[Period]bool)
	for _, block := range blocks {
		maps.Copy(wholes, s.salesFrom(block))
	}
	return s.withoutSales(wholes).Without(func(b Block) bool {
		_, replaced := given.Booked(b.From)
		return replaced
	})
}

// salesFrom returns the times of the sales that a block's regions had booked from its start.
func (s Schedule) salesFrom(block Block) map[Period]bool {
	wholes := make(map[Period]bool)
	// The first pieces may have ended, or been cancelled.
	first, _ := s.Booked(block.From)
	for _, region := range block.Regions() {
		if first.Names(region) {
			if whole := first.BookedFor(region); whole.From == block.From {
				wholes[whole] = true
			}
		} else if i := slices.IndexFunc(s.Blocks, func(b Block) bool { return b.PieceOf[region].From == block.From }); i >= 0 {
			wholes[s.Blocks[i].PieceOf[region]] = true
		}
	}
	return wholes
}

// piecesOf returns the regions whose sales in the block are pieces of those that were booked for some times.
func (b Block) piecesOf(wholes map[Period]bool) (regions []string) {
	for region, whole := range b.PieceOf {
		if wholes[whole] {
			regions = append(regions, region)
		}
	}
	return regions
}

// pieceOutside returns the first piece of some sales that no given block starts with.
func (s Schedule) pieceOutside(given Schedule, wholes map[Period]bool) (_ Block, found bool) {
	for _, b := range s.Blocks {
		if b.piecesOf(wholes) != nil {
			if _, replaced := given.Booked(b.From); !replaced {
				return b, true
			}
		}
	}
	return Block{}, false
}

// withoutSales drops every piece of the sales that were booked for some times, and each block that this empties.
func (s Schedule) withoutSales(wholes map[Period]bool) Schedule {
	var blocks []Block
	for _, b := range s.Blocks {
		regions := b.piecesOf(wholes)
		for _, region := range regions {
			b = b.without(region)
		}
		if regions == nil || len(b.Regions()) > 0 {
			blocks = append(blocks, b)
		}
	}
	s.Blocks = blocks
	return s
}
