package extract

import (
	"slices"

	"prearm/internal/core/filing"
	"prearm/protocol/checkin"
)

// Elsewhere is what one shard's reader needs of its movers' other shards. Those may have withdrawn a report, or saved it first.
type Elsewhere struct {
	own         checkin.ShardID
	journeys    Journeys // in its own shard
	withdrawals []filing.Filed
	// saved has the other shards' reports.
	saved map[devicesReport][]savedElsewhere
}

type devicesReport struct {
	device checkin.DeviceID
	id     checkin.ReportID
}

type savedElsewhere struct {
	filing.DatedStub
	place uint64 // along its journey
}

// NewElsewhere returns a shard's, which is empty.
func NewElsewhere(own checkin.ShardID) *Elsewhere {
	return &Elsewhere{own: own, saved: make(map[devicesReport][]savedElsewhere)}
}

// Add takes a page of a shard's answer to a query for movers. It must be given its own shard's too.
func (e *Elsewhere) Add(from checkin.ShardID, page *Extract) {
	journeys := page.Journeys()
	for _, part := range page.Parts {
		e.withdrawals = append(e.withdrawals, journeys.Along(part))
	}
	if from == e.own {
		e.journeys = journeys
		return
	}
	for _, f := range page.Reports {
		key := devicesReport{f.Device, f.Report.ID()}
		e.saved[key] = append(e.saved[key], savedElsewhere{filing.DatedStubOf(&f.Report), journeys.Along(f).Index})
	}
}

// Prune drops the reports of its own shard's extract that are withdrawn, or are copies of earlier ones that stand.
func (e *Elsewhere) Prune(x *Extract) {
	x.Drop(e.withdrawals, e.journeys)
	withdrawnAt := lastWithdrawals(e.withdrawals)
	x.Reports = slices.DeleteFunc(x.Reports, func(f filing.Filed) bool {
		return slices.ContainsFunc(e.saved[devicesReport{f.Device, f.Report.ID()}], func(earlier savedElsewhere) bool {
			stands := earlier.place > withdrawnAt[datedReport{f.Device, earlier.Stub, earlier.Date.Moment}]
			return stands && earlier.place < e.journeys.Along(f).Index && earlier.Covers(&f.Report)
		})
	})
}
