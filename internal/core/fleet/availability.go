package fleet

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/armed"
	"prearm/internal/core/availability"
	"prearm/internal/core/sales"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// Availability is what was armed in each half hour, as it has been answered.
type Availability struct {
	Record armed.Record
	// Additions counts the commands that have added to the record.
	Additions uint64
	Gaps      armed.Gaps `json:",omitempty"`
}

// A HalfHour is a Period with the revisions of its availability.
type HalfHour struct {
	Period
	Armed armed.Record `json:",omitempty"`
	// Unfounded says that it had ended when the cluster began.
	Unfounded bool `json:",omitempty"`
	// Trusted is the clock that dates it, if the operator has named one.
	Trusted settlement.Basis `json:",omitempty"`
}

// Began returns the true time of the first contract.
func (b *Books) Began() unit.UTC {
	if dates := b.sold().Dates; len(dates) > 0 {
		return dates[0]
	}
	return 0
}

// Armed adds figures to the record of availability.
type Armed struct {
	Figures []armed.Figures
	// Additions is [Availability.Additions] from before the shards were asked. Older figures could undo a correction.
	Additions uint64 `json:",omitempty"`
}

// longestPeriod bounds the work of one request.
const longestPeriod = 366 * 24 * time.Hour

// CheckPeriod refuses a span that cannot be listed.
func CheckPeriod(span settlement.Span) *Refusal {
	if span.From <= 0 || span.From > span.To || span.To > unit.LastUTC || span.From.Add(longestPeriod) < span.To {
		return refuse(Invalid, "from %v to %v: ask for a period of at most a year, with from before to", span.From, span.To)
	}
	return nil
}

// A FloorsQuery is what to ask of the shards about their floors.
type FloorsQuery struct {
	availability.Query
	// Regional takes the place of the query's Sold, in the regions that sold a product of their own for any of the time.
	Regional map[string]availability.SoldTimes `json:",omitempty"`
	// Marks sum up both.
	Marks []armed.Sold `json:",omitempty"`
}

// For returns what to ask of one shard.
func (q FloorsQuery) For(t *topology.Topology, id shard.ID) availability.Query {
	region, _ := t.RegionOf(id)
	if own, found := q.Regional[region.Name]; found {
		q.Sold = own
	}
	return q.Query
}

// SameSales reports whether two queries have the same products as sold. Each reading of a clock moves their dates a little.
func (q FloorsQuery) SameSales(other FloorsQuery) bool {
	return slices.EqualFunc(q.Marks, other.Marks, func(a, b armed.Sold) bool {
		return a.Mark == b.Mark && a.From.Sub(b.From).Abs() <= unit.StepTolerance
	})
}

// FloorsQuery returns that for the half hours that meet a span.
func (b *Books) FloorsQuery(span settlement.Span) FloorsQuery {
	whole := settlement.Span{From: availability.PeriodOf(span.From), To: availability.PeriodOf(span.To).Add(availability.Period) - 1}
	// What a shard counted is dated by its start, which may lie in the half hour before.
	dated := settlement.Span{From: whole.From.Add(-availability.Period), To: whole.To}
	q := FloorsQuery{Query: availability.Query{From: whole.From, To: whole.To, Clocks: b.Surroundings(dated).Clocks.Clone()}, Regional: map[string]availability.SoldTimes{}}
	for s := range b.sold().Between(whole.From, whole.To+1) {
		q.add(s)
	}
	return q
}

// add adds the next stretch.
func (q *FloorsQuery) add(s sales.Stretch) {
	extended := func(sold availability.SoldTimes, region string) availability.SoldTimes {
		sale := s.SaleOf(region)
		next := availability.SoldTime{From: s.From, To: s.To, Product: sale.Product, Sustain: cmp.Or(sale.Endurance, s.Sustain), Scheduled: s.Sustain}
		if n := len(sold); n > 0 && sold[n-1].Product == next.Product && sold[n-1].Sustain == next.Sustain && sold[n-1].Scheduled == next.Scheduled {
			sold[n-1].To = s.To
			return sold
		}
		return append(sold, next)
	}
	var named []byte
	if s.Product != contract.Static {
		named = s.Product.Append(named)
	}
	for _, sale := range s.Sales {
		if sale.Product.Endurance == 0 && sale.Endurance > s.Sustain { // only a declaration makes a past sustain time longer
			named = wire.Millis(named, sale.Endurance)
		}
		if sale.Product == s.Product {
			continue
		}
		named = sale.Product.Append(wire.Bytes(named, sale.Region))
		if _, found := q.Regional[sale.Region]; !found {
			q.Regional[sale.Region] = slices.Clone(q.Sold)
		}
	}
	for region, sold := range q.Regional {
		q.Regional[region] = extended(sold, region)
	}
	q.Sold = extended(q.Sold, "")
	if mark, n := crc32.ChecksumIEEE(named), len(q.Marks); n > 0 && q.Marks[n-1].Mark == mark {
		q.Marks[n-1].To = s.To
	} else {
		q.Marks = append(q.Marks, armed.Sold{From: s.From, To: s.To, Mark: mark})
	}
}

func (s *State) recordArmed(a *Armed) *Refusal {
	if a.Additions != s.Availability.Additions {
		return refuse(Conflict, "newer figures of availability were recorded meanwhile: try again")
	}
	s.Availability.Additions++
	for _, f := range a.Figures {
		s.Availability.Record.Add(f, s.Time, s.Availability.Gaps)
	}
	return nil
}
