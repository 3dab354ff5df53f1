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
		piece := Block{edges[i-1], edges[i], maps.Collect(maps.All(old.Products)), maps.Collect(maps.All(old.Shares))}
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
	s.Blocks = blocks
	return s, nil
}

// ErrTooManyBlocks refuses a booking that would leave over [MaxBlocks].
var ErrTooManyBlocks = fmt.Errorf("that would make over %d blocks, which are too many: book the later days later", MaxBlocks)

func inOrder(times ...[]unit.UTC) []unit.UTC {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(times...))))
}

// sell gives a region a share. Watts are sold as some product, so they keep the one that the region has now.
func (b *Block) sell(region string, share unit.Watts, standing Contract) {
	if b.Shares[region] = share; share > 0 {
		b.Products[region] = b.SaleOf(region, standing).Product
	}
}

// Book returns the schedule with more blocks, which must not overlap each other. Each changes only the regions and the
// time that it names, so booked ones are cut where it begins or ends inside them.
func (s Schedule) Book(blocks []Block) (Schedule, error) {
	for i, block := range blocks {
		if err := s.checkClash(block); err != nil {
			return s, fmt.Errorf("block %d %w", i+1, err)
		}
	}
	given := Schedule{Blocks: blocks}
	return s.edited(given.Edges(-1, unit.LastUTC), true, func(piece *Block) (bool, error) {
		block, touched := given.BlockAt(piece.From)
		maps.Copy(piece.Products, block.Products)
		for region, share := range block.Shares {
			piece.sell(region, share, s.Standing)
		}
		return touched, nil
	})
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
	for i := range s.Blocks {
		b := &s.Blocks[i]
		b.Shares, b.Products = without(b.Shares, name), without(b.Products, name)
	}
	return s
}

func without[V any](byRegion map[string]V, name string) map[string]V {
	byRegion = maps.Clone(byRegion)
	delete(byRegion, name)
	return byRegion
}
