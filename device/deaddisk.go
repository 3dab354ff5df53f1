package device

import (
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A device sends nothing until its state is on disk. But if the disk has failed, the cluster is the only place where its reports and
// tallies can last (promise 10). It then sends them from memory, in requests that ask for no plan. After a reboot that disk is an
// old one, whose boot count and report numbers the nonce tells apart: see numbers.go.

// diskTimeout is for how long a disk may finish no write before it counts as failed.
const diskTimeout = 10 * time.Second

// An earlierPlan is what the disk holds until the write with the mark replaced is done.
type earlierPlan struct {
	version  plan.Version
	fallback checkin.NewFallback
	replaced Mark
}

func (k *disk) failed(now unit.Instant) bool { return now >= k.failsAt }

// takesNoPlan reports whether the disk has failed, or still lacks the last plan.
func (k *disk) takesNoPlan(now unit.Instant) bool { return k.failed(now) || k.lacksPlan() }

func (k *disk) lacksPlan() bool { return k.synced < k.earlier.replaced }

// sendsFrom returns the time from which the disk lets a request go, or never if that needs a write, a report or a tally.
func (d *Device) sendsFrom(now unit.Instant) unit.Instant {
	k := &d.disk
	if k.synced == k.changes {
		return now
	}
	k.failsAt = min(k.failsAt, now.Add(diskTimeout))
	switch {
	case len(k.Reports) == 0 && len(d.endedTallies()) == 0:
		return never
	case k.lacksPlan():
		// It may not name its plan (promise 3). Naming the one before would free room that this one holds (promise 5).
		return max(k.failsAt, d.expires)
	default:
		return k.failsAt
	}
}

// onlyReport makes q a request that a device with a failed disk may send. If its last plan never reached the disk, it goes
// back to the version and the fallback that are there, as a reboot would.
func (d *Device) onlyReport(now unit.Instant, q *checkin.Request) {
	q.AckOnly = true
	if !d.leased(now) {
		q.Offer = 0
	}
	if k := &d.disk; k.lacksPlan() {
		q.Version = k.earlier.version
		if k.Fallback != k.earlier.fallback {
			k.Fallback = k.earlier.fallback
			k.changes++
		}
	}
}
