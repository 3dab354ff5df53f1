package measured

import (
	"time"

	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A Row is one second of a region's log, or of a group's, on the meter's time.
type Row struct {
	Second
	// Unknown says that a shard's part of it is lacking, or could not be dated.
	Unknown bool
	// Frequency is the reference meter's, or zero.
	Frequency unit.Millihertz
	Sold      unit.Watts
}

// Gap reports whether the row's power cannot be stated.
func (r Row) Gap() bool { return r.Unknown || r.Second.Gap() }

// dating is how many seconds the log's time may be from the meter's, either way.
const dating = 1

// Lead returns how many rows before a period, and after it, bear on its score.
func Lead(p plan.ContinuousProduct) (before, after int) {
	return int((p.Terms().FullWithin+time.Second-1)/time.Second) + dating, dating
}

// A Score says how well a period's sales were followed. Scores of several periods add up.
type Score struct {
	// Seconds counts those with a sale. Gaps are those of them that could not be scored, for want of a log or of the meter.
	Seconds, Gaps int
	// Held counts those in which the floor was at least 97% of the sale.
	Held int
	// Sold sums the sales of the scored seconds, and Error how far delivery was from the line in them.
	Sold, Error unit.Joules
}

// Add adds another period's score.
func (s *Score) Add(o Score) {
	*s = Score{s.Seconds + o.Seconds, s.Gaps + o.Gaps, s.Held + o.Held, s.Sold + o.Sold, s.Error + o.Error}
}

// ErrorPart returns the mean error as a part of the sale. It is not known if over half of the seconds are gaps.
func (s Score) ErrorPart() (part float64, known bool) {
	if s.Sold == 0 || 2*s.Gaps > s.Seconds {
		return 0, false
	}
	return float64(s.Error) / float64(s.Sold), true
}

// Strays reports whether the error is known, and over the tolerance.
func (s Score) Strays() bool {
	part, _ := s.ErrorPart()
	return 100*part > contract.TolerancePercent
}

// ScoreOf scores rows[from:to], which are a second apart. Delivery is right if the line asked for it at any time within the
// product's speed, which the rows around them show: see [Lead].
func ScoreOf(p plan.ContinuousProduct, rows []Row, from, to int) (s Score) {
	before, after := Lead(p)
	for i := from; i < to; i++ {
		row := &rows[i]
		if row.Sold == 0 {
			continue
		}
		if s.Seconds++; row.Armed >= row.Sold.Percent(100-contract.TolerancePercent) {
			s.Held++
		}
		if row.Gap() || row.Frequency == 0 {
			s.Gaps++
			continue
		}
		least := p.At(row.Sold, row.Frequency)
		most := least
		for _, near := range rows[max(i-before, 0):min(i+after+1, len(rows))] {
			if near.Frequency != 0 {
				owed := p.At(row.Sold, near.Frequency)
				least, most = min(least, owed), max(most, owed)
			}
		}
		s.Sold += unit.Joules(row.Sold)
		s.Error += unit.Joules(max(least-row.Delivered(), row.Delivered()-most, 0))
	}
	return s
}
