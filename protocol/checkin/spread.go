package checkin

import (
	"time"

	"prearm/protocol/plan"
)

// When a device hands its equipment back is set by its id. Ids are hashes, so these times spread evenly
// over their window, and no server can make the fleet let go at once (promise 9).

// Stagger returns the device's own delay within plan.RestoreWindow. A fallback is restored that long
// after the release.
func (id DeviceID) Stagger() time.Duration {
	return id.OwnMoment(0, plan.RestoreWindow)
}

// OwnMoment returns how long after the crossing the device ends a response that must last for least.
// It has one moment in every window, and this is the first that is late enough.
func (id DeviceID) OwnMoment(least, window time.Duration) time.Duration {
	first := time.Duration(uint64(id)%uint64(window.Milliseconds())) * time.Millisecond
	return least + (first-least%window+window)%window
}

// SustainEnd is OwnMoment in the usual window, plan.ReturnWindow.
func (id DeviceID) SustainEnd(least time.Duration) time.Duration {
	return id.OwnMoment(least, plan.ReturnWindow)
}

// RestoreSlots returns the slots in which the device may restore its load. For one device in three they
// are the same. A shard needs the others' choice to even out the fleet's return, and a thief can use it
// to make any second two thirds busier than the mean.
func (id DeviceID) RestoreSlots() (first, second plan.Slot) {
	rest := uint64(id) / uint64(plan.SlotLength.Milliseconds())
	first = plan.Slot(rest % plan.Slots)
	rest /= plan.Slots
	if rest%3 == 0 {
		return first, first
	}
	return first, plan.Slot(rest / 3 % plan.Slots)
}

// RestoreDelay returns how long after a release the device keeps its load off: until the start of the
// plan's slot, plus an offset within the slot. A slot that is not the device's own counts as its first.
func (id DeviceID) RestoreDelay(planned plan.Slot) time.Duration {
	slot, second := id.RestoreSlots()
	if planned == second {
		slot = second
	}
	return slot.Start() + time.Duration(uint64(id)%uint64(plan.SlotLength.Milliseconds()))*time.Millisecond
}

// RestDelay returns for how long frequency must stay above the device's threshold before its response is at rest.
func (id DeviceID) RestDelay() time.Duration {
	return plan.RestDwell + time.Duration(uint64(id)%uint64(plan.RestSpread.Milliseconds()))*time.Millisecond
}
