package ledger

import (
	"time"

	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// peakPeriod is the least for which a peak is remembered. Promise 5 counts old responses at their peak for far longer.
const peakPeriod = 4 * time.Second

// OldestPeak is the most.
const OldestPeak = 2 * peakPeriod

// A Peak is the most that some watts have been, in the present peakPeriod of a shard's age and in the one before.
type Peak struct {
	period        int64
	present, last unit.Watts
}

// Note takes the watts at an age.
func (p *Peak) Note(watts unit.Watts, age time.Duration) {
	switch period := int64(age / peakPeriod); period {
	case p.period:
		p.present = max(p.present, watts)
	case p.period + 1:
		*p = Peak{period, watts, p.present}
	default:
		*p = Peak{period: period, present: watts}
	}
}

// Most returns the peak.
func (p *Peak) Most() unit.Watts { return max(p.present, p.last) }

// Append appends the encoded peak to b.
func (p *Peak) Append(b []byte) []byte {
	return wire.Uint(wire.Uint(wire.Uint(b, p.period), p.present), p.last)
}

// ReadPeak reads what [Peak.Append] wrote.
func ReadPeak(r *wire.Reader) Peak {
	return Peak{int64(r.Uint()), unit.Watts(r.Uint()), unit.Watts(r.Uint())}
}
