package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/internal/core/pay"
	"prearm/protocol/contract"
)

// A priceForm is what the user has said of the prices in an auction's results.
type priceForm struct {
	column, currency string
	// per is the time for which a megawatt earns the price, or perRow.
	per  time.Duration
	skip bool
	// unkept says that the cluster would refuse any price.
	unkept bool
}

// perRow says that each price is for the whole of its row. A block is an hour longer or shorter when the clocks change.
const perRow time.Duration = -1

func (p *priceForm) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&p.column, "price-column", "", "the `HEADING` of the price that is paid, if that is not plain")
	cmd.Flags().Func("currency", "the prices' `CODE`, such as EUR, if the file does not give it", func(code string) error {
		p.currency = strings.ToUpper(strings.TrimSpace(code))
		return pay.CheckCurrency(contract.Price("0 " + p.currency))
	})
	cmd.Flags().Func("price-per", "the `TIME` for which a megawatt earns the price, such as 1h or 24h, or row for the whole of its row", func(text string) (err error) {
		if text == "row" {
			p.per = perRow
		} else if p.per, err = time.ParseDuration(text); err != nil || p.per < time.Minute {
			return errors.New("give a time such as 1h, or the word row")
		}
		return nil
	})
	cmd.Flags().BoolVar(&p.skip, "no-prices", false, "book the megawatts alone")
}

var (
	// priceCell parts a figure from the words on each side of it. In the Nordic countries a whole amount may end in a dash.
	priceCell     = regexp.MustCompile(`^([\pL\p{Sc}\pZ]*|\pL+\.\pZ*)(\d(?:[\d.,'’\pZ]*\d)?|[.,]\d+)(?:[:,]-|[.,])?([\pL\p{Sc}\pZ/.]*)$`)
	groupedNumber = map[string]*regexp.Regexp{
		".": regexp.MustCompile(`^(\d*|[1-9]\d{0,2}(?:[,'’\pZ]\d{3})+)(?:\.(\d*))?$`),
		",": regexp.MustCompile(`^(\d*|[1-9]\d{0,2}(?:[.'’\pZ]\d{3})+)(?:,(\d*))?$`),
	}
	notDigit = regexp.MustCompile(`\D`)
)

// A priceReader takes the prices of a file that has been read.
type priceReader struct {
	priceForm
	heading string
	// place is the price's in a row, or -1, and unitPlaces are those of the cells that say what it is in.
	place      int
	unitPlaces []int
	// marks has the decimal marks that the file shows.
	marks map[string]bool
	// guessed says that only the separator suggests those. That is too little to take a mark for one of thousands.
	guessed bool
}

var (
	errNoCurrency = errors.New("nothing says in which currency the price is: add one, or --currency, as in --currency EUR")
	errNoColumn   = errors.New("give the heading of just one of the columns")
)

// price gives the results their prices. If any is in doubt, it gives none and notes why: the megawatts are sold all the same,
// and must be armed. It then refuses only a file that cannot be booked without them.
func (f *resultsReader) price(file *csvInput) error {
	p := priceReader{priceForm: f.prices}
	err := p.findColumns(file)
	if errors.Is(err, errNoColumn) {
		return err
	} else if err == nil && p.place >= 0 && p.unkept {
		err = errors.New("the cluster keeps none yet: book the file again after prearm cluster commit-upgrade")
	} else if err == nil && p.place >= 0 {
		err = p.readAll(f, file)
	}
	if err != nil {
		f.unpriced = fmt.Errorf("no price is booked: %w", err)
	}
	f.checkSeveral(file, err)
	return nil
}

func (p *priceReader) readAll(f *resultsReader, file *csvInput) (err error) {
	figures, prices := slices.Clone(f.volumes), make([]contract.Price, len(f.won))
	for _, row := range f.won {
		if parts := priceCell.FindStringSubmatch(legible(row.cells[p.place])); parts != nil {
			figures = append(figures, parts[2])
		}
	}
	p.marks, p.guessed = marksOf(figures, file.separator)
	for i, row := range f.won {
		if prices[i], err = p.read(row.cells, &f.results[row.result]); err != nil {
			return fmt.Errorf("on line %d, %w", file.lines[row.taken], err)
		}
	}
	for i, row := range f.won {
		f.results[row.result].Price = prices[i]
	}
	for _, place := range append(p.unitPlaces, p.place) {
		file.ignored = slices.DeleteFunc(file.ignored, func(h string) bool { return h == file.headings[place] })
	}
	return nil
}

func (p *priceReader) findColumns(file *csvInput) error {
	var paid, all []string
	for place, h := range file.headings {
		switch rest, codes := bare(h); {
		case !slices.Contains(file.ignored, h):
		case unitHeading.MatchString(rest):
			p.unitPlaces = append(p.unitPlaces, place)
		case p.column != "":
			if plainHeading(legible(h)) == plainHeading(p.column) {
				paid = append(paid, h)
			}
		case priceHeading.MatchString(rest) && (codes != nil || !strings.HasPrefix(rest, "mw")):
			if all = append(all, legible(h)); paidHeading.MatchString(rest) {
				paid = append(paid, h)
			}
		}
	}
	switch p.place = -1; {
	case p.skip, p.column == "" && all == nil:
		return nil
	case p.column != "" && len(paid) != 1:
		return fmt.Errorf("--price-column %q: %w %q", p.column, errNoColumn, file.ignored)
	case len(paid) != 1:
		return fmt.Errorf("it is not plain which of the columns %q is paid for the reserve, if any: name it with --price-column", all)
	case otherAmount.MatchString(legible(paid[0])):
		return fmt.Errorf("the column %q is in another unit: give the prices in whole currency for a megawatt", legible(paid[0]))
	}
	p.heading, p.place = legible(paid[0]), slices.Index(file.headings, paid[0])
	return nil
}

// read returns the price of a row, which may have none.
func (p *priceReader) read(cells []string, r *api.Result) (contract.Price, error) {
	cell := legible(cells[p.place])
	if isGap(cell) {
		return "", nil
	}
	parts := priceCell.FindStringSubmatch(cell)
	if parts == nil || len(cell) > 60 {
		return "", fmt.Errorf("%q is no price: write one such as 12.5, and nothing under 0, or empty the cell", cell)
	}
	said := []string{parts[1], parts[3]}
	for _, place := range p.unitPlaces {
		said = append(said, cells[place])
	}
	code, err := currencyIn(p.heading, said, p.currency)
	if err != nil {
		return "", err
	}
	per, err := p.periodOf(said, r.To.Sub(r.From))
	if err != nil {
		return "", err
	}
	millionths, err := p.figure(parts[2])
	if err != nil {
		return "", err
	}
	hourly := millionths.Mul(millionths, big.NewRat(int64(time.Hour), int64(per)))
	whole, _ := new(big.Int).SetString(hourly.FloatString(0), 10) // a spreadsheet may have added noise after the sixth decimal
	if whole.Cmp(big.NewInt(1e13)) >= 0 {
		return "", fmt.Errorf("%q is too high: a megawatt must earn under ten million in an hour", cell)
	}
	return contract.PriceOf(contract.Lot{Millionths: whole.Int64(), Currency: code}), nil
}

// periodOf returns the time for which a megawatt earns the price of a row that lasts so long.
func (p *priceReader) periodOf(said []string, lasts time.Duration) (time.Duration, error) {
	all, _ := bare(p.heading + " " + strings.Join(said, " "))
	switch {
	case p.per == perRow:
		return lasts, nil
	case p.per != 0:
		return p.per, nil
	case otherPeriod.MatchString(p.heading):
		return 0, fmt.Errorf("%q may not be for an hour: say for how long it is, as in --price-per 24h, or --price-per row", p.heading)
	case lasts != time.Hour && perMW.MatchString(all) && !perMWHour.MatchString(all):
		return 0, fmt.Errorf("a price for a megawatt could be for an hour, or for the row's %v: add --price-per 1h, or --price-per row", lasts)
	}
	return time.Hour, nil
}

// figure returns a number's millionths. If it can be read with either decimal mark, the file must show which it uses.
func (p *priceReader) figure(number string) (*big.Rat, error) {
	readings := make(map[string]*big.Rat)
	for mark, form := range groupedNumber {
		if m := form.FindStringSubmatch(number); m != nil {
			readings[mark], _ = new(big.Rat).SetString("0" + notDigit.ReplaceAllString(m[1], "") + "." + m[2] + "0e6")
		}
	}
	point, comma := readings["."], readings[","]
	switch {
	case point == nil && comma == nil:
		return nil, fmt.Errorf("%q is no price: write one such as 12.5", number)
	case point == nil || comma == nil || point.Cmp(comma) == 0:
		return cmp.Or(point, comma), nil
	case p.marks["."] == p.marks[","], p.guessed && !p.marks[number[strings.IndexAny(number, ".,"):][:1]]:
		return nil, fmt.Errorf("the price %q could have decimals or thousands: write it with four decimals, or with no mark", number)
	case p.marks["."]:
		return point, nil
	}
	return comma, nil
}

// checkSeveral refuses the rows that would be added to another's sale by mistake, or that cannot be for want of a price.
func (f *resultsReader) checkSeveral(file *csvInput, unpriced error) {
	rows, starts, several := make(map[string]int), make(map[string]resultRow), false
	for _, row := range f.won {
		r, line := f.results[row.result], file.lines[row.taken]
		start, text := fmt.Sprint(r.Region, r.From.Unix(), f.continuous[row.result]), fmt.Sprint(r.From.Unix(), row.cells)
		first, shared := starts[start]
		earlier, repeated := rows[text]
		switch other := f.results[first.result]; {
		case len(file.bad) >= maxBadLines, !shared, r.Product != nil && other.Product != nil && *r.Product != *other.Product:
		case repeated:
			file.addBadLine(line, fmt.Sprintf("this row repeats line %d: if they are two sales, add them up or give each its bid's id", earlier))
		case r.Price == "" || other.Price == "":
			file.addBadLine(line, fmt.Sprintf("line %d is for the same time, and two results add up only if each has a price: %v", file.lines[first.taken], cmp.Or(unpriced, f.whyNoPrice(file))))
			return
		}
		several = several || shared
		rows[text], starts[start] = line, row
	}
	if several && f.twice >= 1 {
		file.addBadLine(file.lines[f.twice-1], "this hour occurs twice, and the file has several sales in an hour, so their order does not say which is meant: give each time its offset, or number the hours")
	}
}

func (f *resultsReader) whyNoPrice(file *csvInput) error {
	if !f.prices.skip && len(file.ignored) > 0 && !slices.ContainsFunc(f.results, func(r api.Result) bool { return r.Price != "" }) {
		return fmt.Errorf("none of the columns %q is headed price, so name it with --price-column, or add the rows up", file.ignored)
	}
	return errors.New("give both, or add the rows up")
}

// printWorth says what some results would earn in full, so that a price that was misread shows at once.
func printWorth(t table, results []api.Result) {
	worth, unpriced := make(map[string]*big.Rat), 0
	for _, r := range results {
		lots, _ := r.Price.Lots(r.Share) // the cluster has taken it
		if lots == nil && r.Share > 0 {
			unpriced++
		}
		for _, lot := range lots {
			own := new(big.Rat).Mul(big.NewRat(lot.Millionths, 1e6), big.NewRat(int64(lot.Share), 1e6))
			own.Mul(own, big.NewRat(int64(r.To.Sub(r.From)), int64(time.Hour)))
			worth[lot.Currency] = own.Add(own, cmp.Or(worth[lot.Currency], new(big.Rat)))
		}
	}
	for _, code := range slices.Sorted(maps.Keys(worth)) {
		t.line("held in full, these sales earn %s %s", worth[code].FloatString(2), code)
	}
	if len(worth) > 0 && unpriced > 0 {
		t.line("no price is given in %d of the rows", unpriced)
	}
}
