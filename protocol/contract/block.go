package contract

import (
	"maps"
	"slices"

	"prearm/protocol/unit"
)

// A Sale is what one region owes at some time.
type Sale struct {
	Product Product
	Share   unit.Watts
}

// SaleOf returns what a region owes under the contract.
func (c Contract) SaleOf(region string) Sale { return Sale{c.ProductOf(region), c.Shares[region]} }

// A Block holds the sales that are booked from From until just before To. It says nothing of a region that it does not
// name: that follows the standing contract, however this changes.
type Block struct {
	From, To unit.UTC
	// Products and Shares replace the standing ones of the regions that they name.
	Products map[string]Product `json:",omitempty"`
	Shares   map[string]unit.Watts
}

// Names reports whether the block gives a region a product or a share.
func (b Block) Names(region string) bool { return !b.SameIn(region, Block{}) }

// Regions returns those that the block names, in order.
func (b Block) Regions() []string {
	regions := slices.AppendSeq(slices.Collect(maps.Keys(b.Shares)), maps.Keys(b.Products))
	slices.Sort(regions)
	return slices.Compact(regions)
}

// SameIn reports whether two blocks say the same of a region, whatever their times.
func (b Block) SameIn(region string, other Block) bool {
	return sameEntry(b.Shares, other.Shares, region) && sameEntry(b.Products, other.Products, region)
}

func sameEntry[V comparable](a, b map[string]V, key string) bool {
	x, inA := a[key]
	y, inB := b[key]
	return inA == inB && x == y
}

// Equal reports whether two blocks are the same in every way.
func (b Block) Equal(other Block) bool {
	return b.From == other.From && b.To == other.To && maps.Equal(b.Products, other.Products) && maps.Equal(b.Shares, other.Shares)
}

// continues reports whether the block begins as another ends, and says the same.
func (b Block) continues(last Block) bool {
	return b.Equal(Block{last.To, b.To, last.Products, last.Shares})
}

// SaleOf returns what a region owes in the block.
func (b Block) SaleOf(region string, standing Contract) Sale {
	sale := standing.SaleOf(region)
	if product, named := b.Products[region]; named {
		sale.Product = product
	}
	if share, named := b.Shares[region]; named {
		sale.Share = share
	}
	return sale
}

// over returns the contract that is sold in the block.
func (b Block) over(standing Contract) Contract {
	due := standing
	due.Shares = maps.Clone(due.Shares)
	maps.Copy(due.Shares, b.Shares)
	for region, product := range b.Products {
		if product != standing.ProductOf(region) {
			return due.WithProducts(func(region string) Product { return b.SaleOf(region, standing).Product })
		}
	}
	return due
}

// A Pair is what two schedules have booked for one period, whose times both blocks have. Either may be empty.
type Pair struct{ Before, After Block }

// Beside cuts two schedules at each other's edges, and returns the pieces that end after now, in order.
func (s Schedule) Beside(next Schedule, now unit.UTC) (pairs []Pair) {
	edges := inOrder(s.Edges(-1, unit.LastUTC), next.Edges(-1, unit.LastUTC))
	for i := 1; i < len(edges); i++ {
		piece := func(s Schedule) Block {
			b, _ := s.BlockAt(edges[i-1])
			b.From, b.To = edges[i-1], edges[i]
			return b
		}
		if edges[i] > now {
			pairs = append(pairs, Pair{piece(s), piece(next)})
		}
	}
	return pairs
}
