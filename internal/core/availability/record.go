// Package availability records how much a shard surely had armed, which is what capacity is paid by.
//
// A shard integrates its floor over time at every entry, which catches brief drops that sampling from outside would miss.
// It keeps the sums by cluster time, and corrects for steps of that clock when they are read, as it does for reports (promise 10).
// Where a correction cuts a sum in two, each side gets only what it must have had, so no answer overstates.
package availability

import (
	"sort"
	"time"

	"prearm/internal/core/roster"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

const (
	// Period is the time over which armed capacity is paid for.
	Period = 30 * time.Minute
	// quarter divides the hours of every time zone.
	quarter = Period / 2

	// maxArmedSpans bounds the record, to 30 years of half hours. The oldest go first.
	maxArmedSpans = 1 << 19
	// dividedSpans is how many of the latest keep their parts: over 14 months of half hours.
	dividedSpans = 25_000
	// crowdedSpans is how many spans a period has before any change but one of product to static begins no more, and adds nothing.
	// So a contract that changes without end cannot push the old ones out.
	crowdedSpans = 32
	// MaxStep bounds the time that one entry accounts for. No lease is longer.
	MaxStep = 4 * Period
	// openings is how many beginnings of a span have their own lowest floor.
	openings = 7
)

// openingLength returns the length of a span's i-th opening.
func openingLength(i int) time.Duration { return unit.StepTolerance << i }

// PeriodOf returns the start of the period that holds t.
func PeriodOf(t unit.UTC) unit.UTC { return t - t%unit.UTC(Period.Milliseconds()) }

// QuarterOf returns the start of the quarter of an hour that holds t.
func QuarterOf(t unit.UTC) unit.UTC { return t - t%unit.UTC(quarter.Milliseconds()) }

// An armedSpan is the floor in one era and one period, and for one product, by that era's time.
type armedSpan struct {
	era      checkin.Era
	from, to unit.UTC
	// product is the one that the shard took to be sold, and so the one whose plans it counted.
	product    armedProduct
	wattMillis int64
	// lowest and highest bound the floor.
	lowest, highest unit.Watts
	// openings are the lowest floors in its first 1, 2, 4 … 64 s, which may truly lie in the period before.
	openings [openings]unit.Watts
	// index is that of the last entry that added to it.
	index uint64
	// Devices that were disowned since made up at most disownedWatts of the floor, and disownedMillis of wattMillis.
	disownedWatts  unit.Watts
	disownedMillis int64
	// parts divide it, so that each sale is paid by its own floor, and time which proves to have been sold otherwise is taken off at about its own.
	parts armedParts
}

// An Record is one shard's record. The zero value is empty.
type Record struct{ spans spans }

// spans are in the order of the log.
type spans []armedSpan

// Note adds the time since the last entry. Between entries the floor can only fall, so its present
// value is a lower bound for all of that time. The floor is of plans that meet the given product, and last for the given time.
func (a *Record) Note(t *timeline.Timeline, index uint64, since time.Duration, floor unit.Watts, product contract.Product, sustain time.Duration) {
	sold := armedProduct{Product: product, sustain: sustain}
	// Even with nothing armed, a product ends a span that does not meet it, since its time inside that one is taken off.
	if n := len(a.spans); floor == 0 && (n == 0 || a.spans[n-1].product.covers(sold)) {
		return
	}
	for from := t.Now.Add(-min(since, MaxStep)); from < t.Now; {
		to := min(t.Now, QuarterOf(from).Add(quarter))
		span := a.spanAt(t.Era(), from, floor, sold)
		if span != nil {
			span.add(index, from, to, floor)
		}
		from = to
	}
}

func (s *armedSpan) add(index uint64, from, to unit.UTC, floor unit.Watts) {
	if s.to < from {
		s.add(index, s.to, from, 0) // nothing was armed in between
	}
	added := int64(floor) * to.Sub(from).Milliseconds()
	s.parts = s.divided().with(armedPart{length: to.Sub(s.to), wattMillis: added, highest: floor}, s.middle())
	for i := range s.openings {
		if from.Sub(s.from) < openingLength(i) {
			s.openings[i] = min(s.openings[i], floor)
		}
	}
	s.to, s.index = to, index
	s.wattMillis += added
	s.lowest = min(s.lowest, floor)
	s.highest = max(s.highest, floor)
}

// middle returns how far into the span its period's second quarter begins.
func (s *armedSpan) middle() time.Duration { return PeriodOf(s.from).Add(quarter).Sub(s.from) }

// divided returns the span's parts. One that has none kept is a single part.
func (s *armedSpan) divided() armedParts {
	if len(s.parts) == 0 && s.from < s.to {
		return armedParts{{s.to.Sub(s.from), s.wattMillis, s.highest, s.disownedMillis}}
	}
	return s.parts
}

// spanAt returns the last span if it is of the same era, period and product, or else begins one. It returns nil
// if the period has no room for that.
func (a *Record) spanAt(era checkin.Era, from unit.UTC, floor unit.Watts, product armedProduct) *armedSpan {
	spans := a.spans
	n := len(spans)
	samePeriod := func(i int) bool { return i >= 0 && spans[i].era == era && PeriodOf(spans[i].from) == PeriodOf(from) }
	if !samePeriod(n-1) || spans[n-1].product != product {
		if samePeriod(n-crowdedSpans) && (!product.static() || spans[n-1].product.static()) {
			return nil
		}
		if n >= 2 && (spans[n-2].product.static() || spans[n-2].lowest > 0 && spans[n-2].product.meets(product.Product, spans[n-1].product.Product)) {
			// No news of another product has followed it, and it has no outage in which a block was missed.
			spans[n-2].parts = spans[n-2].parts.coarse(spans[n-2].middle())
		}
		if n >= dividedSpans {
			spans[n-dividedSpans].parts = nil
		}
		span := armedSpan{era: era, from: from, to: from, product: product, lowest: floor}
		for i := range span.openings {
			span.openings[i] = floor
		}
		spans = append(spans, span)
		spans = spans[max(len(spans)-maxArmedSpans, 0):]
		a.spans = spans
	}
	return &spans[len(spans)-1]
}

// Disown notes that a member, which was here for the given time and never held more than most, was not the fleet's.
func (a *Record) Disown(t *timeline.Timeline, m *roster.Member, most unit.Watts) {
	first := sort.Search(len(a.spans), func(i int) bool { return a.spans[i].index > m.Index })
	for i := first; i < len(a.spans) && (i == first || a.spans[i-1].index <= m.RevokedIndex); i++ {
		span := &a.spans[i]
		from, to := span.from, span.to
		if span.era == t.EraOf(m.Index) {
			from = max(from, m.Enrolled)
		}
		if span.era == t.EraOf(m.RevokedIndex) {
			to = min(to, m.Revoked)
		}
		if from < to {
			span.disownedWatts += most
			span.disownedMillis += int64(most) * to.Sub(from).Milliseconds()
			span.parts.disown(from.Sub(span.from), to.Sub(span.from), most)
		}
	}
}

// lowestUntil returns a lower bound on the floor from the span's start until the given time into it.
func (s armedSpan) lowestUntil(d time.Duration) unit.Watts {
	for i, lowest := range s.openings {
		if d <= openingLength(i) {
			return lowest
		}
	}
	return s.lowest
}

// leastIntegral returns the least that the floor's integral can be over any part of
// the span that is this long. For the whole span it is exact.
func (s armedSpan) leastIntegral(part time.Duration) int64 {
	rest := s.to.Sub(s.from) - part
	return max(int64(s.lowest)*part.Milliseconds(), s.wattMillis-int64(s.highest)*rest.Milliseconds())
}

// Append appends it, encoded, to b.
func (a *Record) Append(b []byte) []byte {
	return wire.List(b, a.spans, func(b []byte, s armedSpan) []byte {
		b = s.product.append(wire.Millis(wire.Uint(wire.Uint(b, s.era), s.from), s.to.Sub(s.from)))
		b = wire.Uint(wire.Uint(wire.Uint(b, s.wattMillis), s.lowest), s.highest)
		for _, lowest := range s.openings {
			b = wire.Uint(b, lowest-s.lowest)
		}
		return s.parts.append(wire.Uint(wire.Uint(wire.Uint(b, s.index), s.disownedWatts), s.disownedMillis))
	})
}

// Read reads what Append wrote.
func (a *Record) Read(r *wire.Reader) {
	a.spans = wire.ReadList(r, func(r *wire.Reader) armedSpan {
		s := armedSpan{era: checkin.Era(r.Uint()), from: unit.UTC(r.Uint())}
		s.to = s.from.Add(r.Millis())
		s.product = readArmedProduct(r)
		s.wattMillis = int64(r.Uint())
		s.lowest = unit.Watts(r.Uint())
		s.highest = unit.Watts(r.Uint())
		for i := range s.openings {
			s.openings[i] = s.lowest + unit.Watts(r.Uint())
		}
		s.index, s.disownedWatts, s.disownedMillis = r.Uint(), unit.Watts(r.Uint()), int64(r.Uint())
		s.parts = wire.ReadList(r, readArmedPart)
		return s
	})
}
