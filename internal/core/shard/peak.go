package shard

import (
	"time"

	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// peakPeriod is the least for which a peak is remembered. Promise 5 counts old responses at their peak for far longer.
const peakPeriod = 4 * time.Second

// A peak is the most that some watts have been, in the present peakPeriod of a shard's age and in the one before.
type peak struct {
	period        int64
	present, last unit.Watts
}

func (p *peak) note(watts unit.Watts, age time.Duration) {
	switch period := int64(age / peakPeriod); period {
	case p.period:
		p.present = max(p.present, watts)
	case p.period + 1:
		*p = peak{period, watts, p.present}
	default:
		*p = peak{period: period, present: watts}
	}
}

func (p *peak) most() unit.Watts { return max(p.present, p.last) }

func (p *peak) append(b []byte) []byte {
	return wire.Uint(wire.Uint(wire.Uint(b, p.period), p.present), p.last)
}

func readPeak(r *wire.Reader) peak {
	return peak{int64(r.Uint()), unit.Watts(r.Uint()), unit.Watts(r.Uint())}
}
