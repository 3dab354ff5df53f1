package checkin

import (
	"math"
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// MaxTallies is the most in one request.
const MaxTallies = 8

// A Tally is a device's account of its continuous plan within one quarter-hour. A reboot, a lapse or a step of the cluster's
// clock ends one early, so a quarter-hour may have several. Number and From tell a device's tallies apart. Of two copies, the
// longer is the later.
type Tally struct {
	Number uint32
	// From is a whole second of the cluster's time. Length is in whole seconds too, and ends within From's quarter-hour.
	From   Moment
	Length time.Duration
	// Unmeasured is the part of Length in which the battery had a share and could not be read. Nothing counts as delivered in it.
	Unmeasured time.Duration
	Means
}

// Means are watts, averaged over the whole quarter-hour, however short the tally. So they add up, and each watt is 900 J.
type Means struct {
	// Offered is the device's reach, and Held as much of its share as it had the room and the charge for.
	Offered, Held unit.Watts
	// OwedUp is what the line asked for below nominal, and OwedDown above it.
	OwedUp, OwedDown unit.Watts
	// Up and Down are what was delivered while it was told each, against the baseline. They are negative if it went the wrong way.
	Up, Down unit.Watts
	// Error is how far delivery was from what was owed, either way.
	Error unit.Watts
	// Baseline is what the battery would have drawn without the plan.
	Baseline unit.Watts
}

// Each returns the figures, in the order in which they are encoded.
func (m *Means) Each() [8]*unit.Watts {
	return [...]*unit.Watts{&m.Offered, &m.Held, &m.OwedUp, &m.OwedDown, &m.Up, &m.Down, &m.Error, &m.Baseline}
}

// End returns the time just after the tally.
func (t *Tally) End() unit.UTC { return t.From.Time.Add(t.Length) }

// expectedAfter returns the tally that most often follows: a whole quarter-hour, with the same offer, share and error.
func expectedAfter(last *Tally) Tally {
	from := Moment{Era: last.From.Era, Time: last.End()}
	return Tally{Number: last.Number + 1, From: from, Length: plan.Quarter, Means: Means{Offered: last.Offered, Held: last.Held, Error: last.Error}}
}

// AppendTallies appends a list of tallies. Each is written as its difference from what the one before would suggest,
// and a byte says which of its parts differ at all.
func AppendTallies(b []byte, tallies []Tally) []byte {
	b = wire.Uint(b, len(tallies))
	var last Tally
	for _, t := range tallies {
		like := expectedAfter(&last)
		moved, cut := t.Number != like.Number || t.From != like.From, t.Length != like.Length || t.Unmeasured != 0
		resized := t.Offered != like.Offered || t.Held != like.Held
		if b = wire.Flags(b, moved, cut, resized); moved {
			b = wire.Uint(wire.Uint(wire.Uint(b, t.Number), t.From.Era), t.From.Time/1000)
		}
		if cut {
			b = wire.Uint(wire.Uint(b, t.Length/time.Second), t.Unmeasured/time.Second)
		}
		if resized {
			b = wire.Int(wire.Int(b, t.Offered-like.Offered), t.Held-like.Held)
		}
		b = wire.Int(wire.Int(wire.Uint(wire.Uint(b, t.OwedUp), t.OwedDown), t.Up-t.OwedUp), t.Down-t.OwedDown)
		b, last = wire.Int(wire.Int(b, t.Error-like.Error), t.Baseline), t
	}
	return b
}

// ReadTallies appends to a list what [AppendTallies] wrote, and fails if that has more than most.
func ReadTallies(r *wire.Reader, tallies []Tally, most int) []Tally {
	const quarter, span = uint64(plan.Quarter / time.Second), 2 * int64(MaxWatts)
	var last Tally
	for n := r.UpTo(uint64(most)); n > 0 && !r.Failed(); n-- {
		t := expectedAfter(&last)
		var moved, cut, resized bool
		if r.Flags(&moved, &cut, &resized); moved {
			t.Number = uint32(r.UpTo(math.MaxUint32))
			t.From = Moment{Era: Era(r.UpTo(math.MaxUint32)), Time: unit.UTC(r.UpTo(MaxTime/1000)) * 1000}
		}
		if cut {
			t.Length, t.Unmeasured = time.Duration(r.UpTo(quarter))*time.Second, time.Duration(r.UpTo(quarter))*time.Second
		}
		if resized {
			t.Offered += unit.Watts(r.Within(span))
			t.Held += unit.Watts(r.Within(span))
		}
		t.OwedUp, t.OwedDown = readWatts(r), readWatts(r)
		t.Up, t.Down = t.OwedUp+unit.Watts(r.Within(span)), t.OwedDown+unit.Watts(r.Within(span))
		t.Error += unit.Watts(r.Within(span))
		if t.Baseline = unit.Watts(r.Within(span)); !t.sound() {
			r.Fail()
		}
		tallies, last = append(tallies, t), t
	}
	return tallies
}

func (t *Tally) sound() bool {
	for _, w := range t.Each() {
		if max(*w, -*w) > MaxWatts {
			return false
		}
	}
	return min(t.Offered, t.Held, t.Error) >= 0 && t.Unmeasured <= t.Length && t.From.Time <= MaxTime &&
		t.End() <= plan.QuarterOf(t.From.Time).Add(plan.Quarter)
}
