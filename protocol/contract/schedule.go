package contract

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"prearm/protocol/field"
	"prearm/protocol/unit"
)

// MaxBlocks is a week of quarter-hours and the rest of today, with the hour that the clocks go back.
const MaxBlocks = 8*96 + 4

// A Schedule is the standing contract, which applies by default, and the blocks of time that differ from it.
type Schedule struct {
	Standing Contract
	Blocks   []Block // in order of time
	// StoodDown are the regions that have no share, whatever has been sold.
	StoodDown []string `json:",omitempty"`
}

// At returns the contract that is due at t.
func (s Schedule) At(t unit.UTC) Contract {
	if len(s.StoodDown) > 0 {
		due := s.AsSold().At(t)
		due.Shares = maps.Clone(due.Shares)
		for _, region := range s.StoodDown {
			due.Shares[region] = 0
		}
		return due
	}
	if block, booked := s.BlockAt(t); booked {
		return block.over(s.Standing)
	}
	return s.Standing
}

// BlockAt returns the block that holds t, or else an empty one.
func (s Schedule) BlockAt(t unit.UTC) (_ Block, booked bool) {
	for i := range s.Blocks {
		if b := &s.Blocks[i]; b.From <= t && t < b.To {
			return *b, true
		}
	}
	return Block{}, false
}

// LastEdge returns the last time, up to t, at which a block began or ended; or zero.
func (s Schedule) LastEdge(t unit.UTC) (last unit.UTC) {
	for _, block := range s.Blocks {
		for _, edge := range []unit.UTC{block.From, block.To} {
			if edge <= t {
				last = edge
			}
		}
	}
	return last
}

// Edges returns, in order, the starts and ends of blocks that are after from, and up to to.
func (s Schedule) Edges(from, to unit.UTC) (edges []unit.UTC) {
	for i := range s.Blocks {
		for _, edge := range [...]unit.UTC{s.Blocks[i].From, s.Blocks[i].To} {
			if from < edge && edge <= to {
				edges = append(edges, edge)
			}
		}
	}
	return edges
}

// Check says what is wrong with the schedule, for a fleet with the given regions.
func (s Schedule) Check(regions []string) error {
	if err := s.Standing.Check(regions); err != nil {
		return err
	}
	for _, region := range s.StoodDown {
		if !slices.Contains(regions, region) {
			return fmt.Errorf("unknown region %q: the regions are %q", region, regions)
		}
	}
	if len(s.Blocks) > MaxBlocks {
		return fmt.Errorf("%d blocks are too many: send at most %d, and the rest later", len(s.Blocks), MaxBlocks)
	}
	if err := checkSize(len(s.Blocks), len(s.Standing.Shares)); err != nil {
		return err
	}
	for i := range s.Blocks {
		if err := s.checkBlock(i, regions); err != nil {
			return field.Item("blocks", i, err)
		}
	}
	return nil
}

func (s Schedule) checkBlock(i int, regions []string) error {
	block := s.Blocks[i]
	if block.From < 0 || block.To > unit.LastUTC {
		return fmt.Errorf("block %d runs from %v to %v: keep it within the years 1970 to 9999", i+1, block.From, block.To)
	}
	// A change takes up to a lease, so a shorter block might never come into force.
	if lease := s.Standing.Lease; block.To < block.From.Add(lease) {
		return fmt.Errorf("block %d runs from %v to %v: make it last at least one lease, %v", i+1, block.From, block.To, lease)
	}
	if i > 0 && block.From < s.Blocks[i-1].To {
		return fmt.Errorf("block %d starts before block %d ends: list blocks in order, without overlap", i+1, i)
	}
	if err := cmp.Or(checkShares(block.Shares, regions), checkProducts(block.Products, regions), checkLost(block.Lost, regions), CheckPrices(block.Prices, block.Shares)); err != nil {
		return fmt.Errorf("block %d: %w", i+1, err)
	}
	return nil
}

// ShareRange returns the least and the greatest share that a region has, standing or in any block.
func (s Schedule) ShareRange(region string) (least, most unit.Watts) {
	least, most = s.Standing.Shares[region], s.Standing.Shares[region]
	for _, block := range s.Blocks {
		if _, own := block.Shares[region]; own || block.Lost[region] != nil {
			share := block.SaleOf(region, s.Standing).Share
			least, most = min(least, share), max(most, share)
		}
	}
	if slices.Contains(s.StoodDown, region) {
		least = 0
	}
	return least, most
}
