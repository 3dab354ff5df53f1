package agent

import (
	"prearm/device"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// reason returns what the operator is told if the equipment offers nothing. e has the reason that the owner's limits give.
func (a *agent) reason(now unit.Instant, e device.Equipment) checkin.Reason {
	silent := a.answered == 0 || now.Sub(a.answered) > silenceTimeout
	switch {
	case a.optedOut:
		return checkin.OptedOut
	case silent || e.Unread || a.linkSlow || a.seen.refusal != nil:
		return checkin.EquipmentFault
	case a.sensorLate:
		return checkin.NoReadings
	case e.Reason == 0 && e.Fills && a.limited != "" && e.Lasting != device.OffLimits:
		return checkin.ExportLimit
	}
	return e.Reason
}
