package api

import (
	"time"

	"prearm/protocol/unit"
)

// A Response is what the fleet is doing about the event that is running. Its figures for delivery are
// estimates. The true ones are in the event's statement.
type Response struct {
	Time  time.Time  `json:"time"`
	Event uint64     `json:"event,omitempty" doc:"Absent in calm, and without a live meter."`
	Owed  unit.Watts `json:"owed_w" doc:"What the contract asks for at the meter's latest reading."`

	Estimate *Estimate `json:"estimate,omitempty" doc:"Absent until some device has said that it responds."`
}

// An Estimate is how much the devices that hold a plan are delivering. It is scaled up from what was measured by those that have just checked in.
type Estimate struct {
	Delivered  unit.Watts `json:"delivered_w"`
	Responding int        `json:"responding_devices"`
	Sampled    int        `json:"sampled_devices" doc:"How many devices it is scaled up from."`
	Age        Seconds    `json:"age_s"`
}
