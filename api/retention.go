package api

import (
	"time"

	"prearm/protocol/checkin"
)

// A RetentionPeriod is how long saved reports are to be kept.
type RetentionPeriod struct {
	Period Seconds `json:"period_s" minimum:"0" maximum:"3200000000" doc:"Zero keeps them for ever. Nothing is deleted until it has been exported."`
}

// Retention is the period, and the exports that have put it into effect.
type Retention struct {
	RetentionPeriod
	Exports []Export `json:"exports" doc:"Oldest first. What they hold is deleted from the nodes."`
}

// An Export is a file that holds the reports of a period, and the closed statements that rest on them.
type Export struct {
	Since  time.Time `json:"since,omitzero" required:"false"`
	Before time.Time `json:"before"`
	SHA256 string    `json:"sha256" pattern:"^[0-9a-f]{64}$"`
}

// An ExportPlan says exactly what an export holds. The same plan gives the same bytes on any node.
type ExportPlan struct {
	Since   time.Time  `json:"since,omitzero" required:"false" doc:"Where the last export ended."`
	Before  time.Time  `json:"before"`
	Shards  []ShardCut `json:"shards"`
	Abandon time.Time  `json:"abandon_until,omitzero" required:"false" doc:"Missed dips up to this time are given up."`
}

// A ShardCut is the index of the last entry in a shard's log that an export covers.
type ShardCut struct {
	Shard   checkin.ShardID `json:"shard"`
	Through uint64          `json:"through" minimum:"1"`
}

// NextExport is what is past the retention period, as far as one export can hold it.
type NextExport struct {
	Plan   *ExportPlan `json:"plan,omitempty" doc:"Left out if nothing can be exported."`
	More   bool        `json:"more" doc:"Another export can follow at once."`
	Open   uint64      `json:"open_event,omitempty" doc:"An event that is past the period or near it, and holds up what follows until its statement is closed."`
	Missed *MissedDip  `json:"missed_dip,omitempty" doc:"Holds up what follows until a recording makes it an event, or abandon_until is at least its last crossing."`
}

// A MissedDip is a time at which many homes reported a dip that is no event, or several.
type MissedDip struct {
	First time.Time `json:"first_crossing"`
	Last  time.Time `json:"last_crossing"`
	Homes int       `json:"homes"`
}

// An ExportReceipt proves that its sender has a copy of an export, so that the nodes may delete what is in it.
type ExportReceipt struct {
	Plan   ExportPlan `json:"plan"`
	SHA256 string     `json:"sha256" pattern:"^[0-9a-f]{64}$" doc:"Of the file, as read back from where it is kept."`
}
