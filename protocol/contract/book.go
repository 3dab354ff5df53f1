package contract

import (
	"cmp"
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

// Book returns the schedule with more blocks. A block with the same start as a booked one replaces it,
// but keeps the booked shares of any regions that it does not name.
func (s Schedule) Book(blocks []Block) (Schedule, error) {
	changed := make(map[unit.UTC]bool)
	blocks = slices.Clone(blocks)
	for i, block := range blocks {
		if old, ok := s.Booked(block.From); ok {
			changed[old.From] = true
			blocks[i].Shares = make(map[string]unit.Watts)
			maps.Copy(blocks[i].Shares, old.Shares)
			maps.Copy(blocks[i].Shares, block.Shares)
		}
	}
	s = s.Without(func(b Block) bool { return changed[b.From] })
	for i, block := range blocks {
		for _, old := range s.Blocks {
			if old.From < block.To && block.From < old.To {
				return s, fmt.Errorf("block %d overlaps the one that is booked from %v to %v: first run prearm contract cancel %[2]v", i+1, old.From, old.To)
			}
		}
	}
	s.Blocks = append(s.Blocks, blocks...)
	slices.SortStableFunc(s.Blocks, func(a, b Block) int { return cmp.Compare(a.From, b.From) })
	return s, nil
}

// WithoutRegion returns the schedule with no word of a region.
func (s Schedule) WithoutRegion(name string) Schedule {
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
