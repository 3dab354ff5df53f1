package device

import (
	"math"
	"math/rand/v2"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A device cannot tell that its disk is an old copy, or blank. Its boot count and
// its reports' numbers may then be ones that the cluster has seen. This file has
// what tells them apart, and how the device catches up.

// drawNonce returns the nonce of a boot, which is never zero.
func drawNonce(seed uint64, boot uint32, now unit.Instant) checkin.Nonce {
	random := rand.NewPCG(seed^uint64(now), ^uint64(boot))
	return checkin.Nonce(1 + random.Uint64()%math.MaxUint32)
}

func (d *Device) number() checkin.Number { return checkin.NewNumber(d.disk.Boot, d.exchange.sequence) }

// restartNumbers goes on under the boot count that the cluster has named. The
// plan and its lease stay, since the clock has not restarted. The first time it
// asks again at once; after that, someone else may be using its keys.
func (d *Device) restartNumbers(now unit.Instant, boot uint32) {
	x := &d.exchange
	d.disk.Boot = boot
	d.disk.changes++
	x.next = now
	if x.restarted {
		x.next = now.Add(defaultResendDelay/2 + d.randomDuration(defaultResendDelay))
	}
	x.sequence = 0
	x.urgent = true
	x.restarted = true
}

// skipReportsTo numbers later activations after the last report that the cluster
// has saved. Earlier ones keep their numbers, and the nonce tells them apart. So
// does one that is running, since a checkpoint may already have given it one.
func (d *Device) skipReportsTo(last checkin.ReportNumber) {
	k := &d.disk
	k.skipTo = max(k.skipTo, last)
	if k.skipTo > k.Filed && !d.activated {
		k.Filed = k.skipTo
		k.changes++
	}
}
