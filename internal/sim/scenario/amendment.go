package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// An Amendment changes the contract while the fleet runs. What it leaves out
// stays as it was.
type Amendment struct {
	At time.Duration `yaml:"at"`
	// For, unless zero, makes it a delivery block, which is booked at time zero
	// and must start and end by itself.
	For     time.Duration      `yaml:"for,omitempty"`
	Product *contract.Product  `yaml:"product,omitempty"`
	MW      map[string]float64 `yaml:"mw,omitempty"`
	// Products are for single regions. Product is for all.
	Products map[string]contract.Product `yaml:"products,omitempty"`
	// StandDown names regions that the operator disarms, and arms again after For. It is then no block.
	StandDown []string `yaml:"stand_down,omitempty,flow"`
}

// A Sale is what is sold from one time on.
type Sale struct {
	At      time.Duration
	Product contract.Product
	Shares  map[string]unit.Watts
	// Products has every region's.
	Products map[string]contract.Product
	// Until is when a block ends, and zero for a standing contract.
	Until time.Duration
	// StandDown names the regions whose shares are 0 until then because they are disarmed.
	StandDown []string
}

// undoes reports whether s follows the change last, and sells again just what was sold before it. None may be a block.
func (s Sale) undoes(last, before Sale) bool {
	return s.At > last.At && s.Until+last.Until+before.Until == 0 && maps.Equal(s.Products, before.Products) && maps.Equal(s.Shares, before.Shares)
}

// Sales returns the first contract, and then the contract that results from each amendment.
func (s *Scenario) Sales() []Sale {
	standing := Sale{Product: s.Contract.Product, Shares: map[string]unit.Watts{}, Products: map[string]contract.Product{}}
	for _, r := range s.Regions {
		standing.Shares[r.Name] = r.Share()
		standing.Products[r.Name] = *cmp.Or(r.Product, &s.Contract.Product)
	}
	sales := []Sale{standing}
	for _, a := range s.Amendments {
		sale := Sale{At: a.At, Product: standing.Product, Shares: maps.Clone(standing.Shares), Products: maps.Clone(standing.Products)}
		if a.Product != nil {
			sale.Product = *a.Product
			for region := range sale.Products {
				sale.Products[region] = sale.Product
			}
		}
		maps.Copy(sale.Products, a.Products)
		for region, mw := range a.MW {
			sale.Shares[region] = unit.FromMW(mw)
		}
		sale.StandDown = a.StandDown
		for _, region := range a.StandDown {
			sale.Shares[region] = 0
		}
		if a.For > 0 {
			sale.Until = a.At + a.For
		} else {
			standing = sale
		}
		sales = append(sales, sale)
	}
	return sales
}

// Products returns every product that is ever sold, once each.
func (s *Scenario) Products() (products []contract.Product) {
	for _, sale := range s.Sales() {
		for _, r := range s.Regions {
			if p := sale.Products[r.Name]; !slices.Contains(products, p) {
				products = append(products, p)
			}
		}
	}
	return products
}

// Band returns that of a fleet which is founded to sell them.
func (s *Scenario) Band() (band plan.Band) {
	for _, p := range s.Products() {
		band = max(band, plan.BandOf(p.Rules.Reach()))
	}
	return band
}

func (a Amendment) scaled(factor float64) Amendment {
	a.MW = maps.Clone(a.MW)
	for region, mw := range a.MW {
		a.MW[region] = unit.FromMW(mw * factor).MW()
	}
	return a
}

// reviewAmendments checks the amendments. Changes must be a lease apart, so that the checker can tell
// which contract applies. One that only undoes the last may come sooner, since it brings no third contract.
func (s *Scenario) reviewAmendments(r *review) {
	var free time.Duration
	sales := s.Sales()
	for i, a := range s.Amendments {
		key, lease := fmt.Sprintf("amendments[%d]", i), s.Contract.Lease
		r.need(a.At >= free || i > 0 && sales[i+1].undoes(sales[i], sales[i-1]), key+".at", "a change may take a lease, so this one can come at %v or later", free)
		r.need(a.At <= s.Duration, key+".at", "%v is outside the run, which lasts %v", a.At, s.Duration)
		r.need(a.For == 0 || a.For >= lease, key+".for", "make a block last at least one lease, %v", lease)
		for _, region := range slices.Sorted(maps.Keys(a.MW)) {
			r.need(s.Region(region) >= 0, key+".mw", "there is no region %q", region)
			r.need(within(a.MW[region], 0, 1e6), key+".mw", "%v is not a share: give megawatts, zero or more", a.MW[region])
		}
		for _, region := range slices.Sorted(maps.Keys(a.Products)) {
			r.need(s.Region(region) >= 0, key+".products", "there is no region %q", region)
		}
		for _, region := range a.StandDown {
			r.need(s.Region(region) >= 0, key+".stand_down", "there is no region %q", region)
			r.need(a.For > 0 && a.Product == nil && len(a.MW)+len(a.Products) == 0, key+".stand_down", "give it only at and for")
		}
		free = a.At + a.For + lease
	}
}
