package api

import "prearm/protocol/checkin"

// Salvaged are some reports from a disk that an accepted loss gave up.
type Salvaged struct {
	Signed []byte `json:"signed" doc:"As prearm device resave encodes and signs them."`
}

// Resaved says what came of [Salvaged] reports.
type Resaved struct {
	Saved   int                `json:"saved" doc:"How many are saved now, counting those that were already."`
	Unsaved []checkin.DeviceID `json:"unsaved" doc:"The device of each other one. It is not enrolled, is between two regions, or is over its quota."`
}
