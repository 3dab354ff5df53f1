package contract

import (
	"cmp"
	"maps"
	"slices"
)

// ProductOf returns the product that a region sells.
func (c Contract) ProductOf(region string) Product {
	if p, own := c.Products[region]; own {
		return p
	}
	return c.Product
}

// TermsOf returns the terms of a region's plans.
func (c Contract) TermsOf(region string) Terms { return c.Under(c.ProductOf(region)) }

// Under returns the terms with another product, whose endurance, if it has one, is then the sustain time.
func (t Terms) Under(p Product) Terms {
	t.Product, t.Sustain = p, cmp.Or(p.Endurance, t.Sustain)
	return t
}

// WithProducts returns the contract with the product that of gives for each region. Its Product is one that some region sells.
func (c Contract) WithProducts(of func(region string) Product) Contract {
	regions := slices.Sorted(maps.Keys(c.Shares))
	if len(regions) > 0 && !slices.ContainsFunc(regions, func(region string) bool { return of(region) == c.Product }) {
		c.Product = of(regions[0])
	}
	c.Products = nil
	for _, region := range regions {
		if p := of(region); p != c.Product {
			if c.Products == nil {
				c.Products = make(map[string]Product)
			}
			c.Products[region] = p
		}
	}
	return c
}

// SameProducts reports whether every region sells the same product in both contracts.
func (c Contract) SameProducts(other Contract) bool {
	if len(c.Products)+len(other.Products) == 0 {
		return c.Product == other.Product
	}
	for region := range c.Shares {
		if c.ProductOf(region) != other.ProductOf(region) {
			return false
		}
	}
	return true
}

// Mixed reports whether regions sell different products.
func (c Contract) Mixed() bool {
	return len(c.Products) > 0 && len(c.WithProducts(c.ProductOf).Products) > 0
}
