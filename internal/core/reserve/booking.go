package reserve

import (
	"fmt"
	"maps"

	"prearm/api"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// ContractOf returns a schedule as users see it. To [Merge] that into the same schedule changes nothing.
func ContractOf(s contract.Schedule) api.Contract {
	c := s.Standing
	shown := api.Contract{
		Product: c.Product, Lease: api.InSeconds(c.Lease), CheckIn: api.InSeconds(c.CheckIn), Sustain: api.InSeconds(c.Sustain),
		Fallback: &c.Fallback, Shares: c.Shares, Covers: make(map[string]int, len(c.Shares)), Products: c.Products,
	}
	for region := range c.Shares {
		shown.Covers[region] = c.Cover(region)
	}
	for _, b := range s.Blocks {
		block := api.Block{From: b.From.Time(), To: b.To.Time(), Products: b.Products, Shares: b.Shares}
		if len(b.Products) == len(c.Shares) { // a block's one product would speak for every region
			all := c
			if usual, _ := b.Usual(c); usual != nil {
				all.Product = *usual
			}
			all = all.WithProducts(func(region string) contract.Product { return b.Products[region] })
			block.Product, block.Products = &all.Product, all.Products
		}
		shown.Blocks = append(shown.Blocks, block)
	}
	return shown
}

// A Clash refuses a contract that is sound in itself, but does not fit what is booked.
type Clash struct{ error }

// Unwrap returns the reason.
func (c Clash) Unwrap() error { return c.error }

// Merge returns the schedule that setting a contract would make, in a fleet with the given regions.
func Merge(old contract.Schedule, c api.Contract, regions []string) (contract.Schedule, error) {
	given := ScheduleOf(c, old.Standing)
	if err := given.Check(regions); err != nil {
		return old, err
	}
	if c.ReplaceBlocks {
		old = old.Without(func(booked contract.Block) bool {
			_, replaced := given.Booked(booked.From)
			return replaced
		})
	}
	old.Standing = given.Standing
	next, err := old.Book(given.Blocks)
	for i := 0; err == nil && i < len(c.Blocks); i++ {
		err = checkUnnamed(i, c.Blocks[i], old)
	}
	if err != nil {
		return old, Clash{err}
	}
	return next, nil
}

// checkUnnamed refuses a block for some regions' shares whose one product would also change another region's booked sale.
func checkUnnamed(i int, b api.Block, old contract.Schedule) error {
	for _, booked := range old.Blocks {
		if b.Product == nil || len(b.Shares) == 0 || booked.To <= unit.FromTime(b.From) || unit.FromTime(b.To) <= booked.From {
			continue
		}
		named := contract.Block{Products: b.Products, Shares: b.Shares}
		for _, region := range booked.Regions() {
			if sold := booked.SaleOf(region, old.Standing); booked.Shares[region] > 0 && sold.Product != *b.Product && !named.Names(region) {
				return fmt.Errorf("block %d gives every region %v, but %s has sold %v from %v: name the regions that you mean, under products",
					i+1, b.Product, region, sold.Product, booked.From)
			}
		}
	}
	return nil
}

// ScheduleOf converts a contract, and fills in the terms that it leaves out from the old one. If the old
// check-in period was the default for the old lease, the new one is the default for the new lease.
func ScheduleOf(c api.Contract, old contract.Contract) contract.Schedule {
	terms := contract.NewTerms(c.Product, c.Lease.Duration(), c.Sustain.Duration())
	terms.Fallback = old.Fallback
	if old.CheckIn != contract.NewTerms(old.Product, old.Lease, old.Sustain).CheckIn {
		terms.CheckIn = old.CheckIn
	}
	if c.CheckIn != 0 {
		terms.CheckIn = c.CheckIn.Duration()
	}
	if c.Fallback != nil {
		terms.Fallback = *c.Fallback
	}
	covers := maps.Collect(maps.All(old.Covers))
	maps.Copy(covers, c.Covers)
	s := contract.Schedule{Standing: contract.Contract{Terms: terms, Shares: c.Shares, Products: withProducts(old.Products, c.Products, c.Product), Covers: covers}}
	for i, b := range c.Blocks {
		products := make(map[string]contract.Product)
		if b.Product != nil && i < contract.MaxBlocks { // any more are refused, and must not fill the memory first
			for region := range old.Shares {
				products[region] = *b.Product
			}
		}
		maps.Copy(products, b.Products)
		s.Blocks = append(s.Blocks, contract.Block{From: unit.FromTime(b.From), To: unit.FromTime(b.To), Products: products, Shares: b.Shares})
	}
	return s
}

// withProducts returns the regions' own products once some have been given. One that is given the usual product has none.
func withProducts(old, given map[string]contract.Product, usual contract.Product) map[string]contract.Product {
	products := maps.Collect(maps.All(old))
	maps.Copy(products, given)
	if maps.DeleteFunc(products, func(_ string, p contract.Product) bool { return p == usual }); len(products) == 0 {
		return nil
	}
	return products
}
