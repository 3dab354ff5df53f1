package pay

import (
	"math/big"
	"math/bits"
	"slices"
	"sort"

	"prearm/api"
	"prearm/internal/core/earnings"
	"prearm/protocol/unit"
)

// A Division shares each of a region's pots among its homes, by what they offered in its time. A home's amounts depend only
// on its own figures and on the totals, so equal offers earn the same, and one home can be worked out alone.
type Division struct {
	*Takings
	// offered has the watt-milliseconds of all homes that are paid, for each pot. It is zero for one that cannot be divided.
	offered []int64
	// given has the minor units that [Division.Homes] has given out, for each line.
	given []int64
}

// sliver is as far as a tally's end lies from the end of the hour or the sale that it is for.
const sliver = unit.UTC(earnings.HeldInterval * 5 / 4 / 1e6)

// meet visits the pots in which an offer counts, with the watt-milliseconds that a figure of 1 then stands for.
func (t *Takings) meet(o *earnings.Offer, visit func(pot int, weight int64)) {
	for i := sort.Search(len(t.pots), func(i int) bool { return t.pots[i].To > o.From }); i < len(t.pots) && t.pots[i].From < o.To; i++ {
		p := &t.pots[i]
		if common := min(p.To, o.To) - max(p.From, o.From); common >= min(sliver, (o.To-o.From)/2, (p.To-p.From)/2) {
			visit(i, portion(1000*o.Seconds, int64(common), int64(o.To-o.From)))
		}
	}
}

// Divide takes the offers of all the region's shards, of which it needs no figures. It adds to the lines' caveats.
func (t *Takings) Divide(offers []earnings.Offer) *Division {
	d, seen := &Division{t, make([]int64, len(t.pots)), make([]int64, len(t.Lines))}, make([]int64, len(t.pots))
	for i := range offers {
		var long []int
		t.meet(&offers[i], func(pot int, weight int64) {
			d.offered[pot] += weight * offers[i].Total
			if seen[pot] += weight * (offers[i].Total + offers[i].Barred); weight > 2*int64(sliver) {
				long = append(long, pot)
			}
		})
		if len(long) > 1 { // nothing says in which of them each home offered
			t.doubt(long...)
		}
	}
	for i, p := range t.pots {
		if p.awaited || d.offered[i] < p.paid/100 { // the first home to send its tally would seem to have earned it all
			d.offered[i] = 0
		} else if unseen := p.held - seen[i]; unseen > max(p.held/10, portion(p.held, 2*int64(sliver), int64(p.To-p.From))) {
			t.doubt(i)
		}
	}
	return d
}

func (t *Takings) doubt(pots ...int) {
	for _, i := range pots {
		for line := range t.pots[i].nets {
			t.Lines[line].Caveats |= Estimated
		}
	}
}

// An Earning is a home's part of a line.
type Earning struct {
	*Line
	OfferedWh, Minor int64
}

// Merged adds up a home's earnings from several shards, so that it has one for each line, in order of day.
func Merged(earnings []Earning) (merged []Earning) {
	for _, e := range earnings {
		if i := slices.IndexFunc(merged, func(m Earning) bool { return m.Line == e.Line }); i >= 0 {
			merged[i].OfferedWh, merged[i].Minor = merged[i].OfferedWh+e.OfferedWh, merged[i].Minor+e.Minor
		} else {
			merged = append(merged, e)
		}
	}
	sort.SliceStable(merged, func(i, j int) bool { return merged[i].Day < merged[j].Day })
	return merged
}

// A credit is a home's motes in a line, in 128 bits, and the watt-milliseconds that it offered.
type credit struct {
	high, low uint64
	offered   int64
}

func (c *credit) add(high, low uint64) {
	var carry uint64
	c.low, carry = bits.Add64(c.low, low, 0)
	c.high += high + carry
}

// Homes visits each of so many homes that offered anything, given the offers with their figures. The earnings are in order of day,
// and valid only during the visit. What rounding takes or gives on one day is carried to the next, so that a home's month is
// within half a minor unit for each product.
func (d *Division) Homes(offers []earnings.Offer, homes int, visit func(place int, earnings []Earning)) {
	credits := d.credits(offers, homes)
	series := make([]int, len(d.Lines))
	for i, l := range d.Lines {
		series[i] = slices.IndexFunc(d.Lines, func(first *Line) bool { return first.Product == l.Product && first.Currency == l.Currency })
	}
	carried := make([]uint64, len(d.Lines))
	var earnings []Earning
	for place := range homes {
		for i := range carried {
			carried[i] = half
		}
		earnings = earnings[:0]
		for i, l := range d.Lines {
			if c := credits[i*homes+place]; c.offered > 0 {
				c.add(0, carried[series[i]])
				minor, left := bits.Div64(c.high, c.low, motes)
				carried[series[i]], d.given[i] = left, d.given[i]+int64(minor)
				earnings = append(earnings, Earning{l, (c.offered + millisPerHour/2) / millisPerHour, int64(minor)})
			}
		}
		if len(earnings) > 0 {
			visit(place, earnings)
		}
	}
}

// credits returns those of each home, one line after another.
func (d *Division) credits(offers []earnings.Offer, homes int) []credit {
	credits := make([]credit, len(d.Lines)*homes)
	for i := range offers {
		o := &offers[i]
		d.meet(o, func(pot int, weight int64) {
			if d.offered[pot] == 0 {
				return
			}
			for line, net := range d.pots[pot].nets {
				own, each := credits[line*homes:][:homes], scale(net, weight, d.offered[pot]).Uint64()
				for place := range own {
					figure := o.At(place)
					own[place].add(bits.Mul64(uint64(figure), each))
					own[place].offered += figure * weight
				}
			}
		})
	}
	return credits
}

// Aggregator is the payee of the cut.
const Aggregator = "aggregator"

// Rest visits what is left of each line once all homes have been given theirs: the aggregator's cut, what was earned
// in a time whose offers are not recorded or not yet in, and what rounding has left over, which may be less than nothing.
func (d *Division) Rest(visit func(l *Line, payee string, minor int64)) {
	undivided := make([]big.Int, len(d.Lines))
	for i, p := range d.pots {
		for line, net := range p.nets {
			if d.offered[i] == 0 {
				undivided[line].Add(&undivided[line], net)
			}
		}
	}
	for i, l := range d.Lines {
		revenue, cut := l.Amounts()
		visit(l, Aggregator, cut)
		unowned := rounded(&undivided[i])
		if unowned != 0 {
			visit(l, "undivided", unowned)
		}
		if left := revenue - cut - unowned - d.given[i]; left != 0 {
			visit(l, "rounding", left)
		}
	}
}

// Undivided reports whether some of the region's money goes to no home.
func (d *Division) Undivided() bool {
	for i, p := range d.pots {
		for _, net := range p.nets {
			if d.offered[i] == 0 && rounded(net) > 0 {
				return true
			}
		}
	}
	return false
}

// Shown returns one home's earnings as the API gives them, and their sum in each currency.
func Shown(earnings []Earning) (days, totals []api.Earning) {
	show := func(e Earning) api.Earning {
		return api.Earning{
			Day: e.Day, Region: e.Region, Product: e.Product, Currency: e.Currency, Offered: e.OfferedWh, Amount: string(e.AppendAmount(nil, e.Minor)), Caveats: e.Caveats.Names(),
		}
	}
	days, totals = []api.Earning{}, []api.Earning{}
	var sums []Earning
	for _, e := range earnings {
		i := slices.IndexFunc(sums, func(sum Earning) bool { return sum.Currency == e.Currency })
		if days = append(days, show(e)); i < 0 {
			i, sums = len(sums), append(sums, Earning{Line: &Line{Currency: e.Currency, decimals: e.decimals}})
		}
		sums[i].OfferedWh, sums[i].Minor, sums[i].Caveats = sums[i].OfferedWh+e.OfferedWh, sums[i].Minor+e.Minor, sums[i].Caveats|e.Caveats
	}
	for _, sum := range sums {
		totals = append(totals, show(sum))
	}
	sort.SliceStable(days, func(i, j int) bool { return days[i].Day < days[j].Day })
	return days, totals
}
