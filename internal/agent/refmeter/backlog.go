package refmeter

import (
	"slices"
	"time"

	"prearm/internal/agent/flash"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

const (
	// While frequency is above calm, 49.9 Hz, which is well clear of any event, only one sample is
	// kept in each calmInterval.
	calm         unit.Millihertz = 49_900
	calmInterval                 = time.Second

	// maxSamples bounds the backlog, at 55 hours of calm. backlog.shrink says what is dropped then.
	maxSamples = 200_000
)

type sample struct {
	at unit.UTC
	f  unit.Millihertz
}

// A backlog turns readings into the samples that are yet to be posted.
type backlog struct {
	window  []sample // the last five readings
	skipped sample   // the newest filtered reading, if it was not kept
	last    sample   // the newest one kept
	samples []sample
	dropped int
}

// add takes the median of five readings, as a device does. Otherwise one outlier would make an event
// for the whole fleet. The median gets the time of the middle reading, so it adds no lag.
func (b *backlog) add(reading sample) {
	if n := len(b.window); n > 0 && (reading.at.Sub(b.window[n-1].at) > calmInterval || reading.at < b.window[n-1].at) {
		b.window = b.window[:0]
	}
	b.window = append(b.window, reading)
	if len(b.window) < 5 {
		return
	}
	var values [5]unit.Millihertz
	for i, r := range b.window {
		values[i] = r.f
	}
	slices.Sort(values[:])
	s := sample{b.window[2].at, values[2]}
	b.window = slices.Delete(b.window, 0, 1)

	switch {
	case s.f <= calm:
		b.keep(b.skipped) // so that the line into the dip starts in the right place
	case b.last.f > calm && s.at.Sub(b.last.at) < calmInterval:
		b.skipped = s
		return
	}
	b.keep(s)
}

// keep appends a sample. It drops one that is not later than the last, as after the clock has stepped back.
func (b *backlog) keep(s sample) {
	if s.at <= b.last.at {
		return
	}
	if len(b.samples) == maxSamples {
		b.shrink()
	}
	b.samples = append(b.samples, s)
	b.last = s
}

// shrink drops the calm samples between dips. If over half of maxSamples are still left, it drops the
// oldest of those too.
func (b *backlog) shrink() {
	kept := b.dips()
	kept = kept[max(len(kept)-maxSamples/2, 0):]
	b.dropped += len(b.samples) - len(kept)
	b.samples = append(b.samples[:0], kept...)
}

// dips returns the samples that are not calm, and their neighbours.
func (b *backlog) dips() (dips []sample) {
	for i, s := range b.samples {
		if slices.ContainsFunc(b.samples[max(i-1, 0):min(i+2, len(b.samples))], func(s sample) bool { return s.f <= calm }) {
			dips = append(dips, s)
		}
	}
	return dips
}

// posted forgets the samples up to a time.
func (b *backlog) posted(through unit.UTC) {
	b.samples = slices.DeleteFunc(b.samples, func(s sample) bool { return s.at <= through })
}

// encode writes as many of the first samples as a flash ring holds: some 25 minutes of dips.
func encode(samples []sample) []byte {
	const longest = 2 * 10
	var b []byte
	var last sample
	for _, s := range samples {
		if len(b)+longest > flash.MaxValue {
			break
		}
		b = wire.Int(wire.Uint(b, s.at-last.at), s.f-last.f)
		last = s
	}
	return b
}

func decode(b []byte) (samples []sample, err error) {
	var s sample
	r := wire.NewReader(b)
	for r.More() {
		s.at += unit.UTC(r.UpTo(1 << 43))
		s.f += unit.Millihertz(r.Within(60_000))
		samples = append(samples, s)
	}
	return samples, r.End()
}
