package shard

import (
	"fmt"

	"prearm/protocol/checkin"
)

// A device resends a request until it is answered. So if a request makes the shard panic, the operator
// must learn which device sent it, and be able to bar that device.

// namePanic, when deferred, adds the device that was being served to a panic.
func namePanic(serving *checkin.DeviceID) {
	if cause := recover(); cause != nil {
		panic(fmt.Sprintf("%v, while serving device %v", cause, *serving))
	}
}
