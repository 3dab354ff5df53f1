package shard

import (
	"hash/crc32"

	"prearm/protocol/checkin"
)

// filePart stores a part of a report's power, and reports whether it is now stored. A part counts
// against the device's quota as a report does (promise 8).
func (s *Shard) filePart(from *arrival, part *checkin.Report, into *Block) bool {
	c := &s.contacts[from.position]
	s.encoded = part.Append(s.encoded[:0])
	checksum := crc32.ChecksumIEEE(s.encoded)
	if checksum == c.filing.lastPart {
		return true
	}
	if clampReport(part, c.rating) {
		s.noteBreach(from.position, OverRating)
	}
	if !s.store(from, part, into) {
		return false
	}
	c.filing.lastPart = checksum
	return true
}

// JoinParts puts the points of the extract's parts in front of their reports' own. A report whose parts
// are not all there, as after a restore from a backup, gets its mean power instead.
func (x *Extract) JoinParts() {
	type key struct {
		device checkin.DeviceID
		report checkin.ReportID
	}
	ahead := map[key][]checkin.Breakpoint{}
	for i := range x.Parts {
		part := &x.Parts[i].Report
		k := key{x.Parts[i].Device, part.ID()}
		// A device that has rebooted sends its parts again, so they can overlap.
		if points := ahead[k]; part.Skipped <= len(points) {
			known := min(len(points)-part.Skipped, len(part.Power))
			ahead[k] = append(points, part.Power[known:]...)
		}
		part.Power = nil // so that the points are not in memory twice
	}
	x.Parts = nil

	for i := range x.Reports {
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
		delete(ahead, k) // only the first copy of a report is settled
	}
}
