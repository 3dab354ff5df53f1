package api

import (
	"time"

	"prearm/protocol/checkin"
)

// MaxCustomerDevices is the most devices that one customer's id may stand for, so that a prefix which many names share changes none of them.
const MaxCustomerDevices = 100

// A Customer is the devices whose names are the aggregator's own id, alone or followed by a slash and any text.
type Customer struct {
	ID      string   `json:"id"`
	Devices []Device `json:"devices"`
}

// A Destination is where a customer moves to.
type Destination struct {
	Region string `json:"region"`
}

// MaxRemoval is the most devices in one Removal.
const MaxRemoval = 1000

// A Removal takes devices out of service, or puts them back: all of them, or none.
type Removal struct {
	Devices []checkin.DeviceID `json:"devices" doc:"Up to 1,000."`
	Return  bool               `json:"return,omitempty" doc:"Put them back in service."`
	AsOf    time.Time          `json:"as_of,omitzero" doc:"Only from the authority. It repeats what a copy of the audit log had at this time, so a later copy overrides it."`
}
