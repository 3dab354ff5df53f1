package fleet

import (
	"maps"
	"slices"

	"prearm/internal/core/settlement"
)

// A Month is what the books hold of a period that is to be paid for.
type Month struct {
	// Sales are in order of time. They cover each half hour that the period meets.
	Sales []settlement.Sale
	// Events are as from [Books.Latest].
	Events []Case
	// Floors asks each shard what it held.
	Floors FloorsQuery
}

// Month returns that of a span, which leaves out its end.
func (b *Books) Month(span settlement.Span) Month {
	sales := b.Sales.history(b.Meter.Evidence())
	m := Month{Floors: b.FloorsQuery(settlement.Span{From: span.From, To: span.To - 1})}
	m.Floors.FloorParts = true
	for _, t := range sales.edgesWithForgotten(m.Floors.From, m.Floors.To) {
		sale := sales.paidAt(t)
		sale.From = t
		if n := len(m.Sales); n == 0 || !sale.SameByRegion(m.Sales[n-1]) || !maps.Equal(sale.Covers, m.Sales[n-1].Covers) {
			m.Sales = append(m.Sales, sale)
		}
	}
	outside := func(e settlement.Event) bool { return e.Crossing >= span.To || e.End < span.From }
	m.Events = b.briefly(slices.DeleteFunc(slices.Clone(b.Meter.Events), outside), false)
	return m
}
