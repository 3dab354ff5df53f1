package fleet

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"prearm/internal/core/sales"
	"prearm/internal/core/settlement"
	"prearm/internal/core/timeline"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// An AlmanacQuery asks about a period. With Trace it must begin and end at whole seconds.
type AlmanacQuery struct {
	contract.Period
	Trace bool `json:",omitempty"`
}

// A ContinuousPast answers an [AlmanacQuery].
type ContinuousPast struct {
	// Sales are those that meet the period, past or not.
	Sales contract.ContinuousSales
	// The rest is given only with the trace. Frequency has each second's, or zero. Contracts say which group each region was in.
	Frequency []unit.Millihertz `json:",omitempty"`
	Contracts []sales.Stretch   `json:",omitempty"`
	Clocks    timeline.Evidence
}

// An AlmanacReader gathers an answer from the state and the group's history.
type AlmanacReader struct {
	query   AlmanacQuery
	unfiled almanacPage
	sales   map[string]contract.ContinuousSales
	seconds []unit.Millihertz
	ties    timeline.Ties
}

// BeginAlmanac returns a reader that has what is not yet in the history.
func (s *State) BeginAlmanac(q AlmanacQuery) *AlmanacReader {
	r := &AlmanacReader{query: q, sales: make(map[string]contract.ContinuousSales)}
	r.unfiled = almanacPage{Number: s.Almanac.Pages + 1, Sales: slices.Concat(s.Almanac.Sales, s.Config.Continuous)}
	if q.Trace {
		r.unfiled.Trace, r.seconds = slices.Clone(s.Almanac.Trace), make([]unit.Millihertz, q.To.Sub(q.From)/time.Second)
	}
	return r
}

// Keys returns the ranges of keys, both ends included, of the deposits to pass to Add in the order of the log.
func (r *AlmanacReader) Keys() [][2]int64 {
	q := r.query
	keys := [][2]int64{{salesKey, salesKey}, {hourKey(salesKey, q.From), hourKey(salesKey, q.To)}}
	if q.Trace { // with the nearest ties on each side
		keys = append(keys, [2]int64{traceKey, traceKey}, [2]int64{hourKey(traceKey, q.From) - 1, hourKey(traceKey, q.To) + 1})
	}
	return keys
}

// Add takes a page, unless it was filed after the reader began.
func (r *AlmanacReader) Add(deposit []byte) error {
	var page almanacPage
	err := DecodeStrictly(bytes.NewReader(deposit), &page)
	if err == nil && page.Number < r.unfiled.Number {
		r.add(&page)
	}
	return err
}

func (r *AlmanacReader) add(page *almanacPage) {
	for _, sale := range page.Sales {
		if sale.From >= r.query.To || sale.To <= r.query.From {
			continue
		}
		own := r.sales[sale.Region]
		if n := len(own); n > 0 && own[n-1].To > sale.From { // a clock that was ahead has ended a time that was then sold again
			before, _ := own.Cut(sale.From)
			_, after := own.Cut(sale.To)
			r.sales[sale.Region] = slices.Concat(before, contract.ContinuousSales{sale}, after)
		} else {
			r.sales[sale.Region] = append(own, sale)
		}
	}
	if r.query.Trace {
		page.Trace.Play(r.query.From, r.seconds)
		r.ties = append(r.ties, page.Ties...)
	}
}

// EndAlmanac returns the answer of a reader that has been given its deposits.
func (b *Books) EndAlmanac(r *AlmanacReader) (past ContinuousPast) {
	r.add(&r.unfiled)
	for _, own := range r.sales {
		past.Sales = append(past.Sales, own...)
	}
	slices.SortStableFunc(past.Sales, func(a, b contract.ContinuousSale) int { return cmp.Compare(a.Region, b.Region) })
	if q := r.query; q.Trace {
		forged := func(t timeline.Tie) bool {
			return slices.ContainsFunc(b.Almanac.Forged, func(s settlement.Span) bool { return s.Holds(t.Posted) })
		}
		past.Clocks = b.Meter.ClocksAround(settlement.Span{From: q.From, To: q.To}, slices.DeleteFunc(r.ties, forged)).Clone()
		past.Frequency, past.Contracts = r.seconds, slices.Collect(b.sold().Between(q.From, q.To))
	}
	return past
}
