package device

import (
	"cmp"
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

const (
	// MaxBacklog bounds the unsaved reports: over three years of events. Beyond it, the
	// shortest of those with the least energy are merged into one. So a flapping sensor
	// costs only its own false trips their detail, and no energy goes unreported.
	MaxBacklog = 1024
	// detailedReports is how many of the newest keep the shape of their power.
	// The rest keep its mean, which brings a full backlog to about 70 kB.
	detailedReports = 32
	// mayHaveBeenSent is how many of the oldest the cluster may hold already. It would
	// take a merged one for a copy, or count its energy twice, so they stay as they are.
	mayHaveBeenSent = maxReceipts + checkin.MaxReports
)

// Backlog returns how many reports are not yet saved.
func (d *Device) Backlog() int { return len(d.disk.Reports) }

// makeRoom readies the backlog for an activation's checkpoints, and then its report.
func (k *disk) makeRoom() {
	for len(k.Reports) >= MaxBacklog {
		k.mergeLeast()
	}
	if n := len(k.Reports); n >= detailedReports {
		flattenPower(&k.Reports[n-detailedReports])
	}
}

// flattenPower replaces a report's power by one step, which begins when the power did
// and holds the same energy.
func flattenPower(r *checkin.Report) {
	if len(r.Power) < 2 {
		return
	}
	start := r.Power[0].After
	millis := max((r.Duration - start).Milliseconds(), 1)
	var peak unit.Watts
	for _, point := range r.Power {
		peak = max(peak, point.Watts)
	}
	mean := unit.Watts(int64(r.Energy) / millis)
	r.Power = []checkin.Breakpoint{{After: start, Watts: min(mean, peak)}}
}

// mergeLeast makes one report of the two that have the least to lose by it.
func (k *disk) mergeLeast() {
	least := k.cheapestToMerge(-1)
	next := k.cheapestToMerge(least)
	earlier, later := min(least, next), max(least, next)
	k.waiting = slices.DeleteFunc(k.waiting, func(w waitingReport) bool {
		return w.number == k.Reports[earlier].Number || w.number == k.Reports[later].Number
	})
	k.Reports[earlier] = merge(&k.Reports[earlier], &k.Reports[later])
	k.Reports = slices.Delete(k.Reports, later, later+1)
	k.changes++
}

// cheapestToMerge returns the place of the report that has the least to lose by merging, leaving
// one place out. That is one that is merged already, or else the shortest of those with the least energy.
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

// merge returns a report that stands for two, under the identity of the earlier. It
// says what they all came after. The shard takes the time of saving for what they came before.
func merge(earlier, later *checkin.Report) checkin.Report {
	notBefore := earlier.Dating.NotBefore
	if earlier.Crossing != 0 {
		notBefore = checkin.Moment{Era: earlier.Dating.Era, Time: max(earlier.Crossing.Add(-earlier.Dating.Doubt), 0)}
	}
	return checkin.Report{
		Nonce:    earlier.Nonce,
		Number:   earlier.Number,
		Dating:   checkin.Dating{NotBefore: notBefore},
		Duration: min(earlier.Duration+later.Duration, maxDuration),
		Energy:   earlier.Energy + later.Energy,
		Merged:   max(earlier.Merged, 1) + max(later.Merged, 1),
	}
}
