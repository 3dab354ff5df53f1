package shard

import (
	"math"
	"time"

	"prearm/internal/core/ledger"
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
	Floor     Profile
}

// samples are the one being taken, and the last that was closed. There are none in calm.
type samples struct{ open, last *Sample }

// sample counts the request that is being served, if it has just counted as a vote. So a chatty device cannot fill a sample.
func (s *Shard) sample(position int, a *ledger.Account) {
	c, q, floor := &s.contacts[position], &s.request, a.Floor()
	responding := q.Frozen && q.Holding.Watts > 0
	voted := max(c.voter.votedAgainstAt, c.voter.votedCalmAt) == s.ledger.Now.Fast
	if !voted || q.HasReports() || floor.Watts == 0 || !q.Telemetry.Given {
		return
	}
	if s.samples.open == nil {
		s.samples.open = &Sample{From: s.timeline.Now}
	}
	open := s.samples.open
	open.Devices++
	for level, watts := range ledger.ProfileOf(floor) {
		open.Floor[level] += watts
	}
	if responding {
		open.Responding++
		r := s.readings.each[position]
		open.Delivered += unit.Watts(r.delivered - r.unplanned)
	}
}

func (s *Shard) closeSample() {
	if s.ledger.Frozen == 0 {
		s.samples = samples{}
	}
	if open := s.samples.open; open != nil {
		if age := s.timeline.Now.Sub(open.From).Abs(); age >= maxSampleAge || age >= minSampleAge && open.Devices >= sampleSize {
			s.samples = samples{last: open}
		}
	}
}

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
