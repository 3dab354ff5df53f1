package checkin

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
)

// A ShardID names a slice of one region. Shards are numbered from 1.
type ShardID uint16

// A DeviceID has the device's shard in its top 16 bits, and a hash of its name in the other 48. So a
// gateway can route a packet without knowing who is enrolled, and enrolling a name again, even after a
// restore, gives the same id.
type DeviceID uint64

// Shard returns the shard that holds the device's plan.
func (id DeviceID) Shard() ShardID { return ShardID(id >> 48) }

func (id DeviceID) String() string {
	return hex.EncodeToString(binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(id)))
}

// IDDigits is the length of an id in hex.
const IDDigits = 16

// MarshalText writes the id in hex: JSON's numbers are too small for it.
func (id DeviceID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText reads what MarshalText wrote.
func (id *DeviceID) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 64)
	if err != nil || len(text) != IDDigits {
		return fmt.Errorf("device id %q: want 16 hex digits", text)
	}
	*id = DeviceID(n)
	return nil
}

// Kind is the sort of equipment that a device controls.
type Kind uint8

// The kinds of device.
const (
	Battery Kind = iota
	WaterHeater
	EVCharger
)

var kindNames = [...]string{"battery", "water_heater", "ev_charger"}

// Switched reports whether the device can only shed all of its load or none.
func (k Kind) Switched() bool { return k != Battery }

func (k Kind) String() string {
	if int(k) >= len(kindNames) {
		return fmt.Sprintf("kind(%d)", k)
	}
	return kindNames[k]
}

// MarshalText writes the kind's name.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText reads a kind's name.
func (k *Kind) UnmarshalText(text []byte) error {
	for i, name := range kindNames {
		if name == string(text) {
			*k = Kind(i)
			return nil
		}
	}
	return fmt.Errorf("unknown kind %q: use battery, water_heater or ev_charger", text)
}
