package main

// This file is for a battery that is commanded at rest too. Its energy counts from the commanded baseline,
// so one that rose in a dip would be paid for a response that the grid never saw.

import "slices"

// optedOut is the owner's limit that ends the lending, and with it the duty to stand still.
const optedOut = 8

// A lastMove is the baseline that such a battery last left, and when. Unless given, it has not been commanded in this boot.
type lastMove struct {
	given    bool
	from, at int64
}

func (m *lastMove) note(now, from int64) {
	if !m.given || m.at != now {
		*m = lastMove{true, from, now}
	}
}

// before returns the baseline just before now.
func (m *lastMove) before(now, present int64) int64 {
	if m.given && m.at == now {
		return m.from
	}
	return present
}

// A keeping is for how long such a battery has been at rest, under no limit of its owner's, and unable to give its share.
type keeping struct{ short int64 }

// cutWithin is how long the slowest inverter may take to follow a wish that a new share has cut.
const cutWithin = 2500 * ms

// breaks adds a time, and reports whether the battery has just become short for too long. What it is able to give is known to 1% of its rating.
func (k *keeping) breaks(resting bool, share, able, rating, length, lag int64) bool {
	before := k.short
	k.short = (before + length) * count(resting && (able+rating/100)*100 < share*97)
	return before <= cutWithin+lag && k.short > cutWithin+lag
}

// surelyAbnormal reports whether every sound sensor has read under 49.9 Hz for a second, and not yet for half an hour.
func (w *world) surelyAbnormal(now int64) bool {
	const edge, bias = 49.9, 0.01
	highest := func(back int64) float64 { return slices.Max(w.hz[w.ticks(now-back) : w.ticks(now)+1]) }
	return highest(second+w.lag) < edge-bias-w.margin && highest(29*60*second) > edge
}
