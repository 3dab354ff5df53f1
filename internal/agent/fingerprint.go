package agent

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"

	"prearm/protocol/unit"
)

// probedSettings is the part of [Hardware] that a probe vouches for. Every home has the hash of its JSON on disk, so no
// field may be renamed, moved or removed. A new key needs a new probe only if it is added here, with omitzero.
type probedSettings struct {
	Battery *probedAddress
	Heater  *struct {
		URL, Password string
		Switch        int
		Thermometer   *int
	}
	Charger *struct {
		Listen, Identity, Password, Address string
		Connector                           int
	}
	Frequency struct {
		Modbus *struct {
			probedAddress
			Register      uint16
			Table, Format string
			Scale         float64
		}
		Lines *struct {
			Path string
			Baud int
		}
		Inverter *probedSettings `json:",omitzero"`
	}
	BatteryMap *struct{ Digest string } `json:",omitzero"`
}

type probedAddress struct {
	URL    string
	Unit   uint8
	Baud   uint
	Parity string
}

// fingerprint returns the hash of the settings that a probe vouches for.
func (h Hardware) fingerprint(rating unit.Watts) string {
	var probed probedSettings
	all, _ := json.Marshal(h) // a value that JSON cannot hold never passes a probe
	_ = json.Unmarshal(all, &probed)
	text, _ := json.Marshal([]any{probed, rating})
	return fmt.Sprintf("%.8x", sha256.Sum256(text))
}
