package device

import (
	"cmp"
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

const (
	// MaxBacklog bounds the unsaved reports: over three years of events. Beyond
	// it, the shortest of those with the least energy makes way and is counted.
	// So a flapping sensor pushes out only its own false trips.
	MaxBacklog = 1024
	// detailedReports is how many of the newest keep the shape of their power.
	// The rest keep its mean, which brings a full backlog to about 70 kB.
	detailedReports = 32
)

// Backlog returns how many reports are not yet saved, and how many were ever dropped.
func (d *Device) Backlog() (unsaved int, dropped uint64) { return len(d.disk.Reports), d.disk.Dropped }

// makeRoom readies the backlog for one more report.
func (k *disk) makeRoom() {
	if len(k.Reports) >= MaxBacklog {
		k.dropLeast()
	}
	if n := len(k.Reports); n >= detailedReports {
		level(&k.Reports[n-detailedReports])
	}
}

// level replaces a report's power by one step, which begins when the power did
// and holds the same energy.
func level(r *checkin.Report) {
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

func (k *disk) dropLeast() {
	least := 0
	for i := range k.Reports {
		r, lowest := &k.Reports[i], &k.Reports[least]
		if cmp.Or(cmp.Compare(r.Energy, lowest.Energy), cmp.Compare(r.Duration, lowest.Duration)) < 0 {
			least = i
		}
	}
	k.waiting = slices.DeleteFunc(k.waiting, func(w waitingReport) bool { return w.number == k.Reports[least].Number })
	k.Reports = slices.Delete(k.Reports, least, least+1)
	k.Dropped++
}
