package battery

import (
	"time"

	"prearm/protocol/unit"
)

// This file has the Nordic operators' two rules for a limited store, from section 3.5 of their technical requirements for FCR.
// They call restoring Normal State Energy Management, and fading Alert State Energy Management.

const (
	// normalBand is how far frequency may be from nominal, and be normal.
	normalBand unit.Millihertz = 100
	// Both rules go by a mean over the last meanWindow, which is kept in parts of meanPart.
	meanWindow = 300 * time.Second
	meanPart   = 10 * time.Second
)

// A restorer brings back the energy of one side's slices.
type restorer struct {
	on      bool
	allowed rollingMean
}

// step returns the watts to go against the side. They are what the slices keep free, times the recent part
// of the time in which energy was short and frequency normal.
func (r *restorer) step(now unit.Instant, s Slices, left, cushion unit.Joules, normal bool) unit.Watts {
	var below, until unit.Joules
	for _, slice := range s {
		below += energy(slice.Watts, slice.RestoreBelow)
		until += energy(slice.Watts, slice.RestoreUntil)
	}
	r.on = below > 0 && (left < below+cushion/2 || r.on && left < until+cushion)
	var allowed float64
	if r.on && normal {
		allowed = 1
	}
	return unit.Watts(float64(s.Need().Kept) * r.allowed.step(now, allowed))
}

// A fader takes a slice's response away gradually, before its energy ends it in a step.
type fader struct {
	on    bool
	asked rollingMean
	// takes is what step last returned. It outlasts on, so a slice is not offered until this too is gone (promise 2).
	takes unit.Watts
}

// step returns the watts to take off what the slice's curve asks for: their mean, over the recent time in which it was nearly spent.
// The mean belongs to what is being followed, and is forgotten once that has ended. A later share or response is owed in full (promise 1).
func (f *fader) step(now unit.Instant, s Slice, left unit.Joules, asked unit.Watts, ended bool) unit.Watts {
	f.on = s.Watts > 0 && s.FadeBelow > 0 && (left < energy(s.Watts, s.FadeBelow) || f.on && left < energy(s.Watts, s.FadeUntil))
	if !f.on {
		asked = 0
	}
	if !f.on && ended {
		f.asked = rollingMean{}
	}
	f.takes = unit.Watts(f.asked.step(now, float64(asked)) + 0.5)
	return f.takes
}

// A rollingMean is the mean, over the last meanWindow, of a value that changes in steps. It begins at zero.
type rollingMean struct {
	// parts has the value's integral over each of the last parts of time, in seconds. It is nil while all would be zero.
	parts *[meanWindow/meanPart + 1]float64
	value float64
	// The integrals count from began, and reach to last. The value was last above or below zero at nonzero.
	began, last, nonzero unit.Instant
}

// step returns the mean up to now, and takes the value from now on.
func (m *rollingMean) step(now unit.Instant, value float64) (mean float64) {
	if m.value != 0 {
		m.nonzero = now
	}
	if m.parts != nil && now.Sub(m.nonzero) >= meanWindow {
		m.parts = nil
	}
	if m.parts != nil {
		m.advance(now)
		mean = m.integral() / meanWindow.Seconds()
	} else if value != 0 {
		*m = rollingMean{parts: new([meanWindow/meanPart + 1]float64), began: now, last: now}
	}
	m.value = value
	return mean
}

// part returns the place of the part that m.last is in, or of one so many after it.
func (m *rollingMean) part(after int) int {
	return (int(m.last.Sub(m.began)/meanPart) + after) % len(m.parts)
}

func (m *rollingMean) advance(now unit.Instant) {
	for m.last < now {
		rest := meanPart - m.last.Sub(m.began)%meanPart
		passed := min(rest, now.Sub(m.last))
		m.parts[m.part(0)] += m.value * passed.Seconds()
		if m.last = m.last.Add(passed); passed == rest {
			m.parts[m.part(0)] = 0
		}
	}
}

// integral leaves out as much of the oldest part as has passed of the newest.
func (m *rollingMean) integral() (sum float64) {
	for _, part := range m.parts {
		sum += part
	}
	return sum - m.parts[m.part(1)]*(m.last.Sub(m.began)%meanPart).Seconds()/meanPart.Seconds()
}
