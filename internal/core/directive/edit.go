package directive

import (
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// An Edit changes what the roster says of some devices. It passes over those that it cannot change.
type Edit struct {
	Devices []checkin.DeviceID
	// Retag replaces their tags with Tags.
	Retag bool   `json:",omitempty"`
	Tags  string `json:",omitempty"`
	// Rating, unless zero, is their new rating. Only with MayRaise can it be above the highest that a device has had,
	// since that bounds the harm which the device can do (promise 8), and never falls.
	Rating   unit.Watts `json:",omitempty"`
	MayRaise bool       `json:",omitempty"`
	// Forget erases the names and the tags of devices that are revoked.
	Forget bool `json:",omitempty"`
	// Remove takes them out of service, and Return puts them back.
	Remove, Return bool `json:",omitempty"`
}

// Undoable returns the edit without what could not be undone, or has an allowance of its own (promise 9). That of nil is nil.
func (e *Edit) Undoable() *Edit {
	if e == nil {
		return nil
	}
	return &Edit{Devices: e.Devices, Retag: e.Retag, Tags: e.Tags, Rating: e.Rating}
}

// appendEdit appends an edit, or nil.
func appendEdit(b []byte, e *Edit) []byte {
	if b = wire.Flags(b, e != nil); e == nil {
		return b
	}
	b = wire.Flags(wire.List(b, e.Devices, wire.Fixed), e.Retag, e.MayRaise, e.Forget, e.Remove, e.Return)
	return wire.Int(wire.Bytes(b, e.Tags), e.Rating)
}

func readEdit(r *wire.Reader) *Edit {
	var present bool
	if r.Flags(&present); !present {
		return nil
	}
	e := &Edit{Devices: wire.ReadList(r, func(r *wire.Reader) checkin.DeviceID { return checkin.DeviceID(r.Fixed()) })}
	r.Flags(&e.Retag, &e.MayRaise, &e.Forget, &e.Remove, &e.Return)
	e.Tags, e.Rating = string(r.Bytes()), unit.Watts(r.Int())
	return e
}

// A Suspension is an operator's order to suspend a device or to bring it back.
// A suspended device is given no share and has no vote. Its reports are still saved.
type Suspension struct {
	Action SuspensionAction
	Device checkin.DeviceID // not for ResumeAll
}

// A SuspensionAction is what a Suspension does. Zero is nothing.
type SuspensionAction uint8

// The actions.
const (
	Suspend SuspensionAction = 1 + iota
	Resume
	ResumeAll
)
