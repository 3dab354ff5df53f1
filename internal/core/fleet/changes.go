package fleet

import (
	"time"

	"prearm/api/topology"
	"prearm/internal/core/balance"
	"prearm/internal/core/earnings"
	"prearm/internal/core/format"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/internal/core/timeline"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

// These are the changes that are not declared beside their rules.

// Founding starts the fleet config, or replaces one of an earlier epoch.
type Founding struct {
	Config Config `json:"Found"`
}

// Reshape replaces the topology but for its routes, if it is still the one that the change was
// worked out from.
type Reshape struct {
	From, To topology.Topology
	Why      string // for the audit log
}

// Rebalance replaces what the leaders are spread by.
type Rebalance struct {
	Basis balance.Basis `json:"Balance"`
}

// Upgrade commits the cluster to a newer format.
type Upgrade struct {
	To format.Number `json:"Upgrade"`
}

// Amend records a schedule as sold.
type Amend struct {
	Schedule contract.Schedule `json:"Amend"`
	// Continuous, unless nil, are results for the continuous product. Both are recorded, or neither.
	Continuous []contract.ContinuousSale `json:",omitempty"`
	// Earliest, unless zero, is the earliest that any clock which the request knew of had. No continuous sale is over before that says so.
	Earliest unit.UTC `json:",omitempty"`
	// IfVersion, unless zero, is the version of the fleet config that the schedule was worked out from. See [Config.Amended].
	IfVersion uint64 `json:",omitempty"`
	// Booking says that the request named only blocks, and so says nothing of the standing contract.
	Booking bool `json:",omitempty"`
	// Partial says that some standing share was copied from the cluster, and not given by the operator.
	Partial bool `json:",omitempty"`
	// Ended are the request's blocks that were too late to be booked. They may repeat forgotten ones.
	Ended []contract.Block `json:",omitempty"`
}

// Propose has the shards hold what an [Amend] or a [ContinuousBooking] is to record.
type Propose struct {
	Schedule contract.Schedule `json:"Propose"`
	// Continuous, unless nil, are results that are to be recorded with it.
	Continuous []contract.ContinuousSale `json:",omitempty"`
	IfVersion  uint64                    `json:",omitempty"`
}

// Retract gives up what a [Propose] had, if that is still proposed.
type Retract struct {
	Schedule   contract.Schedule         `json:"Retract"`
	Continuous []contract.ContinuousSale `json:",omitempty"`
}

// NoBlock says that a cancellation found no block at IfVersion. It only overtakes a booking that is still on its way.
type NoBlock struct {
	IfVersion uint64 `json:",omitempty"`
}

// Advance brings the rollout up to the command's time.
type Advance struct {
	// Shrunk, unless zero, is a revision to which every shard has shrunk.
	Shrunk uint64
	// Heard, unless zero, is a revision under which plans, responses and loans took no more than Excess beyond the shares.
	Heard  uint64     `json:",omitempty"`
	Excess unit.Watts `json:",omitempty"`
	// Spill is what a dip would get beyond the tolerance, for which Excess leaves no room. Outlasting is the part of Excess that responses take.
	Spill      unit.Watts `json:",omitempty"`
	Outlasting unit.Watts `json:",omitempty"`
	// MostGrowth, while regions sell different products, is the room that each region's product then had for it.
	// It is negative if that product was over its total.
	MostGrowth map[string]unit.Watts `json:",omitempty"`
	// Occupied is how far regions can grow into the part of Excess that is their own responses.
	Occupied map[string]unit.Watts `json:",omitempty"`
	// Spare is the surplus that regions are first to give up for a late swap.
	Spare map[string]unit.Watts `json:",omitempty"`
	// Last says that no shard which was heard has more to free, so that any growth is worth ordering.
	Last bool `json:",omitempty"`
	// Absent, in place of all those, names the only shards that had yet to relearn their plans and shrink.
	Absent []shard.ID `json:",omitempty"`
}

// Widen has the authority's warrant for wider envelopes.
type Widen struct {
	Signed warrant.Signed `json:"Widen"`
}

// StopTest ends a prequalification test.
type StopTest struct{}

// Grant adds a token.
type Grant struct {
	Token Token `json:"Grant"`
}

// Withdraw ends a token.
type Withdraw struct {
	Name string `json:"Withdraw"`
}

// ResetTokens ends every token, and leaves only this one.
type ResetTokens struct {
	Token Token `json:"ResetTokens"`
}

// Publish replaces the directory with a newer one that the authority has signed.
type Publish struct {
	Directory []byte `json:"Publish"`
	// Follows, unless zero, is the serial of the only directory that it may replace.
	Follows uint64 `json:",omitempty"`
	// Recalls says that it wins the homes back from another restore.
	Recalls bool `json:",omitempty"`
}

// TimeZone sets the market's.
type TimeZone struct {
	Name   string `json:"TimeZone"`
	Months earnings.MonthOffsets
}

// Acknowledge says that the actor has seen an alarm.
type Acknowledge struct {
	Alarm uint64 `json:"Acknowledge"`
}

// Measure brings the meter's samples, or its trips.
type Measure struct {
	Samples settlement.Trace `json:"Measure,omitempty"`
	// Run, unless zero, names the clock of the live meter that dated the samples. Trips are its readings of the nodes' clocks.
	Run   timeline.RunID `json:",omitzero"`
	Trips []timeline.Tie `json:",omitempty"`
	// HoldsRefused says that this meter has set aside a dip which was refused.
	HoldsRefused bool `json:",omitempty"`
	// MustAgree refuses samples that contradict the trace.
	MustAgree bool `json:",omitempty"`
	// DryRun takes nothing, but is refused as a recording would be.
	DryRun bool `json:",omitempty"`
}

// TrustWall gives the operator's word on whether the wall clocks are right.
type TrustWall struct {
	Trust bool `json:"TrustWall"`
}

// Revise adds a revision to a statement.
type Revise struct {
	Revision settlement.Revision `json:"Revise"`
	// Shelved, which the leader fills in, is the deposit of the event's revisions, if they are shelved.
	Shelved []byte `json:",omitempty"`
}

// Close makes a statement's latest revision final.
type Close struct {
	Event    settlement.EventID
	Revision int
	// Closings is [Books.Closings] from before the revision was compared with the closed statements.
	// Only a node can compare them, so the log checks that no other has been closed since.
	Closings int `json:",omitempty"`
	// Corrections is likewise [Books.Corrections], from before the revision's records were found to be current.
	Corrections uint64 `json:",omitempty"`
	// AcceptGap, unless empty, says why the statement is closed though the meter missed the event's end, or its power or its records are in doubt.
	AcceptGap string `json:",omitempty"`
	// Shelved is as in [Revise].
	Shelved []byte `json:",omitempty"`
}

// Reopen undoes a [Close].
type Reopen struct {
	Event settlement.EventID `json:"Reopen"`
}

// Retain sets the retention period, which an [Expire] puts into effect.
type Retain struct {
	Period time.Duration `json:"Retain"`
}

// Reclaim gives regions the names that their shards hold, with those devices' public keys.
type Reclaim struct {
	Names     Names     `json:"Reclaim"`
	KeyOwners KeyOwners `json:",omitempty"`
}

// Reclaimed says that every shard's names have been reclaimed in an epoch.
type Reclaimed struct {
	Epoch uint64 `json:"Reclaimed"`
}

// An Ordering queues orders for their shards, claims names, and adds a line to the audit log: all that it has of those, or none.
type Ordering struct {
	// Claim gives devices' names to regions. Sought says where they were looked for, and KeyOwners are the devices' public keys.
	Claim     Names     `json:",omitempty"`
	Sought    *Search   `json:",omitempty"`
	KeyOwners KeyOwners `json:",omitempty"`
	// Note is the line. By itself, it tells of a change that is made elsewhere.
	Note   string  `json:",omitempty"`
	Orders []Order `json:",omitempty"`
	// AlreadySo says that the shards were as the Orders want them. Unless another order has come between, the Note is left out.
	AlreadySo bool `json:",omitempty"`
	// AsSeen says that the Orders are right only for the shards as they were read. They are refused if another has come between.
	AsSeen bool `json:",omitempty"`
	// FirstRoutes are for devices that are enrolled outside the shards that their ids name.
	FirstRoutes topology.Routes `json:",omitempty"`
}
