package contract

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"prearm/protocol/field"
	"prearm/protocol/unit"
)

// Bounds on terms that can be kept.
const (
	// MinLease is longer than a Raft election plus a resend, so no plan expires during a failover.
	MinLease = 5 * time.Second
	// LeastCheckIns is how many check-in periods a lease must last.
	LeastCheckIns = 4
	// MaxLease bounds how long a plan that cannot be recalled stays in force.
	MaxLease   = time.Hour
	MinCheckIn = 500 * time.Millisecond
	MinSustain = time.Second
	MaxSustain = 4 * time.Hour
	// MaxShare is far above any reserve, and keeps sums far from overflow.
	MaxShare = 100_000 * unit.Megawatt

	// DefaultFallback is half of the limit, FallbackPercent, so that a home which is away keeps within it though its region's share is halved.
	DefaultFallback = 10
	// DefaultCover is the percentage of its own share that a region may take on for others, unless the
	// contract says otherwise. Any local grid is assumed to bear that. MaxCover allows ten times the
	// share.
	DefaultCover, MaxCover = 25, 1000
)

// NewTerms returns terms with the usual check-in period and fallback.
func NewTerms(product Product, lease, sustain time.Duration) Terms {
	checkIn := (lease / 6).Truncate(time.Millisecond)
	return Terms{Product: product, Lease: lease, CheckIn: checkIn, Sustain: sustain, Fallback: DefaultFallback}
}

// Check says why the terms cannot be safe, if they cannot.
func (t Terms) Check() error {
	switch {
	case t.Lease < MinLease:
		return field.Errorf("lease_s", "a lease of %v could run out during one failover: use %v or more", t.Lease, MinLease)
	case t.Lease > MaxLease:
		return field.Errorf("lease_s", "a lease of %v leaves plans that cannot be recalled for too long: use %v or less", t.Lease, MaxLease)
	case t.CheckIn > t.Lease/LeastCheckIns:
		return field.Errorf("check_in_s", "with a check-in every %v, a few lost packets would end a lease of %v: use %v or less", t.CheckIn, t.Lease, t.Lease/LeastCheckIns)
	case t.CheckIn < MinCheckIn:
		return field.Errorf("check_in_s", "a check-in every %v would be a storm that never ends: use %v or more", t.CheckIn, MinCheckIn)
	case t.Sustain < MinSustain || t.Sustain > MaxSustain:
		return field.Errorf("sustain_s", "a sustain time of %v is out of range: use %v to %v", t.Sustain, MinSustain, MaxSustain)
	case t.Fallback < 0 || t.Fallback > FallbackPercent:
		return field.Errorf("fallback_percent", "fallbacks of %d%% of a share are out of range, since nothing coordinates them: use 0 to %d", t.Fallback, FallbackPercent)
	}
	return nil
}

// Check says what is wrong with the contract, for a fleet with the given regions.
func (c Contract) Check(regions []string) error {
	if err := c.Terms.Check(); err != nil {
		return err
	}
	for _, region := range regions {
		if _, ok := c.Shares[region]; !ok {
			return field.Errorf("shares_w", "region %q has no share: give it one, even if it is 0", region)
		}
	}
	for _, region := range slices.Sorted(maps.Keys(c.Covers)) {
		if !slices.Contains(regions, region) {
			return field.Errorf("cover_percent."+region, "a cover is given for the unknown region %q: the regions are %q", region, regions)
		}
		if cover := c.Covers[region]; cover < 0 || cover > MaxCover {
			return field.Errorf("cover_percent."+region, "region %q has a cover of %d%% of its share: use 0 to %d", region, cover, MaxCover)
		}
	}
	return cmp.Or(checkShares(c.Shares, regions), checkProducts(c.Products, regions), checkGroups(c.Groups, regions), CheckPrices(c.Prices, c.Shares), CheckCut(c.Cut))
}

func checkProducts(products map[string]Product, regions []string) error {
	for _, region := range slices.Sorted(maps.Keys(products)) {
		if !slices.Contains(regions, region) {
			return field.Errorf("products."+region, "a product is given for the unknown region %q: the regions are %q", region, regions)
		}
	}
	return nil
}

// maxLost is more products than a region can bid for in one period.
const maxLost = 8

func checkLost(lost map[string][]Product, regions []string) error {
	for _, region := range slices.Sorted(maps.Keys(lost)) {
		if !slices.Contains(regions, region) {
			return field.Errorf("lost."+region, "unknown region %q: the regions are %q", region, regions)
		}
		if n := len(lost[region]); n == 0 || n > maxLost {
			return field.Errorf("lost."+region, "region %q has lost %d products: give 1 to %d", region, n, maxLost)
		}
	}
	return nil
}

func checkShares(shares map[string]unit.Watts, regions []string) error {
	for _, region := range slices.Sorted(maps.Keys(shares)) {
		if !slices.Contains(regions, region) {
			return field.Errorf("shares_w."+region, "unknown region %q: the regions are %q", region, regions)
		}
		if share := shares[region]; share < 0 || share > MaxShare {
			return field.Errorf("shares_w."+region, "region %q has a share of %g MW: use 0 to %g", region, share.MW(), MaxShare.MW())
		}
	}
	return nil
}

// Total sums the regions' shares.
func (c Contract) Total() unit.Watts {
	var total unit.Watts
	for _, share := range c.Shares {
		total += share
	}
	return total
}

// Equal reports whether two contracts ask for the same.
func (c Contract) Equal(other Contract) bool {
	for region := range c.Shares {
		if c.Cover(region) != other.Cover(region) {
			return false
		}
	}
	terms := c.Terms
	terms.Product = other.Product
	return terms == other.Terms && c.SameProducts(other) && maps.Equal(c.Shares, other.Shares) && maps.Equal(c.Groups, other.Groups)
}

// Within returns next, cut down so that it asks no region for more watts than c does, and lets none cover more.
// A region has c's product only if that lies below next's.
func (c Contract) Within(next Contract) Contract {
	least := Contract{Terms: next.Terms, Shares: make(map[string]unit.Watts, len(next.Shares)), Covers: map[string]int{}, Groups: next.Groups}
	for region, share := range next.Shares {
		least.Shares[region] = min(share, c.Shares[region])
		least.Covers[region] = min(next.Cover(region), c.Cover(region))
	}
	return least.WithProducts(func(region string) Product {
		if p := c.ProductOf(region); p.Below(next.ProductOf(region)) {
			return p
		}
		return next.ProductOf(region)
	})
}
