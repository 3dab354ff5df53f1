package shard

import (
	"slices"
	"time"

	"prearm/internal/core/timeline"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// Period is the time over which armed capacity is paid for.
const Period = 30 * time.Minute

// PeriodOf returns the start of the period that holds t.
func PeriodOf(t unit.UTC) unit.UTC { return t - t%unit.UTC(Period.Milliseconds()) }

// PeriodFloor is how the floor stood in one period, so far. Keeping it here, entry by
// entry, catches the dips that any sampling from outside would miss.
type PeriodFloor struct {
	From unit.UTC
	// Covered is how much of the period is accounted for.
	Covered time.Duration
	// WattMillis is the floor's integral.
	WattMillis int64
	Lowest     unit.Watts
}

// Whole reports whether all of the period is accounted for, so that Lowest holds throughout.
func (s PeriodFloor) Whole() bool { return s.Covered >= Period-unit.StepTolerance }

// Availability holds the periods that were last added to, the latest begun first.
type Availability [4]PeriodFloor

// record accounts for a time in which the floor was at least the given one.
func (s *Availability) record(from, to unit.UTC, floor unit.Watts) {
	from = max(from, to.Add(-Period*time.Duration(len(s))))
	for from < to {
		start := PeriodOf(from)
		i := slices.IndexFunc(s[:], func(p PeriodFloor) bool { return p.From == start })
		if i < 0 {
			i = 0
			copy(s[1:], s[:])
			s[0] = PeriodFloor{From: start, Lowest: floor}
		}
		end := min(to, start.Add(Period))
		length := min(end.Sub(from), Period-s[i].Covered) // time that steps back is not paid for twice
		s[i].Covered += length
		s[i].WattMillis += int64(floor) * length.Milliseconds()
		s[i].Lowest = min(s[i].Lowest, floor)
		from = end
	}
}

// Append appends the encoded periods to b.
func (s *Availability) Append(b []byte) []byte {
	for _, p := range s {
		b = wire.Uint(wire.Uint(wire.Millis(wire.Uint(b, p.From), p.Covered), p.WattMillis), p.Lowest)
	}
	return b
}

// Read replaces s with what Append wrote.
func (s *Availability) Read(r *wire.Reader) {
	for i := range s {
		s[i] = PeriodFloor{From: unit.UTC(r.Uint()), Covered: r.Millis(), WattMillis: int64(r.Uint()), Lowest: unit.Watts(r.Uint())}
	}
}

const (
	// While the time is in doubt, the floor is noted in stretches of
	// stretchInterval, for as long as maxUndated of them: an hour.
	stretchInterval = 5 * time.Second
	maxUndated      = 720
)

// A stretch is a length of time, and the least that the floor was in it.
type stretch struct {
	length time.Duration
	floor  unit.Watts
}

// availability puts armed time into periods, once it is sure which they are.
type availability struct {
	Availability
	// undated are the stretches up to the latest entry that are in no period yet.
	undated []stretch
}

// note accounts for the time since the last entry. Between entries the floor
// can only fall, so it was at least what is left of it now.
func (a *availability) note(t *timeline.Timeline, since timeline.Gap, floor unit.Watts) {
	if !since.Measured {
		a.undated = a.undated[:0] // nothing can date them now
	}
	if last := len(a.undated) - 1; last >= 0 && t.InDoubt() && a.undated[last].length < stretchInterval {
		a.undated[last] = stretch{a.undated[last].length + since.Length, min(a.undated[last].floor, floor)}
	} else {
		a.undated = append(a.undated, stretch{since.Length, floor})
	}
	due := len(a.undated)
	if t.InDoubt() {
		due -= maxUndated // after so long, it is taken to be the meter that is wrong
	}
	if due <= 0 {
		return
	}
	from := t.Now
	for _, s := range a.undated {
		from = from.Add(-s.length)
	}
	for _, s := range a.undated[:due] {
		a.record(from, from.Add(s.length), s.floor)
		from = from.Add(s.length)
	}
	a.undated = slices.Delete(a.undated, 0, due)
}

func (a *availability) append(b []byte) []byte {
	return wire.List(a.Append(b), a.undated, func(b []byte, s stretch) []byte { return wire.Uint(wire.Uint(b, s.length), s.floor) })
}

func (a *availability) read(r *wire.Reader) {
	a.Read(r)
	a.undated = wire.ReadList(r, func(r *wire.Reader) stretch { return stretch{time.Duration(r.Uint()), unit.Watts(r.Uint())} })
}
