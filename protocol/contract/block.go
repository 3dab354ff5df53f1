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
	// Prices are those of its Shares. One that was kept from the standing sale does not follow that any longer.
	Prices map[string]Price `json:",omitempty"`
	// Lost are the products whose auctions a region has lost. Without a share here, it sells nothing while it has one of them.
	Lost map[string][]Product `json:",omitempty"`
	// PieceOf has the time for which a region's sale was booked, if that is more than the block's. It changes nothing that is sold.
	PieceOf map[string]Period `json:",omitempty"`
}

// A Period runs from From until just before To.
type Period struct{ From, To unit.UTC }

// Period returns the block's own time.
func (b Block) Period() Period { return Period{b.From, b.To} }

// BookedFor returns the time for which a region's sale was booked.
func (b Block) BookedFor(region string) Period {
	if whole, cut := b.PieceOf[region]; cut {
		return whole
	}
	return b.Period()
}

// piece returns a copy of the block for a part of its time. Its sales remember the whole.
func (b Block) piece(from, to unit.UTC) Block {
	piece := Block{
		From: from, To: to, Products: maps.Collect(maps.All(b.Products)), Shares: maps.Collect(maps.All(b.Shares)),
		Prices: maps.Collect(maps.All(b.Prices)), Lost: maps.Collect(maps.All(b.Lost)), PieceOf: make(map[string]Period),
	}
	for _, region := range b.Regions() {
		piece.PieceOf[region] = b.BookedFor(region)
	}
	return piece
}

// without returns the block with no word of a region.
func (b Block) without(region string) Block {
	b.Shares, b.Products, b.Lost, b.PieceOf = without(b.Shares, region), without(b.Products, region), without(b.Lost, region), without(b.PieceOf, region)
	b.Prices = without(b.Prices, region)
	return b
}

// Names reports whether the block gives a region a product, a share or a lost auction.
func (b Block) Names(region string) bool { return !b.SameIn(region, Block{}) }

// Regions returns those that the block names, in order.
func (b Block) Regions() []string {
	regions := slices.AppendSeq(slices.Collect(maps.Keys(b.Shares)), maps.Keys(b.Products))
	regions = slices.AppendSeq(regions, maps.Keys(b.Lost))
	slices.Sort(regions)
	return slices.Compact(regions)
}

// SameIn reports whether two blocks say the same of a region, whatever their times.
func (b Block) SameIn(region string, other Block) bool {
	return b.AsksTheSameOf(region, other) && b.Prices[region] == other.Prices[region]
}

// AsksTheSameOf is [Block.SameIn], whatever the prices.
func (b Block) AsksTheSameOf(region string, other Block) bool {
	return sameEntry(b.Shares, other.Shares, region) && sameEntry(b.Products, other.Products, region) && slices.Equal(b.Lost[region], other.Lost[region])
}

func sameEntry[V comparable](a, b map[string]V, key string) bool {
	x, inA := a[key]
	y, inB := b[key]
	return inA == inB && x == y
}

// Equal reports whether two blocks say the same, of the same time.
func (b Block) Equal(other Block) bool {
	return b.Period() == other.Period() && maps.Equal(b.Products, other.Products) && maps.Equal(b.Shares, other.Shares) &&
		maps.EqualFunc(b.Lost, other.Lost, slices.Equal) && maps.Equal(b.Prices, other.Prices)
}

// continues reports whether the piece begins as another ends, and holds the same sales.
func (b Block) continues(last Block) bool {
	last.From, last.To = last.To, b.To
	return b.Equal(last) && maps.Equal(b.PieceOf, last.PieceOf)
}

// SaleOf returns what a region owes in the block.
func (b Block) SaleOf(region string, standing Contract) Sale {
	sale := standing.SaleOf(region)
	if product, named := b.Products[region]; named {
		sale.Product = product
	}
	if share, named := b.Shares[region]; named {
		sale.Share = share
	} else if slices.Contains(b.Lost[region], sale.Product) {
		sale.Share = 0
	}
	return sale
}

// priceOf returns what a region earns in the block.
func (b Block) priceOf(region string, standing Contract) Price {
	if _, own := b.Shares[region]; own || b.SaleOf(region, standing) != standing.SaleOf(region) {
		return b.Prices[region]
	}
	return standing.Prices[region]
}

// SharesUnder returns the shares that take the place of standing ones: the block's own, and 0 where an auction was lost.
func (b Block) SharesUnder(standing Contract) map[string]unit.Watts {
	if len(b.Lost) == 0 {
		return b.Shares
	}
	shares := maps.Collect(maps.All(b.Shares))
	for region, lost := range b.Lost {
		if sale := b.SaleOf(region, standing); slices.Contains(lost, sale.Product) {
			shares[region] = sale.Share
		}
	}
	return shares
}

// over returns the contract that is sold in the block.
func (b Block) over(standing Contract) Contract {
	due := standing
	due.Shares = maps.Clone(due.Shares)
	maps.Copy(due.Shares, b.SharesUnder(standing))
	if len(standing.Prices)+len(b.Prices) > 0 {
		due.Prices = maps.Clone(standing.Prices)
		maps.DeleteFunc(due.Prices, func(region string, _ Price) bool { return b.priceOf(region, standing) == "" })
		due.Prices = WithPrices(due.Prices, b.Prices)
	}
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
