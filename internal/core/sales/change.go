package sales

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// A Change is what a booking or a declaration does to one region's sale in some time. Previews, refusals and the
// audit log all tell of these, so none can miss what another names.
type Change struct {
	contract.Period
	Before, After Sale
}

func (s Sale) sold() contract.Sale { return contract.Sale{Product: s.Product, Share: s.Watts} }

func (s Sale) priced() bool { return s.Watts > 0 && s.Price != "" && s.Price != contract.NoPrice }

// changes yields the regions whose product, watts or price differ between two versions of one stretch.
func changes(before, after Stretch, yield func(Change) bool) bool {
	var regions []string
	for _, sale := range slices.Concat(before.Sales, after.Sales) {
		regions = append(regions, sale.Region)
	}
	slices.Sort(regions)
	for _, region := range slices.Compact(regions) {
		c := Change{after.Period, before.SaleOf(region), after.SaleOf(region)}
		differs := c.Before.sold() != c.After.sold() || c.Before.Price != c.After.Price
		if differs && c.Before.Watts+c.After.Watts > 0 && !yield(c) {
			return false
		}
	}
	return true
}

// Rebooked returns what changes from now on, in the times that either of two schedules has booked, if one replaces the other.
func Rebooked(old, next contract.Schedule, now unit.UTC) iter.Seq[Change] {
	old, next = old.AsSold(), next.AsSold()
	return func(yield func(Change) bool) {
		for _, pair := range old.Beside(next, now) {
			p := pair.After.Period()
			if !pair.Before.Equal(pair.After) && !changes(Stretch{Sales: Of(old.At(p.From))}, Stretch{Period: p, Sales: Of(next.At(p.From))}, yield) {
				return
			}
		}
	}
}

// Redeclared returns what a declaration would change. Where the books have only a total, or would, no region's sale can be compared.
func (h History) Redeclared(d Stretch) iter.Seq[Change] {
	next := h
	next.declared = append(slices.Clip(h.declared), d)
	return func(yield func(Change) bool) {
		for logged := range h.stretches(d.From, d.To) {
			if before, after := h.overruled(logged), next.overruled(logged); before.ByRegion() == after.ByRegion() && !changes(before, after, yield) {
				return
			}
		}
	}
}

// Loss says what a change would drop, though the declaration that makes it does not name that.
func (c Change) Loss(d Stretch) (err error) {
	if len(d.In(c.Before.Region)) == 0 && c.Before.sold() != c.After.sold() {
		err = fmt.Errorf("the books only assume that it sold %g MW then: give its share too, though it has retired", c.Before.Watts.MW())
	} else if d.SaleOf(c.Before.Region).Price == "" {
		_, err = c.Before.Price.Kept(c.Before.sold(), c.After.sold())
	}
	if err != nil {
		return fmt.Errorf("%s from %v to %v: %w", c.Before.Region, c.From, c.To, err)
	}
	return nil
}

// EndsPrice reports whether a sale that had a price is replaced by one that has none.
func (c Change) EndsPrice() bool { return c.Before.priced() && c.After.Watts > 0 && !c.After.priced() }

// OfPrice says what becomes of the price. It is empty if neither sale has one.
func (c Change) OfPrice() string {
	switch of := "the price of " + c.Before.Region; {
	case c.EndsPrice():
		return fmt.Sprintf("%s, %s, ends, and its %g MW earn nothing until they are given one", of, c.Before.Price, c.After.Watts.MW())
	case c.Before.priced() && c.After.Watts == 0:
		return fmt.Sprintf("%s, %s, ends with its sale", of, c.Before.Price)
	case !c.After.priced():
		return ""
	case c.Before.Price == c.After.Price:
		return fmt.Sprintf("%s stays %s", of, c.After.Price)
	default:
		return fmt.Sprintf("%s changes from %s to %s", of, cmp.Or(c.Before.Price, contract.NoPrice), c.After.Price)
	}
}

// Replaced describes the sale as it was.
func (c Change) Replaced() string {
	text := fmt.Sprintf("from %v to %v, %s had %g MW of %v", c.From, c.To, cmp.Or(c.Before.Region, "the fleet"), c.Before.Watts.MW(), c.Before.Product)
	if c.Before.priced() {
		text += " at " + string(c.Before.Price)
	}
	return text
}
