package fleet

import (
	"time"

	"prearm/internal/core/armed"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/protocol/unit"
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
}

// Began returns the true time of the first contract.
func (b *Books) Began() unit.UTC {
	if sales := b.Sales.history(b.Meter.Evidence()).standing; len(sales) > 0 {
		return sales[0].From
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

// FloorsQuery returns what to ask of every shard, for the half hours that meet a span.
func (b *Books) FloorsQuery(span settlement.Span) shard.Query {
	whole := settlement.Span{From: shard.PeriodOf(span.From), To: shard.PeriodOf(span.To).Add(shard.Period) - 1}
	// What a shard counted is dated by its start, which may lie in the half hour before.
	dated := settlement.Span{From: whole.From.Add(-shard.Period), To: whole.To}
	return shard.Query{From: whole.From, To: whole.To, Clocks: b.Surroundings(dated).Clocks.Clone(), Static: b.StaticTimes(whole)}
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
