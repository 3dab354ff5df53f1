package pay

import (
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/currency"

	"prearm/protocol/contract"
	"prearm/protocol/field"
)

// CheckCurrency refuses a price whose currency does not exist.
func CheckCurrency(p contract.Price) error {
	for lot := range strings.SplitSeq(string(p), "+") {
		if words := strings.Fields(lot); len(words) > 1 {
			if _, err := currency.ParseISO(words[len(words)-1]); err != nil {
				return fmt.Errorf("there is no currency %.20q: give its code, such as EUR or SEK", words[len(words)-1])
			}
		}
	}
	return nil
}

// CheckCurrencies does the same for each region's.
func CheckCurrencies(prices map[string]contract.Price) error {
	for _, region := range slices.Sorted(maps.Keys(prices)) {
		if err := CheckCurrency(prices[region]); err != nil {
			return field.Wrap("prices."+region, err)
		}
	}
	return nil
}

// decimalsOf returns how many a currency's minor unit has.
func decimalsOf(code string) int {
	unit, _ := currency.ParseISO(code) // one that is not known has two
	decimals, _ := currency.Standard.Rounding(unit)
	return decimals
}

// appendAmount writes so many of a minor unit in the major one.
func appendAmount(b []byte, minor int64, decimals int) []byte {
	if minor < 0 {
		b, minor = append(b, '-'), -minor
	}
	start := len(b)
	for b = strconv.AppendInt(b, minor, 10); len(b)-start <= decimals; {
		b = slices.Insert(b, start, '0')
	}
	if decimals == 0 {
		return b
	}
	return slices.Insert(b, len(b)-decimals, '.')
}

const (
	// Until it is rounded, money is counted in motes, of which a minor unit has so many.
	motes = 1_000_000_000_000
	// half rounds to the nearest minor unit. It has a little more, for the motes that divisions have dropped from an exact half.
	half = motes/2 + motes/100_000
)

// scale returns x × by ÷ over, rounded down.
func scale(x *big.Int, by, over int64) *big.Int {
	product := new(big.Int).Mul(x, big.NewInt(by))
	return product.Quo(product, big.NewInt(over))
}

// rounded returns some motes in minor units.
func rounded(x *big.Int) int64 { return scale(new(big.Int).Add(x, big.NewInt(half)), 1, motes).Int64() }

// worth returns the motes that a lot earns, if so many watt-milliseconds of its whole sale are paid for.
func worth(lot contract.Lot, sale, wattMillis int64) *big.Int {
	x := new(big.Int).Mul(big.NewInt(wattMillis), big.NewInt(lot.Millionths))
	for range decimalsOf(lot.Currency) {
		x.Mul(x, big.NewInt(10))
	}
	return scale(x, int64(lot.Share), sale*millisPerHour) // a million watts, and a millionth, cancel the motes
}
