package settlement

import (
	"cmp"
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

// This file bounds what one home can do to a statement (promise 8).

const (
	// releaseDelay is the longest from an event's end until an honest device's release.
	releaseDelay = plan.ReleaseDwell + time.Second
	// A noisy sensor may not release until frequency reaches clearOfRelease, and its filter
	// adds filterDelay. That exceeds releaseDelay if frequency recovers by under 12 mHz a second.
	clearOfRelease = plan.Release + 10
	filterDelay    = 200 * time.Millisecond
)

// Longest returns the longest that an honest device can have delivered in an event.
func Longest(e Event, trace Trace) time.Duration {
	cleared := e.End
	for cleared < e.Shown().To && trace.At(cleared) < clearOfRelease {
		cleared = cleared.Add(Tick)
	}
	return max(e.End.Add(releaseDelay), cleared.Add(plan.ReleaseDwell+filterDelay)).Sub(e.Start)
}

// An Exclusion leaves one device's reports out of a statement.
type Exclusion struct {
	Device checkin.DeviceID
	Reason string
}

// Exclusions are in order of device.
type Exclusions []Exclusion

// Find returns where a device's exclusion is, or would be.
func (x Exclusions) Find(id checkin.DeviceID) (int, bool) {
	return slices.BinarySearchFunc(x, id, func(e Exclusion, id checkin.DeviceID) int { return cmp.Compare(e.Device, id) })
}

// Limit empties the records that the revision leaves out, and cuts each of the
// others to what its device's rating could give during the event.
func (r *Revision) Limit(records []Record) {
	for i := range records {
		record := &records[i]
		if at, found := r.Excluded.Find(record.ID); found {
			*record = Record{Member: record.Member, Excluded: r.Excluded[at].Reason}
		}
		left := record.Rating.For(r.Longest)
		for _, report := range record.Reports {
			report.Energy = min(max(report.Energy, 0), left)
			left -= report.Energy
			for j := range report.Power {
				report.Power[j].Watts = min(max(report.Power[j].Watts, 0), record.Rating)
			}
		}
	}
}
