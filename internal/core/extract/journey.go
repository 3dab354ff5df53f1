package extract

import (
	"cmp"
	"slices"

	"prearm/internal/core/filing"
	"prearm/internal/core/moves"
	"prearm/internal/core/roster"
	"prearm/protocol/checkin"
)

// indexBits is how much of a place on a journey is a log's index. The rest counts the device's moves.
const indexBits = 44

// Journeys has one shard's stays, by device.
type Journeys map[checkin.DeviceID][]moves.Stay

// Journeys returns those of an answer to a query for movers.
func (x *Extract) Journeys() Journeys {
	j := make(Journeys, len(x.Stays))
	for _, s := range x.Stays {
		j[s.Device] = append(j[s.Device], s)
	}
	return j
}

// Along returns a report with an index that orders it among all of its device's, whichever shards saved them.
func (j Journeys) Along(f filing.Filed) filing.Filed {
	for _, s := range slices.Backward(j[f.Device]) {
		if s.Index <= f.Index {
			f.Index |= uint64(s.Moves) << indexBits
			break
		}
	}
	return f
}

// JoinJourneys is [Extract.JoinParts] for reports and parts that come from several shards, by [Journeys.Along].
func (x *Extract) JoinJourneys() {
	for _, filed := range [][]filing.Filed{x.Reports, x.Parts} {
		slices.SortStableFunc(filed, func(a, b filing.Filed) int { return cmp.Compare(a.Index, b.Index) })
	}
	x.JoinParts()
}

// Follow is [roster.Member.Follow] for one of the extract's members, and its later stay in any extract.
func (x *Extract) Follow(m, later *roster.Member, in *Extract) {
	m.Follow(x.Lost, later, &in.Timeline, in.Lost, in == x)
}
