package reserve

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"prearm/api"
	"prearm/protocol/contract"
	"prearm/protocol/field"
	"prearm/protocol/unit"
)

// ContractOf returns a schedule as users see it. To [Merge] that into the same schedule changes nothing.
func ContractOf(s contract.Schedule) api.Contract {
	c := s.Standing
	shown := api.Contract{
		Product: c.Product, Lease: api.InSeconds(c.Lease), CheckIn: api.InSeconds(c.CheckIn), Sustain: api.InSeconds(c.Sustain),
		Fallback: &c.Fallback, Shares: c.Shares, Covers: make(map[string]int, len(c.Shares)), Products: c.Products,
	}
	if shown.Groups, shown.Prices = c.Groups, c.Prices; c.Cut != 0 {
		shown.Cut = new(float64(c.Cut) / 100)
	}
	for region := range c.Shares {
		shown.Covers[region] = c.Cover(region)
	}
	for _, b := range s.Blocks {
		shown.Blocks = append(shown.Blocks, blockOf(b, c))
	}
	return shown
}

// blockOf shows what a block sells even to a client that knows neither Except nor Lost. [AsBooked] undoes that.
func blockOf(b contract.Block, standing contract.Contract) api.Block {
	shown := api.Block{From: b.From.Time(), To: b.To.Time(), Products: b.Products, Shares: b.SharesUnder(standing), Lost: b.Lost, Prices: b.Prices}
	usual, others := b.Usual(standing)
	if usual == nil && len(b.Products) < len(standing.Shares) {
		return shown
	}
	all := standing
	if usual != nil {
		all.Product = *usual
	}
	all = all.WithProducts(func(region string) contract.Product { return b.SaleOf(region, standing).Product })
	shown.Product, shown.Products = &all.Product, all.Products
	for _, region := range others {
		if _, named := b.Products[region]; !named {
			shown.Except = append(shown.Except, region)
		}
	}
	return shown
}

// AsBooked returns a block without the shares and the products that only show what follows from a standing contract.
func AsBooked(b api.Block, standing contract.Contract) api.Block {
	b.Products, b.Shares = maps.Clone(b.Products), maps.Clone(b.Shares)
	for _, region := range b.Except {
		if b.Products[region] == standing.ProductOf(region) {
			delete(b.Products, region)
		}
	}
	maps.DeleteFunc(b.Shares, func(region string, share unit.Watts) bool {
		held, named := b.Products[region]
		if !named {
			if held = standing.ProductOf(region); b.Product != nil && !slices.Contains(b.Except, region) {
				held = *b.Product
			}
		}
		return share == 0 && slices.Contains(b.Lost[region], held)
	})
	return b
}

// StandingOf returns the products and the shares of a contract that has been shown.
func StandingOf(shown api.Contract) contract.Contract {
	return contract.Contract{Terms: contract.Terms{Product: shown.Product}, Shares: shown.Shares, Products: shown.Products}
}

// A Clash refuses a contract that is sound in itself, but does not fit what is booked.
type Clash struct{ error }

// Unwrap returns the reason.
func (c Clash) Unwrap() error { return c.error }

// Merge returns the schedule that setting a contract would make, in a fleet with the given regions.
func Merge(old contract.Schedule, c api.Contract, regions []string) (contract.Schedule, error) {
	given := ScheduleOf(c, old.Standing)
	if err := cmp.Or(given.Check(regions), checkExceptions(c.Blocks, regions)); err != nil {
		return old, err
	}
	old.Standing = given.Standing
	book, kept := old.Book, old
	if c.ReplaceBlocks {
		book, kept = old.Replace, old.Displaced(given.Blocks)
	}
	next, err := book(given.Blocks)
	for i := 0; err == nil && i < len(c.Blocks); i++ {
		err = checkUnnamed(i, c.Blocks[i], kept)
	}
	if err != nil {
		return old, Clash{err}
	}
	return next, nil
}

func checkExceptions(blocks []api.Block, regions []string) error {
	for i, b := range blocks {
		for _, region := range b.Except {
			if !slices.Contains(regions, region) {
				return field.Item("blocks", i, field.Errorf("except", "block %d: unknown region %q: the regions are %q", i+1, region, regions))
			}
		}
	}
	return nil
}

// checkUnnamed refuses a block for some regions' shares whose one product would also change another region's booked sale.
func checkUnnamed(i int, b api.Block, old contract.Schedule) error {
	for _, booked := range old.Blocks {
		if b.Product == nil || len(b.Shares) == 0 || booked.To <= unit.FromTime(b.From) || unit.FromTime(b.To) <= booked.From {
			continue
		}
		named := contract.Block{Products: b.Products, Shares: b.Shares}
		for _, region := range booked.Regions() {
			if sold := booked.SaleOf(region, old.Standing); booked.Shares[region] > 0 && sold.Product != *b.Product && !named.Names(region) && !slices.Contains(b.Except, region) {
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
	s.Standing.Groups, s.Standing.Cut = withGroups(old.Groups, c.Groups), *cmp.Or(CutOf(c.Cut), &old.Cut)
	kept := maps.Clone(old.Prices)
	maps.DeleteFunc(kept, func(region string, _ contract.Price) bool {
		return old.ProductOf(region) != s.Standing.ProductOf(region)
	})
	s.Standing.Prices = contract.WithPrices(kept, c.Prices)
	for i, b := range c.Blocks {
		b, products := AsBooked(b, old), make(map[string]contract.Product)
		if b.Product != nil && i < contract.MaxBlocks { // any more are refused, and must not fill the memory first
			for region := range old.Shares {
				products[region] = *b.Product
			}
		}
		for _, region := range b.Except {
			delete(products, region)
		}
		maps.Copy(products, b.Products)
		s.Blocks = append(s.Blocks, contract.Block{From: unit.FromTime(b.From), To: unit.FromTime(b.To), Products: products, Shares: b.Shares, Lost: b.Lost, Prices: b.Prices})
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

// withGroups returns the regions' groups once some have been given. One that is given an empty name has none.
func withGroups(old, given map[string]string) map[string]string {
	groups := maps.Collect(maps.All(old))
	maps.Copy(groups, given)
	if maps.DeleteFunc(groups, func(_, group string) bool { return group == "" }); len(groups) == 0 {
		return nil
	}
	return groups
}

// CutOf converts a percentage, if one is given. One that no cut can be becomes one that [contract.CheckCut] refuses.
func CutOf(percent *float64) *int {
	if percent == nil {
		return nil
	}
	if cut := math.Round(*percent * 100); cut >= 0 && cut <= contract.WholeCut && math.Abs(cut-*percent*100) < 1e-6 {
		return new(int(cut))
	}
	return new(-1)
}
