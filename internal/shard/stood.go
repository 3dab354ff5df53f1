package shard

import (
	"time"

	"prearm/internal/unit"
	"prearm/internal/wire"
)

// Period is the time over which armed capacity is paid for.
const Period = 30 * time.Minute

// PeriodOf returns the start of the period that holds t.
func PeriodOf(t unit.UTC) unit.UTC { return t - t%unit.UTC(Period.Milliseconds()) }

// Stood is how the floor stood in one period, so far. Keeping it here, entry by
// entry, catches the dips that any sampling from outside would miss.
type Stood struct {
	From unit.UTC
	// WattMillis is the floor's integral.
	WattMillis int64
	Lowest     unit.Watts
}

// Standing holds the latest periods, newest first.
type Standing [4]Stood

// stand accounts for the time since the last entry. Between entries the floor
// can only fall, so it was at least what is left of it now.
func (s *Standing) stand(from, to unit.UTC, floor unit.Watts, lease time.Duration) {
	if to.Sub(from) > lease { // no plan lasts so long: the cluster's time has jumped
		from, floor = max(from, to.Add(-Period*time.Duration(len(s)))), 0
	}
	for {
		start := PeriodOf(from)
		if s[0].From != start {
			copy(s[1:], s[:])
			s[0] = Stood{From: start, Lowest: floor}
		}
		end := min(to, start.Add(Period))
		s[0].WattMillis += int64(floor) * int64(end-from)
		s[0].Lowest = min(s[0].Lowest, floor)
		if from = end; from == to {
			return
		}
	}
}

// Append appends the encoded periods to b.
func (s *Standing) Append(b []byte) []byte {
	for _, p := range s {
		b = wire.Uint(wire.Uint(wire.Uint(b, p.From), p.WattMillis), p.Lowest)
	}
	return b
}

// Read replaces s with what Append wrote.
func (s *Standing) Read(r *wire.Reader) {
	for i := range s {
		s[i] = Stood{From: unit.UTC(r.Uint()), WattMillis: int64(r.Uint()), Lowest: unit.Watts(r.Uint())}
	}
}
