package api

import (
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// NewRegions is a request to add regions.
type NewRegions struct {
	Names []string        `json:"names" doc:"A region that exists is left as it is."`
	Shard checkin.ShardID `json:"shard,omitempty" doc:"For one region that a restore has forgotten: the number that its first shard had."`
}

// A RegionLayout is a region and its shards.
type RegionLayout struct {
	Name   string        `json:"name"`
	Shards []ShardLayout `json:"shards" doc:"Oldest first."`
}

// A ShardLayout is one shard's part of its region.
type ShardLayout struct {
	ID      checkin.ShardID `json:"id"`
	Ordered unit.Watts      `json:"ordered_w" doc:"Its part of the region's share."`
	Devices *int            `json:"devices,omitempty" doc:"As this node last heard. Absent if it has yet to hear."`
}
