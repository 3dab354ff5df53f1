package pay

import (
	"cmp"
	"maps"
	"math/big"
	"slices"
	"time"

	"prearm/api"
	"prearm/internal/core/earnings"
	"prearm/internal/core/fleet"
	"prearm/internal/core/sales"
	"prearm/internal/core/settlement"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// Caveats say why an amount may not be the last word.
type Caveats uint8

// The caveats, in the order of their names.
const (
	Open Caveats = 1 << iota
	Estimated
	Undecided
	Unpriced
	Forgotten
)

// Names returns them as the API does.
func (c Caveats) Names() (names []string) {
	for i, name := range []string{"open", "estimated", "undecided", "unpriced", "forgotten"} {
		if c&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// A Line is what a region earned with one product on one day, in one currency. What was sold at no price has no currency.
type Line struct {
	Region, Day, Product, Currency string
	Caveats                        Caveats
	// gross is in motes, and net is the homes' part of it.
	gross, net big.Int
	// payable is in watt-milliseconds.
	payable  int64
	decimals int
}

// AppendAmount writes so many of the line's minor unit, or nothing if it has no currency.
func (l *Line) AppendAmount(b []byte, minor int64) []byte {
	if l.Currency == "" {
		return b
	}
	return appendAmount(b, minor, l.decimals)
}

// Amounts returns the line's revenue and the aggregator's cut of it, in minor units.
func (l *Line) Amounts() (revenue, cut int64) {
	revenue = rounded(&l.gross)
	return revenue, revenue - rounded(&l.net)
}

// PayableWh returns what the line's revenue is for.
func (l *Line) PayableWh() int64 { return l.payable / millisPerHour }

// A pot is what a region's homes have earned together, in a time within one hour for which its sale stayed the same.
type pot struct {
	settlement.Span
	sale sales.Sale
	// held and paid are in watt-milliseconds.
	held, paid int64
	// awaited says that homes are still sending their tallies of it.
	awaited bool
	// nets has the homes' motes, by the place of their line.
	nets map[int]*big.Int
}

// Takings are a region's money in a month.
type Takings struct {
	// Lines are in order of day.
	Lines []*Line
	pots  []pot
}

// A purse has the motes and the watt-milliseconds of each currency, and under "" the latter of what has no price.
type purse map[string]coins

type coins struct {
	motes      *big.Int
	wattMillis int64
}

func (p purse) add(currency string, more *big.Int, wattMillis int64) {
	had := p[currency]
	p[currency] = coins{new(big.Int).Add(cmp.Or(had.motes, new(big.Int)), more), had.wattMillis + wattMillis}
}

// A till prices sales, and reads each price once.
type till map[sales.Sale][]contract.Lot

// ring adds what so much of a sale earns. Each of its lots has a like part.
func (t till) ring(p purse, sale sales.Sale, wattMillis int64) {
	lots, read := t[sale]
	if !read {
		lots, _ = sale.Price.BookedLots(sale.Watts) // it was checked when it was booked
		t[sale] = lots
	}
	if lots == nil {
		p.add("", new(big.Int), wattMillis)
	}
	for _, lot := range lots {
		p.add(lot.Currency, worth(lot, int64(sale.Watts), wattMillis), portion(wattMillis, int64(lot.Share), int64(sale.Watts)))
	}
}

// Priced reports whether any of the month's sales has a price.
func (r *Reckoning) Priced() bool {
	return slices.ContainsFunc(r.stretches, func(s stretch) bool {
		return slices.ContainsFunc(s.sale.Sales, func(sale sales.Sale) bool { return sale.Price != "" })
	})
}

// Takings returns each region's, in the order of Regions. The days are those of a time zone. If regions are named, the others have none.
func (r *Reckoning) Takings(zone *time.Location, only ...string) []Takings {
	all, prices := make([]Takings, len(r.Regions)), make(till)
	for n := range r.stretches {
		s := &r.stretches[n]
		step := int(s.From.Sub(r.stretches[0].From) / r.step)
		day, start := s.From.Time().In(zone).Format(time.DateOnly), r.stretches[0].From.Add(time.Duration(step)*r.step)
		open := r.openIn(settlement.Span{From: start, To: start.Add(r.step)})
		for i, region := range r.Regions {
			if only != nil && !slices.Contains(only, region.Region) {
				continue
			}
			sale, rate := s.sale.SaleOf(region.Region), r.Rates[region.Region][n]
			if forgotten := s.continuous != 0 && rate.Undecided; sale.Watts == 0 && (s.known() || rate.Held == 0) && !forgotten {
				continue
			}
			earned, caveats := make(purse), open|flag(rate.Undecided, Undecided)|flag(sale.PayAssumed, Estimated)|r.caveatsOf(step, i)
			own := portion(rate.Payable, s.own[i], s.counted[i])
			if sale.Watts > 0 {
				prices.ring(earned, sale, own)
			} else {
				earned.add("", new(big.Int), 0)
			}
			if own < rate.Payable { // cover earns what the sales that it made good do
				for other, part := range apportion(rate.Payable-own, s.covered[i]) {
					if part > 0 {
						prices.ring(earned, s.sale.SaleOf(r.Regions[other].Region), part)
					}
				}
			}
			all[i].add(pot{s.Span, sale, rate.Held, rate.Payable, r.awaits(start), nil}, start, day, cmp.Or(s.continuous.String(), sale.Product.String()), earned, caveats)
		}
	}
	return all
}

// caveatsOf returns those of a region's figures for an hour. A continuous product has no such figures.
func (r *Reckoning) caveatsOf(hour, region int) Caveats {
	i := hour*len(r.Regions) + region
	if i >= len(r.Hours) {
		return 0
	}
	row := &r.Hours[i]
	return flag(row.Estimated || row.CoverAssumed, Estimated) | flag(row.Forgotten, Forgotten)
}

func flag(is bool, c Caveats) Caveats {
	if is {
		return c
	}
	return 0
}

// awaits reports whether tallies are still due for the step that begins at a time.
func (r *Reckoning) awaits(step unit.UTC) bool { return r.openFrom != 0 && step >= r.openFrom }

// openIn says whether a statement that bears on a step may still change, or tallies may still come.
func (r *Reckoning) openIn(step settlement.Span) Caveats {
	return flag(r.awaits(step.From) || slices.ContainsFunc(eventsIn(r.events, step), func(c *fleet.Case) bool { return !c.Event.Closed }), Open)
}

// add takes the next stretch of a step.
func (t *Takings) add(next pot, step unit.UTC, day, product string, earned purse, caveats Caveats) {
	if n := len(t.pots); n > 0 && t.pots[n-1].To == next.From && next.From > step && t.pots[n-1].sale == next.sale {
		last := &t.pots[n-1]
		last.To, last.held, last.paid = next.To, last.held+next.held, last.paid+next.paid
	} else {
		next.nets = make(map[int]*big.Int)
		t.pots = append(t.pots, next)
	}
	nets := t.pots[len(t.pots)-1].nets
	for _, currency := range slices.Sorted(maps.Keys(earned)) {
		place, c := t.lineOf(next.sale.Region, day, product, currency), earned[currency]
		line, net := t.Lines[place], scale(c.motes, int64(contract.WholeCut-next.sale.Cut), contract.WholeCut)
		line.gross.Add(&line.gross, c.motes)
		line.net.Add(&line.net, net)
		line.payable, line.Caveats = line.payable+c.wattMillis, line.Caveats|caveats|flag(currency == "", Unpriced)
		nets[place] = net.Add(net, cmp.Or(nets[place], new(big.Int)))
	}
}

func (t *Takings) lineOf(region, day, product, currency string) int {
	for i := len(t.Lines) - 1; i >= 0 && t.Lines[i].Day == day; i-- {
		if t.Lines[i].Product == product && t.Lines[i].Currency == currency {
			return i
		}
	}
	t.Lines = append(t.Lines, &Line{Region: region, Day: day, Product: product, Currency: currency, decimals: decimalsOf(currency)})
	return len(t.Lines) - 1
}

// Revenue adds up the lines for which key gives the same region, day and product, and that have one currency.
// Each line is rounded first, so that every sum is that of the days.
func Revenue(all []Takings, key func(*Line) (region, day, product string)) (revenue []api.Revenue) {
	type sum struct {
		line              *Line
		revenue, cut, wms int64
		caveats           Caveats
	}
	sums := make(map[[4]string]sum)
	for _, t := range all {
		for _, l := range t.Lines {
			region, day, product := key(l)
			k := [4]string{region, day, product, l.Currency}
			whole, cut := l.Amounts()
			s := sums[k]
			sums[k] = sum{l, s.revenue + whole, s.cut + cut, s.wms + l.payable, s.caveats | l.Caveats}
		}
	}
	for _, k := range slices.SortedFunc(maps.Keys(sums), func(a, b [4]string) int { return slices.Compare(a[:], b[:]) }) {
		s := sums[k]
		written := func(minor int64) string { return string(s.line.AppendAmount(nil, minor)) }
		revenue = append(revenue, api.Revenue{
			Region: k[0], Day: k[1], Product: k[2], Currency: k[3], Payable: s.wms / millisPerHour,
			Revenue: written(s.revenue), Cut: written(s.cut), Homes: written(s.revenue - s.cut), Caveats: s.caveats.Names(),
		})
	}
	return revenue
}

// Forfeits returns the homes that a statement leaves out, with the hours that its event meets.
func Forfeits(span settlement.Span, books *fleet.Month) (forfeits []earnings.Forfeit) {
	hourOf := func(t unit.UTC) unit.UTC { return span.From.Add(max(t.Sub(span.From), 0).Truncate(time.Hour)) }
	for i := range books.Events {
		if e := &books.Events[i].Event; books.Excluded[e.ID] != nil {
			forfeits = append(forfeits, earnings.Forfeit{From: hourOf(e.Crossing), To: hourOf(e.End).Add(time.Hour), Homes: books.Excluded[e.ID]})
		}
	}
	return forfeits
}
