package contract

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// ContinuousPresets are the continuous products, which a region sells beside its product for dips. A grid has only one of
// them, so a fleet sells the one that its envelope names.
var ContinuousPresets = []plan.ContinuousProduct{plan.FCRN, plan.ContinentalFCR}

// maxContinuousSales is eight days of hours in 200 regions.
const maxContinuousSales = 8 * 24 * 200

// A ContinuousSale is some watts of a continuous product, which one region owes in each direction for a time.
type ContinuousSale struct {
	Period
	Region  string
	Product plan.ContinuousProduct
	Share   unit.Watts
	Price   Price `json:",omitempty"`
}

// ContinuousSales are in order of region and then of time, and no two of a region overlap. They are never changed in place.
type ContinuousSales []ContinuousSale

// Check says why a fleet with the given regions and envelope cannot book the sale, if it cannot.
func (s ContinuousSale) Check(regions []string, e plan.Envelope) error {
	if err := checkShares(map[string]unit.Watts{s.Region: s.Share}, regions); err != nil {
		return err
	}
	if s.From < 0 || s.To <= s.From || s.To > unit.LastUTC {
		return fmt.Errorf("a sale in %s runs from %v to %v: make it end after it starts, within the years 1970 to 9999", s.Region, s.From, s.To)
	}
	if _, err := s.Price.Lots(s.Share); err != nil {
		return err
	}
	if err := CheckContinuous(s.Product, e); err != nil {
		return err
	}
	if s.Share > 0 && s.Product != e.Continuous {
		return fmt.Errorf("homes would refuse %v, which their envelope does not name: the authority can allow it, with prearm envelope widen", s.Product)
	}
	return nil
}

// CheckContinuous says why no widening could let a fleet with the envelope sell a product, if none could.
func CheckContinuous(p plan.ContinuousProduct, e plan.Envelope) error {
	switch {
	case !slices.Contains(ContinuousPresets, p):
		return fmt.Errorf("name a continuous product: %v or %v", plan.FCRN, plan.ContinentalFCR)
	case e.Side != plan.Low:
		return fmt.Errorf("%v answers both ways, and this fleet answers a rise: sell it from the cluster that answers a fall", p)
	case e.Band().Nominal() != plan.Nominal:
		return fmt.Errorf("%v is for a grid at %g Hz, and this fleet's is at %g Hz", p, plan.Nominal.Hz(), e.Band().Nominal().Hz())
	}
	return nil
}

// In returns a region's sales.
func (ss ContinuousSales) In(region string) ContinuousSales {
	from, _ := slices.BinarySearchFunc(ss, region, func(s ContinuousSale, region string) int { return cmp.Compare(s.Region, region) })
	to := from
	for to < len(ss) && ss[to].Region == region {
		to++
	}
	return ss[from:to:to]
}

// At returns a region's sale at t, or else the zero sale.
func (ss ContinuousSales) At(region string, t unit.UTC) ContinuousSale {
	if rest := ss.from(region, t); len(rest) > 0 && rest[0].Region == region && rest[0].From <= t {
		return rest[0]
	}
	return ContinuousSale{}
}

// Cut returns what was sold before t, and what is from then on.
func (ss ContinuousSales) Cut(t unit.UTC) (before, after ContinuousSales) {
	for _, s := range ss {
		before, after = s.appendWithin(before, Period{s.From, t}), s.appendWithin(after, Period{t, s.To})
	}
	return before, after
}

func (s ContinuousSale) appendWithin(to ContinuousSales, p Period) ContinuousSales {
	if s.From, s.To = max(s.From, p.From), min(s.To, p.To); s.From < s.To {
		return append(to, s)
	}
	return to
}

// Below returns the times in which the sales are less than some others, each with what is then sold, which may be nothing, and no price.
func (ss ContinuousSales) Below(others ContinuousSales) (less ContinuousSales) {
	for _, other := range others {
		add := func(p Period, share unit.Watts) {
			if share < other.Share {
				less = ContinuousSale{Period: p, Region: other.Region, Product: other.Product, Share: share}.appendWithin(less, other.Period)
			}
		}
		own, from := ss.from(other.Region, other.From), other.From
		for ; len(own) > 0 && own[0].Region == other.Region && own[0].From < other.To; own = own[1:] {
			add(Period{from, own[0].From}, 0)
			add(own[0].Period, own[0].Share)
			from = own[0].To
		}
		add(Period{from, other.To}, 0)
	}
	return less
}

// from returns the sales from a region's first that ends after t, with all those of the later regions.
func (ss ContinuousSales) from(region string, t unit.UTC) ContinuousSales {
	return ss[sort.Search(len(ss), func(i int) bool { return ss[i].Region > region || ss[i].Region == region && ss[i].To > t }):]
}

// Book lays checked results over the sales. Each replaces what its region had sold for its own time, and one of no watts only
// cancels that. Results for one region and time add up, as in [Schedule.WithResults]. Nothing before now changes.
func (ss ContinuousSales) Book(results []ContinuousSale, now unit.UTC) (ContinuousSales, error) {
	byRegion := make(map[string][]ContinuousSale)
	for _, r := range results {
		byRegion[r.Region] = r.appendWithin(byRegion[r.Region], Period{now, r.To})
	}
	next := slices.DeleteFunc(slices.Clone(ss), func(s ContinuousSale) bool { return byRegion[s.Region] != nil })
	for _, r := range results { // in their order, so that every replica refuses the same one
		if own := byRegion[r.Region]; own != nil {
			booked, err := ss.In(r.Region).bookRegion(own)
			if err != nil {
				return ss, err
			}
			next, byRegion[r.Region] = append(next, booked...), nil
		}
	}
	if len(next) > maxContinuousSales {
		return ss, fmt.Errorf("that would make over %d continuous sales, which are too many: book the later days later", maxContinuousSales)
	}
	slices.SortStableFunc(next, func(a, b ContinuousSale) int { return cmp.Compare(a.Region, b.Region) })
	return next, nil
}

func (ss ContinuousSales) bookRegion(results []ContinuousSale) (booked ContinuousSales, _ error) {
	var edges []unit.UTC
	for _, s := range slices.Concat(ss, results) {
		edges = append(edges, s.From, s.To)
	}
	if edges = inOrder(edges); len(edges) > 2*MaxBlocks {
		return nil, ErrTooManyBlocks
	}
	slices.SortStableFunc(results, func(a, b ContinuousSale) int { return cmp.Compare(a.Share, b.Share) })
	for i := 1; i < len(edges); i++ {
		was, won := ss.At(results[0].Region, edges[i-1]), Result{}
		sale := was
		for _, r := range results {
			if r.From > edges[i-1] || r.To < edges[i] {
				continue
			}
			var err error
			if won, err = (Result{Region: r.Region, Share: r.Share, Price: r.Price}).plus(won, Product{}, edges[i-1]); err != nil {
				return nil, fmt.Errorf("%s has two results for %v from %v: add them up, keep one, or give each its price", r.Region, r.Product, edges[i-1])
			}
			sale = ContinuousSale{Region: r.Region, Product: r.Product, Share: won.Share, Price: won.Price}
		}
		sale, err := sale.over(was)
		if err != nil {
			return nil, fmt.Errorf("%s from %v: %w", sale.Region, edges[i-1], err)
		}
		if sale.Price != was.Price {
			if _, err := sale.Price.Lots(sale.Share); err != nil {
				return nil, fmt.Errorf("%s from %v: %w", sale.Region, edges[i-1], err)
			}
		}
		if sale.Period = (Period{edges[i-1], edges[i]}); sale.Share > MaxShare {
			return nil, checkShares(map[string]unit.Watts{sale.Region: sale.Share}, []string{sale.Region})
		}
		booked = booked.joined(sale)
	}
	return booked, nil
}

// over returns a sale that takes the place of another. If it gives no price, it has [Price.Kept] of the other's.
func (s ContinuousSale) over(was ContinuousSale) (_ ContinuousSale, err error) {
	if s.Price == "" && s.Product == was.Product {
		s.Price, err = was.Price.Kept(Sale{Share: was.Share}, Sale{Share: s.Share})
	}
	return s, err
}

// With returns one region's sales, with another in the place of those of its time, even if that is past.
func (ss ContinuousSales) With(s ContinuousSale) ContinuousSales {
	with, rest := ss.Cut(s.From)
	under, after := rest.Cut(s.To)
	lay := func(p Period, was ContinuousSale) {
		if piece, _ := s.over(was); p.From < p.To {
			piece.Period = p
			with = with.joined(piece)
		}
	}
	from := s.From
	for _, was := range under {
		lay(Period{from, was.From}, ContinuousSale{})
		lay(was.Period, was)
		from = was.To
	}
	lay(Period{from, s.To}, ContinuousSale{})
	return append(with, after...)
}

// joined appends a sale, or lengthens the last if the sale only continues it.
func (ss ContinuousSales) joined(s ContinuousSale) ContinuousSales {
	if s.Price == NoPrice {
		s.Price = ""
	}
	if s.Share == 0 {
		return ss
	}
	if n := len(ss); n > 0 && ss[n-1] == (ContinuousSale{Period{ss[n-1].From, s.From}, s.Region, s.Product, s.Share, s.Price}) {
		ss[n-1].To = s.To
		return ss
	}
	return append(ss, s)
}
