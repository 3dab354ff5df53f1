package shard

import (
	"fmt"
	"slices"

	"prearm/protocol/checkin"
)

// A device sends a request again until it is answered. So if a request meets a
// bug, the operator must learn whose it was, and be able to keep it out.

// namePanic, when deferred, adds the device that was being served to a panic.
func namePanic(serving *checkin.DeviceID) {
	if cause := recover(); cause != nil {
		panic(fmt.Sprintf("%v, while serving device %v", cause, *serving))
	}
}

// Without returns the batch with an empty body in place of each request from the
// given devices, which are in order. Those are answered as Malformed, and change nothing.
func (b Batch) Without(barred []checkin.DeviceID) Batch {
	if len(barred) == 0 {
		return b
	}
	kept := make(Batch, 0, len(b))
	for id, body := range b.Bodies {
		if _, found := slices.BinarySearch(barred, id); found {
			body = nil
		}
		kept = kept.Append(id, body)
	}
	return kept
}
