package reserve

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/core/sales"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

const tradedHours = 4

// A trader makes random changes to a few hours of three regions.
type trader struct {
	*testing.T
	*rand.Rand
	regions  []string
	schedule contract.Schedule
	// done counts the changes that were not refused, and kept the prices that outlasted another size.
	done, kept int
}

// An order is what a change says of one region in some hours. Its zero values name nothing, but for the share.
type order struct {
	region   string
	from, to int
	share    unit.Watts
	product  *contract.Product
	price    contract.Price
}

func tradedHour(h int) unit.UTC { return unit.UTC(0).Add(time.Duration(h+100) * time.Hour) }

func (o order) holds(region string, hour int) bool {
	return region == o.region && o.from <= hour && hour < o.to
}

func (tr *trader) anyOrder() order {
	o := order{region: tr.regions[tr.IntN(3)], from: tr.IntN(tradedHours), share: unit.Watts(100 * tr.IntN(4))}
	o.to = o.from + 1 + tr.IntN(tradedHours-o.from)
	o.product = []*contract.Product{nil, nil, new(contract.Static), new(contract.Droop)}[tr.IntN(4)]
	lots := contract.PriceOf(contract.Lot{Share: o.share / 2, Millionths: 1e6, Currency: "EUR"}, contract.Lot{Share: o.share / 2, Millionths: 2e6, Currency: "EUR"})
	o.price = []contract.Price{"", "", "", "3 EUR", "4 SEK", lots, contract.NoPrice}[tr.IntN(7)]
	return o
}

// judge compares a region's sale before and after a change. It reports whether a price ended unnamed, with its product.
func (tr *trader) judge(o order, named bool, was, is sales.Sale) (ended bool) {
	plain := func(s sales.Sale) sales.Sale {
		if s.Watts == 0 || s.Price == contract.NoPrice {
			s.Price = ""
		}
		return s
	}
	was, is = plain(was), plain(is)
	want := was
	if named {
		if o.share > 0 || o.product == nil || *o.product == was.Product {
			want.Watts = o.share
		}
		if o.product != nil && want.Watts == o.share {
			want.Product, want.Endurance = is.Product, is.Endurance
		}
		if o.share > 0 && o.price != "" {
			want.Price = o.price
		} else if ended = want.Product != was.Product && was.Price != "" && want.Watts > 0; ended {
			want.Price = ""
		} else if was.Price != "" && want.Watts > 0 && want.Watts != was.Watts {
			tr.kept++
		}
	}
	if is != plain(want) {
		tr.Fatalf("%+v turns\n%+v into\n%+v", o, was, is)
	}
	return ended
}

// amends books an order as a result or as a block, or sets it as the standing sale.
func (tr *trader) amends(o order) {
	old, c, standing := tr.schedule, ContractOf(contract.Schedule{Standing: tr.schedule.Standing}), false
	c.Shares, c.Prices, c.Groups, c.Cut = maps.Clone(c.Shares), nil, nil, nil
	prices := map[string]contract.Price{o.region: o.price}
	maps.DeleteFunc(prices, func(_ string, p contract.Price) bool { return p == "" })
	var next contract.Schedule
	var err error
	switch kind := tr.IntN(5); {
	case kind < 2 || o.share == 0 && o.product != nil:
		next, err = old.WithResults([]contract.Result{{From: tradedHour(o.from), To: tradedHour(o.to), Region: o.region, Product: o.product, Share: o.share, Price: o.price}})
	case kind < 4:
		b := api.Block{From: tradedHour(o.from).Time(), To: tradedHour(o.to).Time(), Shares: map[string]unit.Watts{o.region: o.share}, Prices: prices}
		if c.Blocks = []api.Block{b}; o.product != nil {
			c.Blocks[0].Products = map[string]contract.Product{o.region: *o.product}
		}
		next, err = Merge(old, c, tr.regions)
	default:
		o.product, standing, c.Shares[o.region], c.Prices = nil, true, o.share, prices
		next, err = Merge(old, c, tr.regions)
	}
	if cmp.Or(err, next.Check(tr.regions)) != nil {
		return
	}
	tr.schedule, tr.done = next, tr.done+1
	told := strings.Join(Preview(old, next, 0, &api.Capacity{}, time.UTC).Terms, " ")
	for hour := range tradedHours + 1 {
		before, after := sales.Of(old.At(tradedHour(hour))), sales.Of(next.At(tradedHour(hour)))
		block, _ := old.BlockAt(tradedHour(hour))
		for i, was := range before {
			named := o.holds(was.Region, hour)
			if standing {
				if _, own := block.Shares[was.Region]; was.Region == o.region && !own && block.Names(was.Region) {
					continue // it follows the standing sale in part
				}
				named = was.Region == o.region && !block.Names(was.Region)
			}
			if standing && named && was.Watts == 0 {
				was.Watts, was.Price = o.share, old.Standing.Prices[o.region] // a standing price waits for its share
			}
			if tr.judge(o, named, was, after[i]) && (block.Shares[was.Region] > 0 || !strings.Contains(told, string(was.Price)+", ends")) {
				tr.Fatalf("%+v ends the price of %+v, and the preview says %q", o, was, told)
			}
		}
	}
}

// declares states an order, and the others' sales as they are in its first hour, but for one that is left out as if it had retired.
func (tr *trader) declares(l *sales.Ledger, o order) {
	dated := func(m checkin.Moment) unit.UTC { return m.Time }
	before, retired := l.History(dated, nil), tr.regions[tr.IntN(3)]
	d := sales.Stretch{Period: contract.Period{From: tradedHour(o.from), To: tradedHour(o.to)}}
	orders := make(map[string]order)
	for _, sale := range before.At(d.From).Sales {
		own := order{sale.Region, o.from, o.to, sale.Watts, &sale.Product, ""}
		if sale.Region == o.region {
			own.share, own.product, own.price = o.share, cmp.Or(o.product, own.product), o.price
		} else if sale.Region == retired {
			continue
		}
		orders[sale.Region] = own
		duty := sales.Duty{Product: *own.product, Endurance: sale.Endurance, Watts: own.share}
		d.Sales = append(d.Sales, sales.Sale{Region: sale.Region, Duty: duty, Price: own.price, Cover: sales.Unstated, Cut: sales.Unstated})
	}
	if slices.ContainsFunc(slices.Collect(before.Redeclared(d)), func(c sales.Change) bool { return c.Loss(d) != nil }) {
		return
	}
	l.Declare(d, d.To)
	tr.done++
	for hour := range tradedHours + 1 {
		after := l.History(dated, nil).At(tradedHour(hour))
		for _, was := range before.At(tradedHour(hour)).Sales {
			own, is := orders[was.Region], after.SaleOf(was.Region)
			named := own.holds(was.Region, hour)
			if named && own.share == 0 {
				own.product, was.Product, was.Endurance = nil, is.Product, is.Endurance
			}
			if named && own.price == "" && was.Price == "" || named && was.Watts == 0 && own.price == "" {
				is.Price = "" // with nothing to lose, it may get back the price of an earlier word on this sale
			}
			if tr.judge(own, named, was, is) {
				tr.Fatalf("%+v ends the price of %+v", own, was)
			}
		}
	}
}

func TestNoChangeAltersASalePriceCutOrGroupThatItDoesNotName(t *testing.T) {
	done, kept := 0, 0
	for seed := range uint64(150) {
		tr := trader{T: t, Rand: rand.New(rand.NewPCG(seed, 72)), regions: []string{"a", "b", "c"}}
		tr.schedule.Standing = contract.Contract{
			Terms: contract.NewTerms(contract.Static, time.Minute, 15*time.Minute), Shares: map[string]unit.Watts{"a": 100, "b": 200, "c": 0},
			Prices: map[string]contract.Price{"a": "5 EUR"}, Groups: map[string]string{"a": "west", "b": "west"}, Cut: 1250,
		}
		for range 16 {
			tr.amends(tr.anyOrder())
		}
		var l sales.Ledger
		l.Set(tr.schedule, checkin.Moment{Time: 1}, 1)
		for range 8 {
			tr.declares(&l, tr.anyOrder())
		}
		done, kept = done+tr.done, kept+tr.kept
	}
	if done < 2000 || kept < 100 {
		t.Errorf("only %d changes were made, and %d prices outlasted a size", done, kept)
	}
}
