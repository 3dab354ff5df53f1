package agent

import (
	"errors"

	"prearm/device"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// reason returns what the operator is told if the equipment offers nothing. e has the reason that the owner's limits give.
func (a *agent) reason(now unit.Instant, e device.Equipment) checkin.Reason {
	silent := a.answered == 0 || now.Sub(a.answered) > silenceTimeout
	switch {
	case a.lent() == 0 || a.revokedBeside:
		return checkin.OptedOut
	case silent || e.Unread || a.linkSlow || errors.Is(a.seen.refusal, errNoTimer):
		return checkin.EquipmentFault
	case errors.Is(a.seen.refusal, errInherited):
		return checkin.Settling
	case a.seen.refusal != nil:
		return checkin.Controlled
	case e.Reason == checkin.Empty && a.seen.Doubt != "" && !e.Fills && a.seen.Celsius == nil: // its thermometer has failed
		return checkin.EquipmentFault
	case a.sensorLate:
		return checkin.NoReadings
	case e.Reason == 0 && e.Fills && a.limited != "" && e.Lasting != device.OffLimits:
		return checkin.ExportLimit
	case e.Reason == 0 && a.short != nil:
		return checkin.EquipmentFault
	case e.Reason == 0 && a.car.untried:
		return checkin.Settling
	}
	return e.Reason
}
