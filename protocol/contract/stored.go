package contract

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
)

const (
	// fewRegions are as quickly named as left out.
	fewRegions = 3
	// MaxRegions bounds a fleet's regions, counting those retired.
	MaxRegions = 1000
)

// Usual returns the product that the block gives to most of a fleet's many regions, if there is one, and the other regions in order.
func (b Block) Usual(standing Contract) (_ *Product, but []string) {
	counts := make(map[Product]int)
	for region := range standing.Shares {
		if product, named := b.Products[region]; named {
			counts[product]++
		}
	}
	for usual, count := range counts {
		if count <= max(fewRegions, len(standing.Shares)/2) {
			continue
		}
		for region := range standing.Shares {
			if product, named := b.Products[region]; !named || product != usual {
				but = append(but, region)
			}
		}
		slices.Sort(but)
		return &usual, but
	}
	return nil, nil
}

// A storedBlock gives its Product to every region of the standing contract, but for those in Products or Unnamed.
type storedBlock struct {
	Block
	Product *Product `json:",omitempty"`
	Unnamed []string `json:",omitempty"`
}

type storedSchedule struct {
	Standing  Contract
	Blocks    []storedBlock
	StoodDown []string `json:",omitempty"`
}

// MarshalJSON writes each block's usual product once. A copy for each region would make a week's blocks many megabytes.
func (s Schedule) MarshalJSON() ([]byte, error) {
	stored := storedSchedule{Standing: s.Standing, StoodDown: s.StoodDown}
	for _, block := range s.Blocks {
		b := storedBlock{Block: block}
		var others []string
		if b.Product, others = block.Usual(s.Standing); b.Product != nil {
			b.Products = make(map[string]Product)
		}
		for _, region := range others {
			if product, named := block.Products[region]; named {
				b.Products[region] = product
			} else {
				b.Unnamed = append(b.Unnamed, region)
			}
		}
		stored.Blocks = append(stored.Blocks, b)
	}
	return json.Marshal(stored)
}

// checkSize bounds the memory that a short text can take. [Schedule.Check] has the same bound, so whatever passes that can be read back.
func checkSize(blocks, regions int) error {
	if blocks > MaxBlocks*MaxRegions/max(1, regions) {
		return fmt.Errorf("%d blocks of %d regions are too many: a schedule holds %d blocks of %d", blocks, regions, MaxBlocks, MaxRegions)
	}
	return nil
}

// UnmarshalJSON refuses a field that it does not know.
func (s *Schedule) UnmarshalJSON(text []byte) error {
	var stored storedSchedule
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&stored); err != nil {
		return err
	}
	if err := checkSize(len(stored.Blocks), len(stored.Standing.Shares)); err != nil {
		return err
	}
	*s = Schedule{Standing: stored.Standing, StoodDown: stored.StoodDown}
	for _, b := range stored.Blocks {
		s.Blocks = append(s.Blocks, b.whole(s.Standing))
	}
	return nil
}

func (b storedBlock) whole(standing Contract) Block {
	if b.Product == nil {
		return b.Block
	}
	products := make(map[string]Product, len(standing.Shares))
	for region := range standing.Shares {
		products[region] = *b.Product
	}
	for _, region := range b.Unnamed {
		delete(products, region)
	}
	maps.Copy(products, b.Products)
	b.Products = products
	return b.Block
}
