// Package extract is how saved reports are read back. A shard answers a [Query] with an [Extract], which a [deposit.Writer] encodes a page
// at a time, and a [Pile] decodes a few homes at a time.
//
// A home that has moved has reports in several shards, and one of them may have withdrawn or copied what another saved.
// [Journeys] puts those in one order, and [Elsewhere] drops all but the first that stands.
package extract

import (
	"slices"

	"prearm/internal/core/deposit"
	"prearm/internal/core/filing"
	"prearm/internal/core/logbook"
	"prearm/internal/core/moves"
	"prearm/internal/core/roster"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A Query asks for a shard's saved reports.
type Query struct {
	// From and To are times on the trace. The extract has each report whose crossing can
	// lie between them, whatever the clocks did, and each vague one saved since.
	From, To unit.UTC
	// Through, unless zero, leaves out whatever a later log entry added.
	Through uint64
	// After leaves out the reports up to this log entry, which earlier pages had.
	After uint64
	// Expired leaves out what may have been deleted, whether or not this seat has done so yet.
	Expired deposit.Expiry `json:",omitzero"`
	// Device, unless zero, leaves out every other device.
	Device checkin.DeviceID
	// Homes, unless empty, are in order, and leave out the reports of every other device.
	Homes []checkin.DeviceID `json:",omitempty"`
	// Movers leaves out every device but those that have come from another shard, or gone to one. Without it the
	// roster has the devices that the shard enrolled, wherever they are.
	Movers bool `json:",omitempty"`
	// Remembered, with Movers, has reports from [filing.Question]. The answer has those that the shard once saved, though it may have deleted them.
	Remembered []byte `json:",omitempty"`
	// NoMembers leaves out the roster, and NoParts the parts of long reports.
	NoMembers, NoParts bool
	// RatedAt, unless zero, is a time on the trace. The members' ratings leave out the raises that surely came later.
	RatedAt unit.UTC `json:",omitempty"`
	// Tests asks for the reports of prequalification tests, in place of all others.
	Tests bool `json:",omitempty"`
	// Clocks puts the shard's timestamps on the trace.
	Clocks timeline.Evidence
}

// An Extract answers a Query. The same Through gives the same extract on every
// replica.
type Extract struct {
	// Shard is for the reader to set. It is not encoded.
	Shard   checkin.ShardID
	Through uint64
	// Timeline, with the query's Clocks, dates the reports. The members' times are on the trace already.
	Timeline timeline.Timeline
	Members  []roster.Member // in order of enrolment
	Reports  []filing.Filed  // in order of saving
	Parts    []filing.Filed  // likewise, until [Extract.JoinParts]
	// Stays answer a query for movers. Departures end some of them: each has the entry and the time at which its device left.
	Stays, Departures []moves.Stay
	// Repeats are those of the Stays that have a forgotten move's date, each with the time at which its device came again.
	Repeats []moves.Stay
	// Lost are the times that the shard has forgotten.
	Lost []logbook.LostTime
	// Withdrawals are those that [Extract.DropWithdrawn] found among the parts.
	Withdrawals []filing.Filed
	// More, unless zero, says that this is one page, and is the After of the next.
	More uint64
	// Overfull has the devices of which a [Pile] has dropped some reports. It is not encoded.
	Overfull map[checkin.DeviceID]bool
}

// Movers returns the devices of the extract's stays.
func (x *Extract) Movers() map[checkin.DeviceID]bool {
	movers := make(map[checkin.DeviceID]bool, len(x.Stays))
	for _, s := range x.Stays {
		movers[s.Device] = true
	}
	return movers
}

// FirstMinute returns the earliest minute, dated or vague, that was read to answer q.
func (x *Extract) FirstMinute(q Query) int64 {
	return deposit.Minute(x.Timeline.Map(q.Clocks).FirstTold(q.From, deposit.MaxCarry))
}

// KeepMovers makes it the answer to a query for movers, with those of the remembered reports that are a mover's. Each gets the index
// of its device's last arrival, so it stands only for a copy that was saved further along the journey.
func (x *Extract) KeepMovers(remembered []filing.Filed) {
	journeys := x.Journeys()
	for _, f := range remembered {
		if stays := journeys[f.Device]; stays != nil {
			f.Index = stays[len(stays)-1].Index
			x.Reports = append(x.Reports, f)
		}
	}
	x.Members = slices.DeleteFunc(x.Members, func(m roster.Member) bool { return journeys[m.ID] == nil })
}
