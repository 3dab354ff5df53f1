package metering

import (
	"cmp"
	"math"
	"time"

	"prearm/internal/core/ledger"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// Devices do not check in because a dip has begun, so at first few have said that they respond. But
// those that happen to check in are a fair sample of the rest. It is only shown to the operator:
// no plan and no payment depends on it. See journal/live-delivery.md.

// A sample closes once it has sampleSize devices and is minSampleAge old, or else at maxSampleAge.
const (
	sampleSize   = 30
	minSampleAge = 500 * time.Millisecond
	maxSampleAge = 3 * time.Second
)

// A Sample is what the armed devices that checked in over a short time said of their responses.
type Sample struct {
	_ struct{} `cbor:",toarray"`

	// From is when the first of them checked in.
	From                unit.UTC
	Devices, Responding int
	// Delivered sums what they measured, but for any [Metered.Unplanned], and Floor their floors.
	Delivered unit.Watts
	Floor     [plan.Deepest + 1]unit.Watts
}

// Samples has the one being taken, and the last that was closed. There are none in calm.
type Samples struct{ open, last *Sample }

// Count adds a device with the given floor, which delivers so much if it is responding.
func (s *Samples) Count(now unit.UTC, floor plan.Curve, responding bool, delivered unit.Watts) {
	if s.open == nil {
		s.open = &Sample{From: now}
	}
	s.open.Devices++
	for level, watts := range ledger.ProfileOf(floor) {
		s.open.Floor[level] += watts
	}
	if responding {
		s.open.Responding++
		s.open.Delivered += delivered
	}
}

// Close runs at the end of every entry, and is told whether any home is in a dip.
func (s *Samples) Close(inDip bool, now unit.UTC) {
	if !inDip {
		*s = Samples{}
	}
	if open := s.open; open != nil {
		if age := now.Sub(open.From).Abs(); age >= maxSampleAge || age >= minSampleAge && open.Devices >= sampleSize {
			*s = Samples{last: open}
		}
	}
}

// Last returns the last that was closed, or zero.
func (s *Samples) Last() Sample { return *cmp.Or(s.last, &Sample{}) }

// Append appends both.
func (s *Samples) Append(b []byte) []byte { return s.last.append(s.open.append(b)) }

// Read reads what Append wrote.
func (s *Samples) Read(r *wire.Reader) { *s = Samples{open: readSample(r), last: readSample(r)} }

// append appends a sample, or nil.
func (s *Sample) append(b []byte) []byte {
	if b = wire.Flags(b, s != nil); s == nil {
		return b
	}
	b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, s.From), s.Devices), s.Responding), s.Delivered)
	for _, watts := range s.Floor {
		b = wire.Uint(b, watts)
	}
	return b
}

func readSample(r *wire.Reader) *Sample {
	var present bool
	if r.Flags(&present); !present {
		return nil
	}
	s := &Sample{From: unit.UTC(r.Uint()), Devices: int(r.UpTo(math.MaxInt32)), Responding: int(r.UpTo(math.MaxInt32)), Delivered: unit.Watts(r.Uint())}
	for level := range s.Floor {
		s.Floor[level] = unit.Watts(r.Uint())
	}
	return s
}
