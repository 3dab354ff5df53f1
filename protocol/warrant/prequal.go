package warrant

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// The limits of every test, which each home enforces (promise 9).
const (
	// MaxLength is the longest signal. MaxNotice is how long before its start a home takes a test.
	MaxLength = time.Hour
	MaxNotice = 30 * time.Minute
	// MaxPoints and MaxShards keep a signed test within a reply.
	MaxPoints = 24
	MaxShards = 32
)

const testLabel = "prearm test\x00"

// A Test lets a group of homes follow a signal in place of their sensors, once. They answer it by their usual plans.
type Test struct {
	// Start also names the test. A home plays none that starts before the last one that it played.
	Start unit.UTC
	// Shards bound the group: only a home whose id begins with one of them plays the test.
	Shards []checkin.ShardID
	// MostWatts is the largest share with which a home may answer the signal.
	MostWatts unit.Watts
	Signal    Signal
	// LeastStore has each commanded battery manage its energy as though it began with the least that its share allows.
	// A home whose firmware does not know of this plays no such test.
	LeastStore bool
	// Continuous has only the homes' continuous plans follow the signal. Their plans for dips go on reading the grid.
	// A home whose firmware does not know of this plays no such test.
	Continuous bool
}

// End returns when the signal is over.
func (t *Test) End() unit.UTC { return t.Start.Add(t.Signal.Length()) }

// Check says what is wrong with the test, if anything is.
func (t *Test) Check() error {
	points, sine := t.Signal.Points, t.Signal.Sine
	switch {
	case len(points) < 2 || len(points) > MaxPoints || points[0].At != 0:
		return fmt.Errorf("a signal has 2 to %d points, from time zero", MaxPoints)
	case !slices.IsSortedFunc(points, func(a, b Point) int { return cmp.Compare(a.At, b.At) }):
		return errors.New("a signal's points must be in order of time")
	case t.Signal.Length() > MaxLength:
		return fmt.Errorf("a signal of %v is too long: use %v or less", t.Signal.Length(), MaxLength)
	case sine.Periods > 0 && (sine.Period <= 0 || sine.Period > MaxLength || sine.Until() > t.Signal.Length()):
		return errors.New("a signal's sine must lie within it")
	case len(t.Shards) == 0 || len(t.Shards) > MaxShards:
		return fmt.Errorf("a test is for 1 to %d shards", MaxShards)
	case t.MostWatts <= 0 || t.MostWatts > checkin.MaxWatts:
		return fmt.Errorf("a limit of %d W for each home is out of range: use 1 to %d", t.MostWatts, checkin.MaxWatts)
	}
	return nil
}

// Sign returns the encoded test, followed by its signature.
func (t *Test) Sign(authority ed25519.PrivateKey) Signed {
	b := wire.List(wire.Uint(nil, t.Start), t.Shards, wire.Uint)
	b = wire.Uint(b, t.MostWatts)
	var before Point
	b = wire.List(b, t.Signal.Points, func(b []byte, p Point) []byte {
		b = wire.Int(wire.Millis(b, p.At-before.At), p.Frequency-before.Frequency)
		before = p
		return b
	})
	sine := t.Signal.Sine
	b = wire.Uint(wire.Uint(wire.Millis(wire.Millis(b, sine.From), sine.Period), sine.Periods), sine.Amplitude)
	if t.LeastStore || t.Continuous {
		b = wire.Flags(b, t.LeastStore)
	}
	if t.Continuous { // a field of its own, since older firmware ignores a flag that it does not know
		b = wire.Flags(b, true)
	}
	return sign(authority, testLabel, b)
}

// Test checks what [Test.Sign] wrote, and returns the test.
func (s Signed) Test(authority checkin.PublicKey) (*Test, error) {
	r, err := s.open(authority, testLabel)
	if err != nil {
		return nil, err
	}
	t := &Test{Start: unit.UTC(r.UpTo(checkin.MaxTime))}
	t.Shards = wire.ReadList(&r, func(r *wire.Reader) checkin.ShardID { return checkin.ShardID(r.UpTo(math.MaxUint16)) })
	t.MostWatts = unit.Watts(r.Uint())
	var point Point
	t.Signal.Points = wire.ReadList(&r, func(r *wire.Reader) Point {
		point = Point{At: point.At + r.Millis(), Frequency: point.Frequency + unit.Millihertz(r.Within(math.MaxUint16))}
		return point
	})
	t.Signal.Sine = Sine{From: r.Millis(), Period: r.Millis(), Periods: int(r.UpTo(math.MaxUint16)), Amplitude: unit.Millihertz(r.UpTo(math.MaxUint16))}
	if r.More() {
		r.Flags(&t.LeastStore)
	}
	if r.More() {
		r.Flags(&t.Continuous)
	}
	if err := r.End(); err != nil {
		return nil, err
	}
	return t, t.Check()
}
