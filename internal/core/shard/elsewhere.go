package shard

import (
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// Elsewhere is what one shard's reader needs of its movers' other shards. Those may have withdrawn a report, or saved it first.
type Elsewhere struct {
	own         ID
	journeys    Journeys // in its own shard
	withdrawals []Filed
	// saved has the other shards' reports.
	saved map[devicesReport][]savedElsewhere
}

type devicesReport struct {
	device checkin.DeviceID
	id     checkin.ReportID
}

type savedElsewhere struct {
	datedStub
	place uint64 // along its journey
}

// NewElsewhere returns a shard's, which is empty.
func NewElsewhere(own ID) *Elsewhere {
	return &Elsewhere{own: own, saved: make(map[devicesReport][]savedElsewhere)}
}

// Add takes a page of a shard's answer to a query for movers. It must be given its own shard's too.
func (e *Elsewhere) Add(from ID, page *Extract) {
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
		e.saved[key] = append(e.saved[key], savedElsewhere{datedStubOf(&f.Report), journeys.Along(f).Index})
	}
}

// Prune drops the reports of its own shard's extract that are withdrawn, or are copies of earlier ones that stand.
func (e *Elsewhere) Prune(x *Extract) {
	x.Drop(e.withdrawals, e.journeys)
	withdrawnAt := lastWithdrawals(e.withdrawals)
	x.Reports = slices.DeleteFunc(x.Reports, func(f Filed) bool {
		return slices.ContainsFunc(e.saved[devicesReport{f.Device, f.Report.ID()}], func(earlier savedElsewhere) bool {
			stands := earlier.place > withdrawnAt[datedReport{devicesStub{f.Device, earlier.stub}, earlier.date.Moment}]
			return stands && earlier.place < e.journeys.Along(f).Index && earlier.covers(&f.Report)
		})
	})
}

// A shard stores a mover's report again in a new epoch, in case its old shard has lost it. If that has exported and deleted
// it instead, it has no copy by which the new one could be skipped. But it still remembers the report.

// Question returns [Query.Remembered] for some reports.
func Question(reports []Filed) []byte {
	return wire.List(nil, reports, func(b []byte, f Filed) []byte {
		f.Report.Power = nil
		return f.Report.Append(wire.Fixed(b, f.Device))
	})
}

// remembered returns those of a question's reports that the shard knows to have been stored. Each has the index of
// its device's last arrival, so it stands only for a copy that was saved further along the journey.
func (s *Shard) remembered(question []byte, journeys Journeys) []Filed {
	if question == nil {
		return nil
	}
	r := wire.NewReader(question)
	asked := wire.ReadList(&r, func(r *wire.Reader) (f Filed) {
		f.Device = checkin.DeviceID(r.Fixed())
		f.Report.Read(r)
		f.Report.Power = nil
		return f
	})
	var known []Filed
	for _, f := range asked {
		position, enrolled := s.roster.positions.Find(f.Device)
		if stays := journeys[f.Device]; enrolled && stays != nil && !r.Failed() && s.surelySaved(&s.contacts[position], &f.Report, f.Report.Nonce) {
			f.Index = stays[len(stays)-1].Index
			known = append(known, f)
		}
	}
	return known
}
