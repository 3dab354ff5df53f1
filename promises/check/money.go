package main

// This file gives the sales prices, and judges the money (docs/guides/earnings.md).

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"maps"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The prices are for a megawatt in an hour. They are high, so that a minute earns each home many cents, and odd, so that every sum must be rounded.
const (
	standingPrice, dearPrice, cheapPrice, linePrice = 98765.43, 123456.79, 54321.07, 7654321.19
	cutPercent                                      = 17.35
)

// setPrices sets the cut, and prices the scenario's block if it has one, or else the standing shares. A continuous sale gets another currency.
func (s story) setPrices() {
	r := s.book(s.zero.UTC().AddDate(1, 0, -1).Truncate(time.Hour))
	c := r.body.(terms)
	if c.Cut = cutPercent; s.trial.Amends || len(s.trial.amendments) == 0 {
		c.Prices = map[string]string{}
		for _, region := range s.regions {
			c.Prices[region] = fmt.Sprintf("%.2f EUR", standingPrice)
		}
	}
	r.body = c
	s.insist(r.tagged(pricing))
	if c.Prices == nil {
		s.rebook("contract/results", s.pricedBlock)
	}
	if s.trial.Shared {
		s.rebook("continuous/results", s.pricedLine)
	}
}

// rebook waits for the simulator to book a sale, and books it again with prices.
func (s story) rebook(route string, priced func() []result) {
	for s.busy() {
		if rows := priced(); len(rows) > 0 {
			s.insist(change(http.MethodPost, object{"results": rows}, "%s", route).tagged(pricing))
			return
		}
		s.sleep(300 * time.Millisecond)
	}
}

// pricedBlock sells a quarter of each region's share at one price, and the rest at another.
func (s story) pricedBlock() (rows []result) {
	for _, b := range decode[contractStatus](s.insist(get("contract")).Answer).Contract.Blocks {
		for region, share := range b.Shares {
			if b.From.Before(s.due(s.trial.Duration)) {
				rows = append(rows, result{From: b.From, To: b.To, Region: region, Share: share / 4, Price: fmt.Sprintf("%.2f EUR", dearPrice)},
					result{From: b.From, To: b.To, Region: region, Share: share - share/4, Price: fmt.Sprintf("%.2f EUR", cheapPrice)})
			}
		}
	}
	return rows
}

func (s story) pricedLine() []result {
	rows := decode[struct{ Sales []result }](s.insist(get("continuous")).Answer).Sales
	for i := range rows {
		rows[i].Price = fmt.Sprintf("%.2f SEK", linePrice)
	}
	return rows
}

// readMoney reads a node's month on both sides of its earnings, and one home's.
func (s story) readMoney(node int, tag string) {
	month := s.zero.UTC().Format("2006-01")
	whole := get("months/%s", month)
	for _, r := range []request{whole, get("months/%s/earnings.csv", month), get("devices/%s/earnings/%s", s.homes[len(s.homes)-1-node].ID, month), whole} {
		for i := 0; !s.ask(node, r.tagged(tag)).ok(); i++ {
			if tag != final || i == 3 || !s.sleep(time.Second) {
				return
			}
		}
	}
}

// A sale is what one region earned in one currency by one product, on one day or in the month.
type sale struct{ Region, Day, Product, Currency string }

func (s sale) continuous() bool { return s.Product == "nordic-fcr-n" }

type revenue struct {
	sale
	Revenue, Cut, Homes string
	Payable             int64 `json:"payable_wh"`
	Caveats             []string
}

// A payout is a sale's rows of earnings.csv. Amounts are in cents.
type payout struct {
	revenue
	paid            int64            // to all payees
	amount, offered map[string]int64 // by home
}

var exactAmount = regexp.MustCompile(`^-?\d+\.\d\d$`)

func (j *judge) cents(c *Call, amount string) int64 {
	j.check(149, exactAmount.MatchString(amount), "an amount is not an exact decimal", "%q in %s", amount, j.name(c))
	cents, _ := strconv.ParseInt(strings.Replace(amount, ".", "", 1), 10, 64)
	return cents
}

// payouts reads the priced rows of an earnings.csv.
func (j *judge) payouts(c *Call) map[sale]*payout {
	table, err := csv.NewReader(bytes.NewReader(j.files[c.File])).ReadAll()
	j.check(149, err == nil && len(table) > 0, "the earnings cannot be read", "%s: %v", j.name(c), err)
	all := map[sale]*payout{}
	for _, row := range table[min(1, len(table)):] {
		cell := func(column string) string { return row[slices.Index(table[0], column)] }
		key, id := sale{cell("region"), cell("day"), cell("product"), cell("currency")}, cell("device")
		if key.Currency == "" {
			j.check(149, cell("amount") == "", "a sale with no price has an amount", "%v in %s", row, j.name(c))
			continue
		} else if all[key] == nil {
			all[key] = &payout{amount: map[string]int64{}, offered: map[string]int64{}}
		}
		p, amount := all[key], j.cents(c, cell("amount"))
		switch p.paid += amount; cell("payee") {
		case "aggregator":
			p.revenue = revenue{key, cell("revenue"), cell("amount"), cell("homes"), decode[int64]([]byte(cell("payable_wh"))), strings.Fields(cell("caveat"))}
		case "home":
			_, twice := p.amount[id]
			j.check(151, !twice && j.homes[id] != nil && amount >= 0, "a home is paid twice, or a device that offered nothing is", "%v in %s", row, j.name(c))
			p.amount[id], p.offered[id] = amount, decode[int64]([]byte(cell("offered_wh")))
		}
	}
	return all
}

// pricedTime returns when a sale had its price, and what that was for a watt-hour, in cents.
func (j *judge) pricedTime(s sale) (from, to int64, price float64) {
	switch line := j.run.Continuous.Sales; {
	case s.continuous() && len(line) > 0:
		return j.run.Zero + line[0].At, j.run.Zero + line[len(line)-1].Until, linePrice / 1e4
	case len(j.run.Changes) > 1:
		return j.run.Zero + j.run.Changes[0].At, j.run.Zero + j.run.Changes[1].At, (dearPrice + 3*cheapPrice) / 4 / 1e4
	}
	return j.run.Zero, never, standingPrice / 1e4
}

// booksLag is how long after a sale's end its figures may still rise: offers are sampled every 20 s.
const booksLag = 30 * second

// past reports whether a sale's figures can have changed since only by a pay factor, or a tally.
func (j *judge) past(s sale, c *Call) bool {
	_, to, _ := j.pricedTime(s)
	return to < c.Start-booksLag
}

// atItsPrice allows a watt-hour and a cent for each of the two hours that a trial can meet.
func (j *judge) atItsPrice(c *Call, r revenue) {
	earned, cut := j.cents(c, r.Revenue), j.cents(c, r.Cut)
	_, _, price := j.pricedTime(r.sale)
	j.check(149, earned == cut+j.cents(c, r.Homes), "the cut and the homes' part are not the revenue", "%+v in %s", r, j.name(c))
	j.check(150, math.Abs(float64(earned)-float64(r.Payable)*price) <= 2*price+2, "revenue is not what was payable, at its price", "%+v in %s", r, j.name(c))
	j.check(150, math.Abs(float64(cut)-float64(earned)*cutPercent/100) <= 2, "the cut is not the one that was set", "%+v in %s", r, j.name(c))
}

func (j *judge) money() {
	if !j.Priced {
		return
	}
	j.revenues()
	first, last := map[string]*payout{}, map[int]map[sale]*payout{}
	for _, c := range j.confirmed("GET months/*/earnings.csv", "GET devices/*/earnings/*") {
		if c.File == "" {
			j.oneHome(c, last[c.Node])
			continue
		}
		all := j.payouts(c)
		for key, p := range all {
			j.check(149, p.paid == j.cents(c, p.Revenue), "the payees' amounts are not the revenue", "%d cents of %+v in %s", p.paid, p.revenue, j.name(c))
			j.atItsPrice(c, p.revenue)
			j.equalPay(c, p)
			if name := fmt.Sprint(key, p.Revenue); j.past(key, c) && (!key.continuous() || len(p.Caveats) == 0) {
				if first[name] == nil {
					first[name] = p
				}
				j.check(152, maps.Equal(first[name].amount, p.amount), "the same revenue is divided otherwise", "%+v in %s", p.revenue, j.name(c))
			}
		}
		if c.Tag == final {
			last[c.Node] = all
			j.nobodyLeftOut(c, all)
		}
	}
	for node := range nodes {
		j.check(51, last[node] != nil, "the last reads were not finished", "node %d, of the earnings", node)
	}
}

// revenues judges the months' own sums, and that a past sale's revenue changes only with a pay factor.
func (j *judge) revenues() {
	first := map[string]revenue{}
	for _, c := range j.confirmed("GET months/*") {
		month := decode[struct {
			Revenue []revenue
			Days    []revenue `json:"revenue_days"`
			Totals  []revenue `json:"revenue_totals"`
			Hours   []struct {
				Region string
				From   time.Time
				Factor *float64 `json:"pay_factor"`
			}
		}](c.Answer)
		var sums [3]map[string]int64
		for i, rows := range [][]revenue{month.Revenue, month.Days, month.Totals} {
			sums[i] = map[string]int64{}
			for _, r := range rows {
				if r.Currency != "" {
					sums[i]["revenue in "+r.Currency] += j.cents(c, r.Revenue)
					sums[i]["cut in "+r.Currency] += j.cents(c, r.Cut)
					sums[i]["homes in "+r.Currency] += j.cents(c, r.Homes)
				}
			}
		}
		j.check(149, maps.Equal(sums[0], sums[1]) && maps.Equal(sums[0], sums[2]), "a month's regions, days and totals differ", "%v in %s", sums, j.name(c))
		for _, r := range month.Revenue {
			if r.Currency == "" {
				continue
			}
			j.atItsPrice(c, r)
			name := fmt.Sprint(r.sale)
			for _, h := range month.Hours {
				if _, to, _ := j.pricedTime(r.sale); h.Region == r.Region && h.Factor != nil && h.From.UnixNano() < to && !r.continuous() {
					name += fmt.Sprint(h.From, *h.Factor)
				}
			}
			if j.past(r.sale, c) && !slices.Contains(r.Caveats, "undecided") {
				if _, known := first[name]; !known {
					first[name] = r
				}
				j.check(152, first[name].Revenue == r.Revenue, "a past sale's revenue changed", "%+v in %s, after %s", r, j.name(c), first[name].Revenue)
			}
		}
	}
}

// equalPay looks for one rate that gives every home its amount, to half a cent and a watt-hour. Each hour and sale has a rate of its own, and FCR-N goes by delivery too.
func (j *judge) equalPay(c *Call, p *payout) {
	from, to, _ := j.pricedTime(p.sale)
	if hour := int64(time.Hour); p.continuous() || j.Amends || (from-settling)/hour != (min(to, c.End)+settling)/hour {
		return
	}
	least, most := 0.0, math.Inf(1)
	for id, amount := range p.amount {
		least = max(least, (float64(amount)-0.5)/float64(p.offered[id]+1))
		most = min(most, (float64(amount)+0.5)/float64(max(p.offered[id]-1, 0)))
	}
	j.check(151, least <= most, "equal offers do not earn the same", "one home has %.4f cents a watt-hour or more, and one %.4f or less, of %+v in %s", least, most, p.revenue, j.name(c))
}

// nobodyLeftOut expects every region to have kept its price, and every home that had a share throughout to be among its payees.
func (j *judge) nobodyLeftOut(c *Call, all map[sale]*payout) {
	priced, offered := map[string]bool{}, map[string]int64{}
	for key, p := range all {
		priced[key.Region+" "+key.Currency] = true
		j.count["cents in the last reads"] += int(p.paid)
		for id, wattHours := range p.offered {
			offered[id+" "+key.Currency] += wattHours
		}
		if p.paid == 0 && c.Node == 0 {
			j.notes = append(j.notes, fmt.Sprintf("%+v earned nothing, so it shows little of promises 149 to 152", p.revenue))
		}
	}
	for _, r := range j.run.Regions {
		j.check(150, r.Name == newRegion || priced[r.Name+" EUR"] && priced[r.Name+" SEK"] == j.Shared, "a price is lost", "%s in %s", r.Name, j.name(c))
	}
	from, to, _ := j.pricedTime(sale{})
	for id, h := range j.homes {
		plans := slices.DeleteFunc(slices.Clone(h.replies), func(r reply) bool { return r.version == 0 || r.expires < from || r.at > min(to, c.Start) })
		if len(plans) > 1 && j.run.Regions[h.region].Name != newRegion && !slices.ContainsFunc(plans, func(r reply) bool { return r.watts < 100 }) {
			j.check(151, offered[id+" EUR"] > 0, "a home that had a share throughout has no earnings", "%s in %s", id, j.name(c))
		}
	}
}

// oneHome compares a home's own earnings with the file that its node had just given, once nothing is being settled.
func (j *judge) oneHome(c *Call, all map[sale]*payout) {
	if c.Tag != final {
		return
	}
	shown := map[sale]int64{}
	for _, day := range decode[struct {
		Days []struct {
			sale
			Amount string
		}
	}](c.Answer).Days {
		if day.Currency != "" {
			shown[day.sale] += j.cents(c, day.Amount)
		}
	}
	for key, p := range all {
		if j.past(key, c) && !key.continuous() {
			j.check(152, shown[key] == p.amount[c.part(1)], "a home's own earnings are not those of the file", "%d and %d cents of %v in %s", shown[key], p.amount[c.part(1)], key, j.name(c))
		}
	}
}
