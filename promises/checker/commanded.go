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

// surelyAbnormal reports whether every sound sensor has read under 49.9 Hz for a second, and not yet for half an hour.
func (w *world) surelyAbnormal(now int64) bool {
	const edge, bias = 49.9, 0.01
	highest := func(back int64) float64 { return slices.Max(w.hz[w.ticks(now-back) : w.ticks(now)+1]) }
	return highest(second+w.lag) < edge-bias-w.margin && highest(29*60*second) > edge
}
