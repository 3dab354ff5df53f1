package contract

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"prearm/protocol/field"
	"prearm/protocol/unit"
)

const (
	// MaxLots bounds the different prices of one region's sale.
	MaxLots = 32
	// WholeCut is a [Contract.Cut] of 100%.
	WholeCut = 10_000
	million  = 1_000_000
)

// A Price is what a sale earns for each megawatt in an hour, as in "12.5 EUR". If its parts were sold at several, it
// lists them, as in "0.3 MW at 12.5 EUR + 0.1 MW at 9 EUR". It is text, so that no figure is ever rounded. The empty one is none.
type Price string

// NoPrice is given to remove a price. It is never kept.
const NoPrice Price = "none"

// A Lot is the part of a sale that has one price.
type Lot struct {
	Share unit.Watts
	// Millionths are of the currency, for a megawatt in an hour.
	Millionths int64
	Currency   string
}

var lotText = regexp.MustCompile(`^\s*(?:(\d{1,6})(?:\.(\d{1,6}))? MW at )?(\d{1,7})(?:\.(\d{1,6}))? ([A-Z]{3})\s*$`)

// Lots returns the parts of a sale of so many watts, or none if it has no price.
func (p Price) Lots(share unit.Watts) ([]Lot, error) {
	if strings.Count(string(p), "+") >= MaxLots {
		return nil, fmt.Errorf("a sale can have at most %d prices", MaxLots)
	}
	return p.BookedLots(share)
}

// BookedLots is Lots for a price that is in the books, which counts however many it has.
func (p Price) BookedLots(share unit.Watts) (lots []Lot, _ error) {
	if p == "" || p == NoPrice {
		return nil, nil
	}
	var sum unit.Watts
	for text := range strings.SplitSeq(string(p), "+") {
		m := lotText.FindStringSubmatch(text)
		if m == nil || m[1] == "" && text != string(p) {
			return nil, fmt.Errorf("price %.80q: write what a megawatt earns in an hour, with a point, at most six decimals and the currency's code, as in 12.5 EUR", p)
		}
		lot := Lot{share, millionths(m[3], m[4]), m[5]}
		if m[1] != "" {
			lot.Share = unit.Watts(millionths(m[1], m[2]))
		}
		lots, sum = append(lots, lot), sum+lot.Share
	}
	if sum != share {
		return nil, fmt.Errorf("price %q is for %g MW, and %g MW are sold: make them agree", p, sum.MW(), share.MW())
	}
	return lots, nil
}

func millionths(whole, decimals string) int64 {
	n, _ := strconv.ParseInt(whole+(decimals + "000000")[:6], 10, 64) // it has up to 13 digits
	return n
}

func writeMillionths(n int64) string {
	return strings.TrimSuffix(strings.TrimRight(fmt.Sprintf("%d.%06d", n/million, n%million), "0"), ".")
}

// PriceOf returns the price of a sale that is made of some lots.
func PriceOf(lots ...Lot) Price {
	var pooled []Lot
	for _, lot := range lots {
		if i := slices.IndexFunc(pooled, func(l Lot) bool { return l.Millionths == lot.Millionths && l.Currency == lot.Currency }); i >= 0 {
			pooled[i].Share += lot.Share
		} else {
			pooled = append(pooled, lot)
		}
	}
	parts := make([]string, len(pooled))
	for i, lot := range pooled {
		if parts[i] = writeMillionths(lot.Millionths) + " " + lot.Currency; len(pooled) > 1 {
			parts[i] = writeMillionths(int64(lot.Share)) + " MW at " + parts[i]
		}
	}
	return Price(strings.Join(parts, " + "))
}

// WithPrices returns old with some regions' prices replaced or removed.
func WithPrices(old, given map[string]Price) map[string]Price {
	prices := maps.Collect(maps.All(old))
	maps.Copy(prices, given)
	if maps.DeleteFunc(prices, func(_ string, p Price) bool { return p == "" || p == NoPrice }); len(prices) == 0 {
		return nil
	}
	return prices
}

// SamePay reports whether two contracts have the same prices and cut. Those ask nothing of homes, so [Contract.Equal] leaves them out.
func (c Contract) SamePay(other Contract) bool {
	return c.Cut == other.Cut && maps.Equal(c.Prices, other.Prices)
}

// CheckPrices says what is wrong with the prices of some shares.
func CheckPrices(prices map[string]Price, shares map[string]unit.Watts) error {
	for _, region := range slices.Sorted(maps.Keys(prices)) {
		share, sold := shares[region]
		if !sold {
			return field.Errorf("prices."+region, "%q has a price and no share: check the region's name, and give its share beside its price", region)
		}
		if _, err := prices[region].Lots(share); err != nil {
			return field.Errorf("prices."+region, "%s: %v", region, err)
		}
	}
	return nil
}

// CheckCut says what is wrong with a [Contract.Cut].
func CheckCut(cut int) error {
	if cut < 0 || cut > WholeCut {
		return field.Errorf("cut_percent", "give a cut from 0 to 100%%, with at most two decimals")
	}
	return nil
}

var groupName = regexp.MustCompile(`^[\pL\pN][\pL\pN_.-]{0,39}$`)

func checkGroups(groups map[string]string, regions []string) error {
	for _, region := range slices.Sorted(maps.Keys(groups)) {
		if !slices.Contains(regions, region) {
			return field.Errorf("groups."+region, "a group is given for the unknown region %q: the regions are %q", region, regions)
		}
		if !groupName.MatchString(groups[region]) {
			return field.Errorf("groups."+region, "%.60q is no name for a group: use up to 40 letters, digits, points and hyphens", groups[region])
		}
	}
	return nil
}
