package pay

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"prearm/api/topology"
	"prearm/internal/core/availability"
	"prearm/internal/core/earnings"
	"prearm/internal/core/fleet"
	"prearm/internal/core/sales"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

var (
	zones     = []topology.Region{{Name: "a", Shards: []shard.ID{1}}, {Name: "b", Shards: []shard.ID{2}}, {Name: "c", Shards: []shard.ID{3}}}
	minorsIn  = map[string]int64{"EUR": 100, "JPY": 1, "KWD": 1000}
	someMoney = []string{"EUR", "EUR", "JPY", "KWD"}
)

const zoneHomes = 6

type lineKey struct{ region, day, product, currency string }

type homeKey struct {
	lineKey
	home int
}

// plainMoney keeps its own books of some half hours, in fractions of a minor unit.
type plainMoney struct {
	dice       *rand.Rand
	books      fleet.Month
	floors     map[shard.ID][]availability.PeriodFloor
	offers     [3][]earnings.Offer
	gross, net map[lineKey]*big.Rat
	homes      map[homeKey]*big.Rat
}

func addTo[K comparable](sums map[K]*big.Rat, key K, factors ...*big.Rat) {
	product := big.NewRat(1, 1)
	for _, f := range factors {
		product.Mul(product, f)
	}
	if sums[key] != nil {
		product.Add(product, sums[key])
	}
	sums[key] = product
}

// drawSale returns a contract in which a and b are one group, with each region's lots.
func (p *plainMoney) drawSale() (contract.Contract, [3][]contract.Lot) {
	c := contract.Contract{
		Shares: map[string]unit.Watts{}, Prices: map[string]contract.Price{}, Products: map[string]contract.Product{}, Covers: map[string]int{"a": 1000, "b": 1000, "c": 1000},
		Groups: map[string]string{"c": "apart"}, Cut: p.dice.IntN(3) * p.dice.IntN(3000),
	}
	var lots [3][]contract.Lot
	for i, z := range zones {
		for range 1 + p.dice.IntN(3) {
			lot := contract.Lot{Share: unit.Watts(3000 + p.dice.IntN(4000)), Millionths: p.dice.Int64N(9e9), Currency: someMoney[p.dice.IntN(4)]}
			lots[i], c.Shares[z.Name] = append(lots[i], lot), c.Shares[z.Name]+lot.Share
		}
		if c.Prices[z.Name] = contract.PriceOf(lots[i]...); p.dice.IntN(20) == 0 {
			c.Prices[z.Name], lots[i] = "", nil
		}
		c.Products[z.Name] = []contract.Product{contract.Static, contract.NordicFFR}[p.dice.IntN(4)/3]
	}
	return c, lots
}

// drawOffer returns what a region's homes offer. The first two are twins, and the last is often away.
func (p *plainMoney) drawOffer(from unit.UTC) (o earnings.Offer, watts []int64) {
	o = earnings.Offer{From: from + 300, To: from.Add(availability.Period) + 300, Seconds: 1800, Width: 2} // a look comes a little late
	for home := range zoneHomes {
		w := 5000 + p.dice.Int64N(9000)
		switch home {
		case 1:
			w = watts[0]
		case zoneHomes - 1:
			w *= p.dice.Int64N(2)
		}
		watts, o.Total, o.Figures = append(watts, w), o.Total+w, append(o.Figures, byte(w>>8), byte(w))
	}
	return o, watts
}

func (p *plainMoney) playHalfHour(from unit.UTC, day string) {
	c, lots := p.drawSale()
	p.books.Sales = append(p.books.Sales, sales.Stretch{Period: contract.Period{From: from}, Sales: sales.Of(c)})
	var held [3]int64
	for i, z := range zones {
		held[i] = int64(c.Shares[z.Name]) * []int64{100, 102, 130, 60}[p.dice.IntN(4)] / 100
		p.floors[z.Shards[0]] = append(p.floors[z.Shards[0]], availability.PeriodFloor{From: from, WattMillis: held[i] * availability.Period.Milliseconds()})
	}
	for i, z := range zones {
		offer, watts := p.drawOffer(from)
		p.offers[i] = append(p.offers[i], offer)
		paid := map[int]int64{i: min(held[i], int64(c.Shares[z.Name]))}
		if other := 1 - i; i < 2 && c.Products["a"] == c.Products["b"] {
			paid[other] = max(0, min(held[i]-paid[i], int64(c.Shares[zones[other].Name])-held[other]))
		}
		for seller, w := range paid {
			for _, lot := range lots[seller] {
				key, kept := lineKey{z.Name, day, c.Products[z.Name].String(), lot.Currency}, big.NewRat(int64(10_000-c.Cut), 10_000)
				earned := []*big.Rat{big.NewRat(w, 2e6), big.NewRat(int64(lot.Share), int64(c.Shares[zones[seller].Name])), big.NewRat(lot.Millionths*minorsIn[lot.Currency], 1e6)}
				addTo(p.gross, key, earned...)
				addTo(p.net, key, append(earned, kept)...)
				for home, own := range watts {
					addTo(p.homes, homeKey{key, home}, append(earned, kept, big.NewRat(own, offer.Total))...)
				}
			}
		}
	}
}

// within reports whether an amount is no further from the exact one than so many halves of a minor unit.
func within(got int64, want *big.Rat, halves int64) bool {
	gap := big.NewRat(got, 1)
	if want != nil {
		gap.Sub(gap, want)
	}
	return gap.Abs(gap).Cmp(big.NewRat(halves*50_010, 100_000)) <= 0
}

func keyOf(l *Line) lineKey { return lineKey{l.Region, l.Day, l.Product, l.Currency} }

func (p *plainMoney) check(t *testing.T, takings *Takings, offers []earnings.Offer) {
	d, sums := takings.Divide(offers), make(map[*Line]int64)
	var all [zoneHomes][]Earning
	d.Homes(offers, zoneHomes, func(home int, earnings []Earning) {
		all[home] = slices.Clone(earnings)
		got, want := make(map[lineKey]int64), make(map[lineKey]*big.Rat)
		for _, e := range earnings {
			exact, series := p.homes[homeKey{keyOf(e.Line), home}], lineKey{product: e.Product, currency: e.Currency}
			if sums[e.Line], got[series] = sums[e.Line]+e.Minor, got[series]+e.Minor; exact != nil {
				addTo(want, series, exact)
			}
			if !within(e.Minor, exact, 2) || !within(got[series], want[series], 1) {
				t.Errorf("home %d has %d in %v, and %d so far; want %v and %v", home, e.Minor, keyOf(e.Line), got[series], exact, want[series])
			}
		}
	})
	d.Rest(func(l *Line, payee string, minor int64) {
		if sums[l] += minor; payee == "undivided" || payee == "rounding" && max(minor, -minor) > zoneHomes {
			t.Errorf("%d of %v are %s", minor, keyOf(l), payee)
		}
	})
	for _, l := range takings.Lines {
		revenue, cut := l.Amounts()
		if sums[l] != revenue || !within(revenue, p.gross[keyOf(l)], 1) || !within(revenue-cut, p.net[keyOf(l)], 1) || l.Caveats != flag(l.Currency == "", Unpriced) {
			t.Errorf("%v has %d less %d, in parts of %d in all, with %v; want %v and %v", keyOf(l), revenue, cut, sums[l], l.Caveats.Names(), p.gross[keyOf(l)], p.net[keyOf(l)])
		}
		delete(p.gross, keyOf(l))
	}
	var alone []earnings.Offer
	for _, o := range offers {
		alone = append(alone, o.Page(1, 1))
	}
	takings.Divide(alone).Homes(alone, 1, func(_ int, twins []Earning) { all[1] = slices.Concat(all[1], twins) })
	if len(all[0]) == 0 || !slices.Equal(all[1], slices.Concat(all[0], all[0])) {
		t.Errorf("a home has %v; its twin, among all and then alone, has %v", all[0], all[1])
	}
}

// Each run is three days, in which the clocks change.
func TestMoneyIsAPlainSumOverLotsCoversCurrenciesCutsAndChangesOfTheClocks(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			zone, err := time.LoadLocation([]string{"Europe/Stockholm", "Europe/Helsinki", "Europe/London"}[seed%3])
			if err != nil {
				t.Fatal(err)
			}
			first := []time.Time{time.Date(2030, 3, 30, 0, 0, 0, 0, zone), time.Date(2030, 10, 26, 0, 0, 0, 0, zone)}[seed%2]
			p := plainMoney{
				dice: rand.New(rand.NewPCG(seed, 0)), floors: map[shard.ID][]availability.PeriodFloor{},
				gross: map[lineKey]*big.Rat{}, net: map[lineKey]*big.Rat{}, homes: map[homeKey]*big.Rat{},
			}
			for day := range 3 {
				for at := first.AddDate(0, 0, day); at.Before(first.AddDate(0, 0, day+1)); at = at.Add(availability.Period) {
					p.playHalfHour(unit.FromTime(at), first.AddDate(0, 0, day).Format(time.DateOnly))
				}
			}
			r := Month(settlement.Span{From: unit.FromTime(first), To: unit.FromTime(first.AddDate(0, 0, 3))}, zones, &p.books, p.floors)
			for i, takings := range r.Takings(zone) {
				p.check(t, &takings, p.offers[i])
			}
			for key, left := range p.gross {
				if left.Sign() != 0 {
					t.Errorf("there is no line for %v of %v", left, key)
				}
			}
		})
	}
}

func TestAnAmountSaysWhatItRestsOn(t *testing.T) {
	priced := func(from int, price contract.Price) sales.Stretch {
		return sales.Stretch{Period: contract.Period{From: minute(from)}, Sales: []sales.Sale{{Region: "a", Duty: sales.Duty{Watts: 1e6}, Price: price, Cut: 2000}}}
	}
	dip := settlement.Event{ID: 1, Crossing: minute(5), End: minute(6), Over: true}
	hour := earnings.Offer{From: start, To: minute(60), Seconds: 3600, Total: 2e6, Width: 3, Figures: []byte{0x1e, 0x84, 0x80}}
	few := earnings.Offer{From: start, To: minute(10), Seconds: 600, Total: 2e6, Width: 3, Figures: hour.Figures}
	for want, c := range map[string]struct {
		sales  []sales.Stretch
		events []fleet.Case
		offers []earnings.Offer
	}{
		"8.00 [] aggregator 2.00":               {[]sales.Stretch{priced(0, "10 EUR")}, nil, []earnings.Offer{hour}},
		"8.00 [open] aggregator 2.00":           {[]sales.Stretch{priced(0, "10 EUR")}, []fleet.Case{{Event: dip, Revisions: []settlement.Revision{{Number: 1, Event: dip}}}}, []earnings.Offer{hour}},
		"0.00 [open undecided] aggregator 0.00": {[]sales.Stretch{priced(0, "10 EUR")}, []fleet.Case{{Event: dip}}, []earnings.Offer{hour}},
		"12.00 [estimated] aggregator 3.00":     {[]sales.Stretch{priced(0, "10 EUR"), priced(30, "20 EUR")}, nil, []earnings.Offer{hour}},
		"0.08 [estimated] aggregator 0.02":      {[]sales.Stretch{priced(0, "0.1 EUR")}, nil, []earnings.Offer{few}},
		"aggregator 2.00 undivided 8.00":        {[]sales.Stretch{priced(0, "10 EUR")}, nil, nil},
		"4.00 []  [unpriced] aggregator 1.00 aggregator": {[]sales.Stretch{priced(0, "10 EUR"), priced(30, "")}, nil, []earnings.Offer{
			{From: start, To: minute(30), Seconds: 1800, Total: 2e6, Width: 3, Figures: hour.Figures}, {From: minute(30), To: minute(60), Seconds: 1800, Total: 2e6, Width: 3, Figures: hour.Figures},
		}},
	} {
		floors := map[shard.ID][]availability.PeriodFloor{1: {{From: start, WattMillis: 1e6 * 1.8e6}, {From: minute(30), WattMillis: 1e6 * 1.8e6}}}
		r := Month(settlement.Span{From: start, To: minute(60)}, zones[:1], &fleet.Month{Sales: c.sales, Events: c.events}, floors)
		d, got := r.Takings(time.UTC)[0].Divide(c.offers), ""
		d.Homes(c.offers, 1, func(_ int, earnings []Earning) {
			for _, e := range earnings {
				got += fmt.Sprintf("%s %v ", e.AppendAmount(nil, e.Minor), e.Caveats.Names())
			}
		})
		d.Rest(func(l *Line, payee string, minor int64) {
			got += fmt.Sprintf("%s %s ", payee, l.AppendAmount(nil, minor))
		})
		if got = strings.TrimSpace(got); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
