package host

import (
	"prearm/battery"
	"prearm/device"
)

// share has a managed battery's sum worked out anew. It comes after anything that changes what the device holds or asks for.
func (l *lane) share(s *site) {
	if s.home.Managed() && s.liar == nil {
		now := s.clock(l.now)
		s.home.Share(l.now, now, battery.HoldingOf(&s.device, s.home.Lent(), now), s.device.Frequency())
		if s.home.ServesContinuous() {
			l.noteContinuous(s)
		}
	}
}

// observeContinuous shows the device its battery as a continuous plan sees it. It has the home woken when that plan ends.
func (l *lane) observeContinuous(s *site) {
	if !s.home.ServesContinuous() {
		return
	}
	now := s.clock(l.now)
	if s.liar != nil { // nothing commands its battery, but it says that it could sell
		s.device.ObserveContinuous(now, device.ContinuousReading{Offer: s.home.Rating / 2, Reach: s.home.Rating / 2})
		return
	}
	s.device.ObserveContinuous(now, s.home.ContinuousReading())
	if _, expires := s.device.ContinuousLease(); expires > now {
		s.wake = min(s.wake, l.now.Add(expires.Sub(now)))
	}
}

// noteCommanded records its baseline without any continuous line, if that has changed.
func (l *lane) noteCommanded(s *site) {
	if baseline := s.home.Resting(); baseline != s.told.baseline || !s.told.commanded {
		s.told.baseline, s.told.commanded = baseline, true
		l.record.Commanded(l.now, s.index, baseline, s.home.LeastDraw())
	}
}
