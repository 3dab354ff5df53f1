package moves

import (
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A Transfer takes some devices one step each. Repeating it changes nothing.
type Transfer struct {
	// Stay undoes Leave.
	Leave, Stay, Release []checkin.DeviceID `json:",omitempty"`
	// Adopt has the parcels of devices that other shards have released.
	Adopt [][]byte `json:",omitempty"`
}

// AppendTransfer appends a transfer, or nil.
func AppendTransfer(b []byte, t *Transfer) []byte {
	if b = wire.Flags(b, t != nil); t == nil {
		return b
	}
	b = wire.List(wire.List(wire.List(b, t.Leave, wire.Fixed), t.Stay, wire.Fixed), t.Release, wire.Fixed)
	return wire.List(b, t.Adopt, wire.Bytes)
}

// ReadTransfer reads what AppendTransfer wrote.
func ReadTransfer(r *wire.Reader) *Transfer {
	var present bool
	if r.Flags(&present); !present {
		return nil
	}
	ids := func() []checkin.DeviceID {
		return wire.ReadList(r, func(r *wire.Reader) checkin.DeviceID { return checkin.DeviceID(r.Fixed()) })
	}
	return &Transfer{Leave: ids(), Stay: ids(), Release: ids(), Adopt: wire.ReadList(r, (*wire.Reader).Bytes)}
}

// An Arrival is when a device first began its present stay.
type Arrival struct {
	Device checkin.DeviceID
	At     unit.UTC
	// Missed says that it was in another shard, to which it cannot go again, since it has been revoked.
	Missed bool `json:",omitempty"`
}

// AppendArrival appends one, encoded, to b.
func AppendArrival(b []byte, a Arrival) []byte {
	return wire.Flags(wire.Uint(wire.Fixed(b, a.Device), a.At), a.Missed)
}

// ReadArrival reads what AppendArrival wrote.
func ReadArrival(r *wire.Reader) Arrival {
	a := Arrival{Device: checkin.DeviceID(r.Fixed()), At: unit.UTC(r.UpTo(uint64(unit.LastUTC)))}
	r.Flags(&a.Missed)
	return a
}
