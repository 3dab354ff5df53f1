package host

import (
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// toldContinuous is the part of [told] that is about a continuous plan.
type toldContinuous struct {
	version                checkin.Number
	asked, gives, sustains unit.Watts
}

// noteContinuous records what has changed in an honest home that may serve a continuous product. It comes after every sum and reply.
func (l *lane) noteContinuous(s *site) {
	told, share := &s.told.continuous, s.device.Continuous(s.clock(l.now)).Watts
	if version, _ := s.device.ContinuousLease(); version != told.version {
		told.version = version
		l.record.Takes(l.now, s.index, version, share)
	}
	draw, baseline, canHold := s.home.Continuous()
	if asked, gives := -s.home.Line(), baseline-draw; asked != told.asked || gives != told.gives {
		told.asked, told.gives = asked, gives
		l.record.Follows(l.now, s.index, asked, gives, draw)
	}
	if sustains := min(canHold, share); sustains != told.sustains && (isStale(told.sustains, sustains) || sustains == share) {
		told.sustains = sustains
		l.record.Sustains(l.now, s.index, sustains)
	}
}
