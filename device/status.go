package device

import (
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// programInterval is after how many requests a device names its program again, in case the cluster was restored.
const programInterval = 64

// status returns what a request is to tell the operator.
func (d *Device) status(now unit.Instant, q *checkin.Request) (s checkin.Status) {
	switch {
	case q.Offer > 0:
	case d.equipment.Reason != checkin.OptedOut && !d.meter.live(now):
		s.Reason = checkin.NoReadings
	default:
		s.Reason = d.equipment.Reason
	}
	if q.Nonce != 0 || d.exchange.sequence%programInterval == 0 {
		s.Program, s.SensorLag = d.config.Program, d.config.SensorLag
	}
	return s
}
