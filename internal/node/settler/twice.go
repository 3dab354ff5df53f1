package settler

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

// ErrPaidTwice is returned for a revision that holds a report which another event's closed statement holds.
var ErrPaidTwice = errors.New("would be paid twice")

// CheckPaidOnce fails if a revision shares a report with another event's closed
// statement. That can happen if a clock was corrected between the making of the two.
func (s *Settler) CheckPaidOnce(ctx context.Context, r *settlement.Revision) error {
	brief, cancel := context.WithTimeout(ctx, fleetTimeout)
	defer cancel()
	closed, err := s.Fleet.Closed(brief, settlement.Span{To: settlement.LastTime})
	if err != nil {
		return err
	}
	closed = slices.DeleteFunc(closed, func(other settlement.Revision) bool { return other.Event.ID == r.Event.ID })
	if len(closed) == 0 {
		return nil
	}
	for _, cut := range r.Cuts {
		if cut.Totals.Activations == 0 {
			continue
		}
		if err := s.checkCut(ctx, r, cut, closed); err != nil {
			return err
		}
	}
	return nil
}

// checkCut is CheckPaidOnce for one shard. It replays only the closed statements
// that could have placed one of the revision's reports, which is usually none.
func (s *Settler) checkCut(ctx context.Context, r *settlement.Revision, cut settlement.Cut, closed []settlement.Revision) error {
	own := s.readPortion(ctx, r, cut)
	if own.err != nil || len(own.records) == 0 {
		return own.err
	}
	// The records have corrected dates, so the reports are read again as they were saved.
	q := queryFor(r, cut.Through)
	q.NoMembers = true
	x, err := s.Extract(ctx, cut.Shard, q)
	if err != nil {
		return err
	}
	// Another statement's cut may be the later one, so this read is for the present timeline.
	q.Through = 0
	q.Device = own.records[0].ID
	present, err := s.ExtractPage(ctx, cut.Shard, q)
	if err != nil {
		return err
	}
	x.Timeline = present.Timeline
	paid := paidIn(own.records)
	x.Reports = slices.DeleteFunc(x.Reports, func(f shard.Filed) bool { return !paid[paidReport{f.Device, f.Report.ID()}] })

	for i := range closed {
		other := &closed[i]
		otherCut, _ := other.Cut(cut.Shard)
		if !other.MayHold(otherCut, &x) {
			continue
		}
		theirs := s.readPortion(ctx, other, otherCut)
		if theirs.err != nil {
			return theirs.err
		}
		for _, record := range theirs.records {
			for _, report := range record.Reports {
				if paid[paidReport{record.ID, report.ID()}] {
					return fmt.Errorf("report %d of device %v %w, since the closed statement of event %d holds it too: settle event %d again, "+
						"and if it still holds the report, reopen event %[4]d or leave the device out", report.Number, record.ID, ErrPaidTwice, other.Event.ID, r.Event.ID)
				}
			}
		}
	}
	return nil
}

// A paidReport names one report among all of a shard's.
type paidReport struct {
	device checkin.DeviceID
	id     checkin.ReportID
}

func paidIn(records []settlement.Record) map[paidReport]bool {
	paid := make(map[paidReport]bool, len(records))
	for _, record := range records {
		for _, report := range record.Reports {
			paid[paidReport{record.ID, report.ID()}] = true
		}
	}
	return paid
}
