package cli

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

	"prearm/internal/core/pay"
	"prearm/protocol/contract"
)

// A column is taken for the price that is paid only if every word of its heading is understood. Markets' files also have
// bids, forecasts and the prices of energy, under more names than a list could hold.

const (
	paidWords = `(settlement|capacity|clearing|cleared|marginal|accepted|awarded|procurement|auction|availability|reserve|unit|paid|kapacitets|kapasiteetti)*`
	unitWords = `(in|per|mw|h|hr|hour|kr|\$)*`
)

// These match what [bare] leaves.
var (
	priceHeading = regexp.MustCompile(`price|pris|hinta|per[kmg]w|^[kmg]wh?$`)
	paidHeading  = regexp.MustCompile(`^` + unitWords + paidWords + `((price|pris|hinta)(amount)?)?` + unitWords + `$`)
	// A unitHeading's cells give the currency, or what the price is for.
	unitHeading = regexp.MustCompile(`^((price)?(currency|valuta|valuutta)(code|unit)?|price(measure)?unit)(name)?$`)
	unitCell    = regexp.MustCompile(`^` + unitWords + `$`)
	perMW       = regexp.MustCompile(`mw`)
	perMWHour   = regexp.MustCompile(`mw(per)?h`)
)

// These find a word in a heading that the user has chosen, which may have any others.
var (
	otherAmount = wordOf(`[kg]wh?|[kmt](eur|sek|nok|dkk|gbp|usd|kr|\p{Sc})|cents?|ct?|p|pence|[oöø]re|thousands?|000`)
	otherPeriod = wordOf(`\d+ ?(h|min)\pL*|days?|dag|dygn|weeks?|vecka|months?|years?|isp|mtu|blocks?|periods?`)
)

func wordOf(pattern string) *regexp.Regexp {
	return regexp.MustCompile(`(?i)(^|[^\pL\pN])(` + pattern + `)($|[^\pL\pN])`)
}

var (
	// currencyWord finds a code or a sign. The signs that several currencies share say nothing.
	currencyWord  = regexp.MustCompile(`\p{Sc}|\pL+`)
	currencySigns = map[string]string{"€": "EUR", "EURO": "EUR", "£": "GBP"}
	camelSeam     = regexp.MustCompile(`(\p{Ll}{2})(\p{Lu})`)
)

// legible returns a text in UTF-8. Spreadsheets still save the signs of money, and the space between thousands, in Windows-1252.
func legible(text string) string {
	if !utf8.ValidString(text) {
		text, _ = charmap.Windows1252.NewDecoder().String(text) // it has a character for every byte
	}
	return strings.TrimSpace(text)
}

// bare returns a text as plainHeading does, but without the currencies that it names. A code must be in capitals, or be a usual one.
func bare(text string) (rest string, codes []string) {
	rest = currencyWord.ReplaceAllStringFunc(camelSeam.ReplaceAllString(legible(text), "$1 $2"), func(word string) string {
		code := strings.ToUpper(word)
		usual := slices.Contains([]string{"EUR", "SEK", "NOK", "DKK", "GBP", "USD"}, code)
		if sign := currencySigns[code]; sign != "" {
			code = sign
		} else if !usual && (code != word || len(code) != 3 || pay.CheckCurrency(contract.Price("0 "+code)) != nil) {
			return word
		}
		codes = append(codes, code)
		return ""
	})
	return plainHeading(rest), codes
}

// currencyIn returns the one currency that a price's texts name. Those are its heading, and what its row says beside the figure.
func currencyIn(heading string, said []string, given string) (string, error) {
	_, codes := bare(heading)
	for _, text := range said {
		rest, own := bare(strings.ToUpper(legible(text)))
		if codes = append(codes, own...); !unitCell.MatchString(rest) {
			return "", fmt.Errorf("%q is no currency, or is not for a megawatt in an hour: write the price as 12.5 EUR", legible(text))
		}
	}
	if given != "" {
		codes = append(codes, given)
	}
	slices.Sort(codes)
	switch codes = slices.Compact(codes); {
	case len(codes) == 0:
		return "", errNoCurrency
	case len(codes) > 1:
		return "", fmt.Errorf("the price is said to be in %s: make its cell, its heading, the currency's column and --currency agree", strings.Join(codes, " and in "))
	}
	all, _ := bare(strings.Join(said, " ") + " " + heading)
	if crown := slices.Contains([]string{"SEK", "NOK", "DKK", "ISK"}, codes[0]); !crown && inCrowns.MatchString(strings.Join(said, " ")+" "+heading) ||
		!strings.HasSuffix(codes[0], "D") && strings.Contains(all, "$") {
		return "", fmt.Errorf("the price is in kr or $, and so not in %s: give its own currency", codes[0])
	}
	return codes[0], nil
}

var inCrowns = wordOf(`kr`)
