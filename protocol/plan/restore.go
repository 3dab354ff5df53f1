package plan

import "time"

// A Slot says when, after a release, a device restores its load. A device's id gives it one
// slot or two, between which its shard chooses so that the fleet's return is an even ramp.
type Slot uint8

const (
	// Slots is the number of slots. It is a power of two, and a slot takes one byte on the wire.
	Slots = 128
	// LastSlot ends 44.8 s after the release, within RestoreWindow.
	LastSlot Slot = Slots - 1
	// SlotLength is how long each slot lasts.
	SlotLength = 350 * time.Millisecond
)

// Start returns how long after a release the slot begins.
func (s Slot) Start() time.Duration { return time.Duration(s) * SlotLength }

// End returns how long after a release all of the slot's loads have been handed back.
func (s Slot) End() time.Duration { return s.Start() + SlotLength }
