package home

import (
	"prearm/device"
	"prearm/internal/sim/history"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// importLimit is a simulated home's main fuse: 25 A on one phase.
const importLimit unit.Watts = 5750

// A mirror is a battery as a fleet that answers rises sees it: what it gives is a draw, and the room in it is a store.
type mirror struct {
	appliance
	cells *battery
}

// Mirror makes a home with a battery one that answers rises. All of its powers are then mirrored: see [plan.Side].
func (h *Home) Mirror() {
	if h.appliance = (mirror{h.appliance, h.cells()}); h.steward != nil {
		h.steward.side = plan.High
	}
}

func (h *Home) cells() *battery { return h.appliance.(interface{ itself() *battery }).itself() }

func (m mirror) itself() *battery   { return m.cells }
func (b *battery) itself() *battery { return b }

func (m mirror) wants() unit.Watts                    { return -m.appliance.wants() }
func (m mirror) run(draw unit.Watts, seconds float64) { m.appliance.run(-draw, seconds) }
func (m mirror) room() float64                        { return max(m.cells.charge-m.cells.reserve, 0) }

func (m mirror) least(wait, hold float64) unit.Watts {
	b := m.cells
	spare := b.room() + float64(min(m.wants(), 0))*wait
	if spare <= 0 {
		return device.OffLimits
	}
	return -min(unit.Watts(min(spare/hold, float64(b.inverter))), importLimit-b.load)
}

func (m mirror) limits() history.Limits {
	if m.cells.room() <= 0 {
		return history.ReserveCharge
	}
	return 0
}
