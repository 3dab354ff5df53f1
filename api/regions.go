package api

import (
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// NewRegions is a request to add regions.
type NewRegions struct {
	Names []string        `json:"names" doc:"A region that exists is left as it is, and one that is retired comes back."`
	Shard checkin.ShardID `json:"shard,omitempty" doc:"For one region that a restore has forgotten: the number that its first shard had."`
}

// A RegionLayout is a region and its shards.
type RegionLayout struct {
	Name    string        `json:"name"`
	Retired bool          `json:"retired,omitempty" doc:"Its shards only keep its history."`
	Shards  []ShardLayout `json:"shards" doc:"Oldest first."`
}

// A ShardLayout is one shard's part of its region.
type ShardLayout struct {
	ID      checkin.ShardID `json:"id"`
	Ordered unit.Watts      `json:"ordered_w" doc:"Its part of the region's share."`
	Devices *int            `json:"devices,omitempty" doc:"As this node last heard. Absent if it has yet to hear."`
}

// MaxMove is the most devices in one request to move them.
const MaxMove = 1000

// A Move is devices that are to go to a region.
type Move struct {
	Devices []checkin.DeviceID `json:"devices"`
	Region  string             `json:"region"`
}
