package shard

import (
	"fmt"
	"slices"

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

// Without returns the batch with an empty body in place of each request from the given devices, which
// must be sorted. Those requests are answered as Malformed, and change nothing.
func (b Batch) Without(barred []checkin.DeviceID) Batch {
	if len(barred) == 0 {
		return b
	}
	return b.WithoutAny(func(id checkin.DeviceID) bool {
		_, found := slices.BinarySearch(barred, id)
		return found
	})
}

// WithoutAny is Without, for the devices that are picked.
func (b Batch) WithoutAny(barred func(checkin.DeviceID) bool) Batch {
	kept := make(Batch, 0, len(b))
	for id, body := range b.Bodies {
		if barred(id) {
			body = nil
		}
		kept = kept.Append(id, body)
	}
	return kept
}
