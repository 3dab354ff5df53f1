package fleet

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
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
	// Contracts are from [sales.History.Sharing].
	Contracts []sales.Stretch `json:",omitempty"`
	// The rest is given only with the trace. Frequency has each second's, or zero.
	Frequency []unit.Millihertz `json:",omitempty"`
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
		// A declaration takes the place of what was filed. So does a time that is sold again, after a clock that was ahead had ended it.
		first := sort.Search(len(own), func(i int) bool { return own[i].To > sale.From })
		r.sales[sale.Region] = append(own[:first], own[first:].With(sale)...)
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
	q := r.query
	if past.Contracts = b.sold().Sharing(q.From, q.To); q.Trace {
		forged := func(t timeline.Tie) bool {
			return slices.ContainsFunc(b.Almanac.Forged, func(s settlement.Span) bool { return s.Holds(t.Posted) })
		}
		past.Clocks = b.Meter.ClocksAround(settlement.Span{From: q.From, To: q.To}, slices.DeleteFunc(r.ties, forged)).Clone()
		past.Frequency = r.seconds
	}
	return past
}
