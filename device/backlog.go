package device

import (
	"cmp"
	"slices"
	"time"

	"prearm/protocol/checkin"
)

const (
	// MaxBacklog is the most unsaved reports that a device keeps at first: over three years of events. When the
	// backlog is full, the reports with the least energy are merged into one. So a flapping sensor
	// loses only the detail of its own false trips, and no energy goes unreported.
	MaxBacklog = 1024
	// The backlog has room for one more with each day that its oldest has waited, up to longestBacklog. Real dips come
	// less often than that. False trips that come faster gain no room, in which they would hold up the real ones.
	longestBacklog = 2 * MaxBacklog
	// pointsPerReport take about as much of the disk as one report. The backlog keeps that many points of power, in its newest reports,
	// for each report that it is short of longestBacklog, up to MaxBacklog of those. Older reports keep only their mean power.
	pointsPerReport = 12
	// mayHaveBeenSent is how many of the oldest reports the cluster may already hold. They are never
	// merged: the cluster would drop the merged report as a duplicate, or count its energy twice.
	mayHaveBeenSent = maxReceipts + checkin.MaxReports
)

// Backlog returns how many reports are not yet saved.
func (d *Device) Backlog() int { return len(d.disk.Reports) }

// makeRoom makes space in the backlog for one more report. It is called when an activation starts,
// since a checkpoint may be written long before the final report.
func (k *disk) makeRoom(now checkin.Moment) {
	if len(k.Reports) >= MaxBacklog && len(k.Reports) >= min(MaxBacklog+k.daysWaited(now), longestBacklog) {
		k.mergeLeast()
	}
	k.thinBacklog()
}

func (k *disk) thinBacklog() {
	keepPoints(k.Reports, pointsPerReport*min(longestBacklog-len(k.Reports), MaxBacklog))
}

// keepPoints leaves so many points in the newest of some reports. The others keep only their mean power.
func keepPoints(reports []checkin.Report, most int) {
	for i := range slices.Backward(reports) {
		if most -= len(reports[i].Power); most < 0 {
			reports[i].Flatten()
		}
	}
}

// daysWaited returns the age of the oldest unsaved report, or zero if the device has never known the time.
func (k *disk) daysWaited(now checkin.Moment) int {
	oldest := notBefore(&k.Reports[0])
	if oldest.Time == 0 {
		return 0
	}
	return int(max(now.Time.Sub(oldest.Time), 0) / (24 * time.Hour))
}

// notBefore returns a lower bound on a report's crossing, or zero.
func notBefore(r *checkin.Report) checkin.Moment {
	if r.Crossing == 0 {
		return r.Dating.NotBefore
	}
	return checkin.Moment{Era: r.Dating.Era, Time: max(r.Crossing.Add(-r.Dating.Uncertainty), 0)}
}

// mergeLeast makes one report of the two that have the least to lose by it.
func (k *disk) mergeLeast() {
	least := k.cheapestToMerge(-1)
	next := k.cheapestToMerge(least)
	earlier, later := min(least, next), max(least, next)
	k.waiting = slices.DeleteFunc(k.waiting, func(w reportCrossing) bool {
		return w.number == k.Reports[earlier].Number || w.number == k.Reports[later].Number
	})
	k.Reports[earlier] = merge(&k.Reports[earlier], &k.Reports[later])
	k.Reports = slices.Delete(k.Reports, later, later+1)
	k.changes++
}

// cheapestToMerge returns the index of the report that loses least by being merged, leaving out the
// index skipped. A report that is already merged comes first, then the least energy, then the
// shortest.
func (k *disk) cheapestToMerge(skipped int) int {
	least := -1
	for i := mayHaveBeenSent; i < len(k.Reports); i++ {
		if i != skipped && (least < 0 || compareMergeCost(&k.Reports[i], &k.Reports[least]) < 0) {
			least = i
		}
	}
	return least
}

func compareMergeCost(a, b *checkin.Report) int {
	return cmp.Or(cmp.Compare(b.Merged, a.Merged), cmp.Compare(a.Energy, b.Energy), cmp.Compare(a.Duration, b.Duration))
}

// merge returns one report for two, with the identity of the earlier. It has no crossing, only a lower
// bound on the time. The shard uses the time at which it saves the report as the upper bound.
func merge(earlier, later *checkin.Report) checkin.Report {
	return checkin.Report{
		Nonce:    earlier.Nonce,
		Number:   earlier.Number,
		Dating:   checkin.Dating{NotBefore: notBefore(earlier)},
		Duration: min(earlier.Duration+later.Duration, maxDuration),
		Energy:   min(earlier.Energy+later.Energy, checkin.MaxEnergy),
		Merged:   max(earlier.Merged, 1) + max(later.Merged, 1),
	}
}
