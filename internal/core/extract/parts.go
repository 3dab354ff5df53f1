package extract

import (
	"slices"

	"prearm/protocol/checkin"
)

// JoinParts puts the points of the extract's parts in front of their reports' own. A report whose parts
// are not all there, as after a restore from a backup, gets its mean power instead.
// It first drops the reports that have been withdrawn.
func (x *Extract) JoinParts() {
	x.DropWithdrawn()
	type key struct {
		device checkin.DeviceID
		report checkin.ReportID
	}
	ahead := map[key][]checkin.Breakpoint{}
	parts := x.Parts
	x.Parts = nil
	for i := range x.Reports {
		// No part changes a report that was saved before it.
		for ; len(parts) > 0 && parts[0].Index <= x.Reports[i].Index; parts = parts[1:] {
			part := &parts[0].Report
			k := key{parts[0].Device, part.ID()}
			ahead[k] = withPart(ahead[k], part)
			part.Power = nil // so that the points are not in memory twice
		}
		r := &x.Reports[i].Report
		if r.Skipped == 0 {
			continue
		}
		k := key{x.Reports[i].Device, r.ID()}
		if points := ahead[k]; r.Skipped <= len(points) {
			r.Power = append(points[:r.Skipped], r.Power...)
			r.Skipped = 0
			// Each part counts its times from the crossing. One that went back would add its power twice (promise 8).
			for j := 1; j < len(r.Power); j++ {
				r.Power[j].After = max(r.Power[j].After, r.Power[j-1].After)
			}
		} else {
			r.Flatten()
		}
		delete(ahead, k) // another report with this ID has parts of its own
	}
}

// withPart adds a part to the points that came before it. A device that has rebooted sends its parts again, so they
// can overlap. If they differ the later holds, since a thief can file parts under a number that its home has yet to use.
func withPart(points []checkin.Breakpoint, part *checkin.Report) []checkin.Breakpoint {
	end := part.Skipped + len(part.Power)
	if part.Skipped > len(points) || end <= len(points) && slices.Equal(points[part.Skipped:end], part.Power) {
		return points
	}
	return append(points[:part.Skipped], part.Power...)
}
