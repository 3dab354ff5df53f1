// Package sales is the ledger of what each region has sold. Scores, availability and pay are all worked out from its rows,
// and never from what homes report. See journal/ledger-of-sales.md.
package sales

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// A Sale is some watts of one product in one region.
type Sale struct {
	// Region is empty if only the fleet's total is known.
	Region string `json:",omitempty"`
	// Lot tells apart the sales that a region has side by side. They add up.
	Lot string `json:",omitempty"`
	// Group names the regions that a buyer scores together, and that may cover for each other.
	Group string `json:",omitempty"`
	Duty
	// Cover is the percentage of its watts that the region may take on for others, or [Unstated].
	Cover int `json:",omitempty"`
	// CoverAssumed says that nothing records the cover of this time, so that Cover is a later one. No row has it.
	CoverAssumed bool           `json:",omitempty"`
	Price        contract.Price `json:",omitempty"`
	// Cut is as in a contract, or [Unstated].
	Cut int `json:",omitempty"`
	// PayAssumed says that the price or the cut is from before or after a time that was forgotten. No row has it.
	PayAssumed bool `json:",omitempty"`
}

// Unstated is the cover or the cut of a declared sale that gives none.
const Unstated = -1

// A Duty is what a sale asks of homes.
type Duty struct {
	Product contract.Product `json:",omitzero"`
	// Endurance is the product's own, or else the sustain time that it was sold with. It is zero if that is not known.
	Endurance time.Duration `json:",omitempty"`
	Watts     unit.Watts    `json:",omitempty"`
}

// Of returns a contract's sales, in order of region.
func Of(c contract.Contract) (sales []Sale) {
	for _, region := range slices.Sorted(maps.Keys(c.Shares)) {
		terms := c.TermsOf(region)
		sales = append(sales, Sale{
			Region: region, Group: c.Groups[region], Duty: Duty{terms.Product, terms.Sustain, c.Shares[region]}, Cover: c.Cover(region), Price: c.Prices[region], Cut: c.Cut,
		})
	}
	return sales
}

// A Source says how sales are known, if the log does not record them.
type Source string

// The sources.
const (
	Assumed  Source = "assumed"  // from the schedule as it was before a restore or an accepted loss
	Declared Source = "declared" // by the authority
)

// A Stretch is a time in which no sale begins or ends.
type Stretch struct {
	contract.Period
	// Sales are in order of region, and then of lot. There are none before the cluster began.
	Sales  []Sale
	Source Source `json:",omitempty"`
	// Product is the one that the fleet goes by: the contract's own, if any region sells that.
	Product contract.Product `json:",omitzero"`
	// Lease and Sustain are those that the log has for the time, whatever was declared.
	Lease, Sustain time.Duration `json:",omitempty"`
}

// Total returns the sum of the sales.
func (s Stretch) Total() (total unit.Watts) {
	for i := range s.Sales {
		total += s.Sales[i].Watts
	}
	return total
}

// ByRegion reports whether the sales name their regions.
func (s Stretch) ByRegion() bool { return len(s.Sales) > 0 && s.Sales[0].Region != "" }

// In returns a region's sales.
func (s Stretch) In(region string) []Sale {
	from := sort.Search(len(s.Sales), func(i int) bool { return s.Sales[i].Region >= region })
	return s.Sales[from:sort.Search(len(s.Sales), func(i int) bool { return s.Sales[i].Region > region })]
}

// SaleOf returns a region's first sale. If it has none, that is no watts of the fleet's product.
func (s Stretch) SaleOf(region string) Sale {
	if own := s.In(region); len(own) > 0 {
		return own[0]
	}
	return Sale{Region: region, Duty: Duty{Product: s.Product, Endurance: s.duty().Endurance}}
}

// duty returns the fleet's product, and the total of all the sales.
func (s Stretch) duty() Duty {
	d := Duty{Product: s.Product, Watts: s.Total()}
	if i := slices.IndexFunc(s.Sales, func(sale Sale) bool { return sale.Product == s.Product }); i >= 0 {
		d.Endurance = s.Sales[i].Endurance
	}
	return d
}

// led returns the stretch with a product for the fleet that some region sells.
func (s Stretch) led() Stretch {
	if len(s.Sales) > 0 && !slices.ContainsFunc(s.Sales, func(sale Sale) bool { return sale.Product == s.Product }) {
		s.Product = s.Sales[0].Product
	}
	return s
}

// pool adds sales to duties, of which there is one for each product and endurance.
func pool(duties []Duty, sales []Sale) []Duty {
	for _, sale := range sales {
		if i := slices.IndexFunc(duties, func(d Duty) bool { return d.Product == sale.Product && d.Endurance == sale.Endurance }); i >= 0 {
			duties[i].Watts += sale.Watts
		} else {
			duties = append(duties, sale.Duty)
		}
	}
	return duties
}

// asksTheSame reports whether two stretches ask the same of each region, or of the fleet if either has only its total.
func (s Stretch) asksTheSame(other Stretch) bool {
	if !s.ByRegion() || !other.ByRegion() {
		return slices.Equal(pool(nil, s.Sales), pool(nil, other.Sales))
	}
	return slices.EqualFunc(s.Sales, other.Sales, func(a, b Sale) bool { return a.compare(&b) == 0 && a.Duty == b.Duty })
}

// PaidLike reports whether two stretches differ in nothing but times, leases and endurances.
func (s Stretch) PaidLike(other Stretch) bool {
	return s.Source == other.Source && s.Product == other.Product && slices.EqualFunc(s.Sales, other.Sales, func(a, b Sale) bool {
		a.Endurance = b.Endurance
		return a == b
	})
}

func (s *Sale) compare(other *Sale) int {
	return cmp.Or(cmp.Compare(s.Region, other.Region), cmp.Compare(s.Lot, other.Lot))
}
