// Package pay works out the month's end: what each region sold, held and delivered in each hour, what that earned, and each home's part.
package pay

import (
	"math"
	"slices"
	"sort"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/availability"
	"prearm/internal/core/earnings"
	"prearm/internal/core/fleet"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

const millisPerHour = int64(time.Hour / time.Millisecond)

// A Reckoning is a month's figures, with the rates by which each region's homes divide them.
type Reckoning struct {
	api.Month
	Rates map[string]earnings.Rates
	// Each region has a rate for each of the stretches.
	stretches stretches
	events    []fleet.Case
	// step is the longest time that one pot of money is for.
	step time.Duration
	// openFrom, unless zero, is the start of the first step whose homes may yet send what it is divided by.
	openFrom unit.UTC
}

// Month returns the hours of a span, in order of time and then of region. floors has each shard's answer to books.Floors.
func Month(span settlement.Span, regions []topology.Region, books *fleet.Month, floors map[shard.ID][]availability.PeriodFloor) Reckoning {
	m := api.Month{From: span.From.Time(), To: span.To.Time(), Regions: []api.RegionMonth{}, Hours: []api.RegionHour{}, Events: []api.MonthEvent{}}
	m.ContractUnset = books.Unconfirmed
	for _, region := range regions {
		m.Regions = append(m.Regions, emptyMonth(region.Name))
	}
	rates, all := make(map[string]earnings.Rates), stretchesOf(span, regions, books.Sales, floors)
	lost := lossesOf(regions, books, floors)
	for rest := all; len(rest) > 0; {
		hour := settlement.Span{From: rest[0].From, To: min(rest[0].From.Add(time.Hour), span.To)}
		n, events := sort.Search(len(rest), func(i int) bool { return rest[i].From >= hour.To }), eventsIn(books.Events, hour)
		for i, region := range regions {
			row, own := rest[:n].hour(i, region.Name, events)
			row.Delivered, row.RegionUnknown = delivered(events, region, hour)
			row.Forgotten = slices.ContainsFunc(rest[:n], func(s stretch) bool { return s.lostPay(i, region.Name, lost.bearingOn(region.Name, &s)) })
			addHour(&m.Regions[i], &row)
			m.Hours, rates[region.Name] = append(m.Hours, row), append(rates[region.Name], own...)
		}
		rest = rest[n:]
	}
	for i := range books.Events {
		c, list := &books.Events[i], &m.Events
		if c.Event.Crossing < span.From {
			list = &m.Earlier
		}
		r := settled(c)
		*list = append(*list, api.MonthEvent{Event: uint64(c.Event.ID), Revision: r.Number, Closed: c.Event.Closed, Unscored: r.Number != 0 && !r.Scored()})
	}
	return Reckoning{Month: m, Rates: rates, stretches: all, events: books.Events, step: time.Hour}
}

// hour adds up a region's figures in the stretches of one hour.
func (all stretches) hour(region int, name string, events []*fleet.Case) (api.RegionHour, earnings.Rates) {
	row, rates := api.RegionHour{From: all[0].From.Time(), Region: name, Factor: new(1.0)}, make(earnings.Rates, len(all))
	factors := all.factors(region, name, events)
	var sold, held, payable, doubt int64
	soldKnown, payKnown := true, true
	for i := range all {
		s, rate := &all[i], &rates[i]
		product := s.sale.SaleOf(name).Product
		if s.sold(name) > 0 && !slices.Contains(row.Products, product.String()) {
			row.Products = append(row.Products, product.String())
		}
		*rate = earnings.Rate{From: s.From, To: s.To, Held: s.held[region]}
		switch k := factors[product]; {
		case !s.known():
			soldKnown, payKnown = false, payKnown && rate.Held == 0
		case k == nil:
			payKnown = payKnown && s.counted[region] == 0
		default:
			rate.Payable = int64(math.Round(float64(s.counted[region]) * *k))
			doubt += int64(float64(s.doubt[region]) * *k)
		}
		row.Estimated = row.Estimated || slices.Contains(s.estimated, region)
		row.Factor = least(row.Factor, factors[product])
		sold, held, payable = sold+s.sold(name), held+rate.Held, payable+rate.Payable
	}
	if row.Held = held / millisPerHour; soldKnown {
		row.Sold = new(sold / millisPerHour)
	}
	if payKnown {
		row.Payable, row.CoverAssumed = new(payable/millisPerHour), doubt >= millisPerHour
		for i := range rates {
			rates[i].Estimated = row.CoverAssumed || row.Estimated
		}
		return row, rates
	}
	for i := range rates {
		rates[i].Payable, rates[i].Undecided = 0, true
	}
	return row, rates
}

// factors returns a region's pay factor for each product in an hour: the least of the events in which it answered for that product.
func (all stretches) factors(region int, name string, events []*fleet.Case) map[contract.Product]*float64 {
	factors := make(map[contract.Product]*float64)
	for i := range all {
		factors[all[i].sale.SaleOf(name).Product] = new(1.0)
	}
	for i := range all {
		s := &all[i]
		if s.known() && s.sold(name) == 0 && s.counted[region] < millisPerHour {
			continue
		}
		for _, c := range events {
			if !meets(&c.Event, s.Span) {
				continue
			}
			sold, k := s.sale.SaleOf(name).Product, factorOf(c, name)
			for product := range factors {
				if product == sold {
					factors[product] = least(factors[product], k)
				} else if !s.known() && (k == nil || *k < 1) { // it may have sold this one
					factors[product] = nil
				}
			}
		}
	}
	return factors
}

func factorOf(c *fleet.Case, region string) *float64 {
	if k, known := settled(c).FactorOf(region); known {
		return &k
	}
	return nil
}

// least returns the lower factor, which is not known if either is not.
func least(a, b *float64) *float64 {
	if a == nil || b == nil {
		return nil
	}
	return new(min(*a, *b))
}

func emptyMonth(region string) api.RegionMonth {
	return api.RegionMonth{Region: region, Products: []string{}, Sold: new(int64), Delivered: new(int64), Payable: new(int64)}
}

func addHour(sum *api.RegionMonth, h *api.RegionHour) {
	sum.Sold, sum.Held, sum.Delivered, sum.Payable = plus(sum.Sold, h.Sold), sum.Held+h.Held, plus(sum.Delivered, h.Delivered), plus(sum.Payable, h.Payable)
	plus(&sum.Known.Sold, h.Sold)
	plus(&sum.Known.Delivered, h.Delivered)
	if plus(&sum.Known.Payable, h.Payable) == nil {
		sum.Undecided += h.Held
	}
	for _, name := range h.Products {
		if !slices.Contains(sum.Products, name) {
			sum.Products = append(sum.Products, name)
		}
	}
}

// plus adds to a sum, which is not known if either is not.
func plus(sum, more *int64) *int64 {
	if sum == nil || more == nil {
		return nil
	}
	*sum += *more
	return sum
}

// Statements returns the revisions whose energy a span's hours count.
func Statements(span settlement.Span, books *fleet.Month) (revisions []*settlement.Revision) {
	for i := range books.Events {
		if c := &books.Events[i]; c.Event.Crossing >= span.From && settled(c).Number != 0 {
			revisions = append(revisions, settled(c))
		}
	}
	return revisions
}

func meets(e *settlement.Event, span settlement.Span) bool {
	return e.Crossing < span.To && e.End >= span.From
}

func eventsIn(events []fleet.Case, hour settlement.Span) (meeting []*fleet.Case) {
	for i := range events {
		if meets(&events[i].Event, hour) {
			meeting = append(meeting, &events[i])
		}
	}
	return meeting
}

// settled returns an event's latest revision, or the zero one if that is not of the whole event and every shard.
func settled(c *fleet.Case) *settlement.Revision {
	if n := len(c.Revisions); n > 0 && len(c.Revisions[n-1].Lacking) == 0 && c.Revisions[n-1].Event.End == c.Event.End {
		return &c.Revisions[n-1]
	}
	return new(settlement.Revision)
}

// delivered returns a region's energy in the events that began in an hour, or nil if one is not settled.
// It also returns all their energy whose region is not known, since any of that may be this one's, or may not.
func delivered(events []*fleet.Case, region topology.Region, hour settlement.Span) (_ *int64, regionUnknown int64) {
	var millijoules int64
	for _, c := range events {
		if c.Event.Crossing < hour.From {
			continue
		}
		r := settled(c)
		if r.Number == 0 {
			return nil, 0
		}
		for _, cut := range r.Cuts {
			doubted := cut.Totals.RegionUnknownEnergy
			if r.RegionsInDoubt() {
				doubted = cut.Totals.Energy
			}
			if regionUnknown += int64(doubted); slices.Contains(region.Shards, cut.Shard) {
				millijoules += int64(cut.Totals.Energy)
			}
		}
	}
	return &millijoules, regionUnknown
}
