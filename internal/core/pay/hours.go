// Package pay works out the month's end: what each region sold, held and delivered in each hour, and each home's part.
package pay

import (
	"math"
	"slices"
	"sort"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/protocol/unit"
)

const millisPerHour = int64(time.Hour / time.Millisecond)

// Month returns the hours of a span, in order of time and then of region. floors has each shard's answer to books.Floors.
func Month(span settlement.Span, regions []topology.Region, books *fleet.Month, floors map[shard.ID][]shard.PeriodFloor) api.Month {
	m := api.Month{From: span.From.Time(), To: span.To.Time(), Regions: []api.RegionMonth{}, Hours: []api.RegionHour{}, Events: []api.MonthEvent{}}
	held := make([]map[unit.UTC]int64, len(regions))
	for i, region := range regions {
		m.Regions = append(m.Regions, api.RegionMonth{Region: region.Name, Products: []string{}, Sold: new(int64), Delivered: new(int64), Payable: new(int64)})
		held[i] = make(map[unit.UTC]int64)
		for _, id := range region.Shards {
			for _, floor := range floors[id] {
				held[i][span.From.Add(floor.From.Sub(span.From).Truncate(time.Hour))] += floor.WattMillis
			}
		}
	}
	for from := span.From; from < span.To; from = from.Add(time.Hour) {
		hour, rows := settlement.Span{From: from, To: min(from.Add(time.Hour), span.To)}, make([]api.RegionHour, len(regions))
		sales, events := salesIn(books.Sales, hour), eventsIn(books.Events, hour)
		for i, region := range regions {
			row := &rows[i]
			*row = api.RegionHour{From: from.Time(), Region: region.Name, Held: held[i][from] / millisPerHour}
			row.Products, row.Sold = sold(sales, region.Name, hour)
			row.Delivered, row.Factor = performed(events, region, hour)
		}
		findPayable(rows)
		for i := range rows {
			addHour(&m.Regions[i], &rows[i])
		}
		m.Hours = append(m.Hours, rows...)
	}
	for i := range books.Events {
		if c := &books.Events[i]; c.Event.Crossing >= span.From {
			m.Events = append(m.Events, api.MonthEvent{Event: uint64(c.Event.ID), Revision: settled(c).Number, Closed: c.Event.Closed})
		}
	}
	return m
}

func addHour(sum *api.RegionMonth, h *api.RegionHour) {
	sum.Sold, sum.Held, sum.Delivered, sum.Payable = plus(sum.Sold, h.Sold), sum.Held+h.Held, plus(sum.Delivered, h.Delivered), plus(sum.Payable, h.Payable)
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

func salesIn(sales []settlement.Sale, hour settlement.Span) []settlement.Sale {
	from := func(t unit.UTC) int { return sort.Search(len(sales), func(i int) bool { return sales[i].From >= t }) }
	return sales[max(from(hour.From+1)-1, 0):from(hour.To)]
}

func eventsIn(events []fleet.Case, hour settlement.Span) (meeting []*fleet.Case) {
	for i := range events {
		if e := &events[i].Event; e.Crossing < hour.To && e.End >= hour.From {
			meeting = append(meeting, &events[i])
		}
	}
	return meeting
}

func sold(sales []settlement.Sale, region string, hour settlement.Span) (products []string, wattHours *int64) {
	var wattMillis int64
	known := true
	for i, sale := range sales {
		from, to := max(sale.From, hour.From), hour.To
		if i+1 < len(sales) {
			to = min(to, sales[i+1].From)
		}
		if from >= to {
			continue
		}
		known = known && sale.Source != settlement.Assumed && (sale.Shares != nil || sale.Share == 0)
		wattMillis += int64(sale.Shares[region]) * to.Sub(from).Milliseconds()
		if name := sale.ProductOf(region).String(); sale.Shares[region] > 0 && !slices.Contains(products, name) {
			products = append(products, name)
		}
	}
	if !known {
		return products, nil
	}
	return products, new(wattMillis / millisPerHour)
}

// settled returns an event's latest revision, or the zero one if that is not of the whole event and every shard.
func settled(c *fleet.Case) *settlement.Revision {
	if n := len(c.Revisions); n > 0 && len(c.Revisions[n-1].Lacking) == 0 && c.Revisions[n-1].Event.End == c.Event.End {
		return &c.Revisions[n-1]
	}
	return new(settlement.Revision)
}

func performed(events []*fleet.Case, region topology.Region, hour settlement.Span) (millijoules *int64, factor *float64) {
	millijoules, factor = new(int64), new(1.0)
	for _, c := range events {
		e, r := &c.Event, settled(c)
		if k, known := r.FactorOf(region.Name); !known {
			factor = nil
		} else if factor != nil {
			*factor = min(*factor, k)
		}
		switch {
		case e.Crossing < hour.From || millijoules == nil:
		case r.Number == 0:
			millijoules = nil
		default:
			for _, id := range region.Shards {
				cut, _ := r.Cut(id)
				*millijoules += int64(cut.Totals.Energy)
			}
		}
	}
	return millijoules, factor
}

// findPayable pays each region for what it held of its own sale. What regions of one product lack together is then made
// up from what others of them held beyond theirs, since a loan is for just that.
func findPayable(rows []api.RegionHour) {
	if slices.ContainsFunc(rows, func(r api.RegionHour) bool { return r.Sold == nil }) {
		return
	}
	for i, row := range rows {
		var lacking, beyond float64
		for _, other := range rows {
			if slices.Equal(other.Products, row.Products) {
				lacking, beyond = lacking+float64(max(*other.Sold-other.Held, 0)), beyond+float64(max(other.Held-*other.Sold, 0))
			}
		}
		counted := float64(min(row.Held, *row.Sold))
		if row.Held > *row.Sold {
			counted += float64(row.Held-*row.Sold) * min(lacking, beyond) / beyond
		}
		if row.Factor != nil {
			rows[i].Payable = new(int64(math.Floor(counted * *row.Factor)))
		} else if counted == 0 {
			rows[i].Payable = new(int64)
		}
	}
}
