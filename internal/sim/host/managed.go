package host

import "prearm/battery"

// share has a managed battery's sum worked out anew. It comes after anything that changes what the device holds or asks for.
func (l *lane) share(s *site) {
	if s.home.Managed() && s.liar == nil {
		now := s.clock(l.now)
		s.home.Share(l.now, now, battery.HoldingOf(&s.device, s.home.Lent(), now), s.device.Frequency())
	}
}

// noteCommanded records its baseline, if that has changed.
func (l *lane) noteCommanded(s *site) {
	if baseline := s.home.Baseline(); baseline != s.told.baseline || !s.told.commanded {
		s.told.baseline, s.told.commanded = baseline, true
		l.record.Commanded(l.now, s.index, baseline, s.home.LeastDraw())
	}
}
