package device

import (
	"math"
	"math/rand/v2"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A device cannot tell that its disk is an old copy, or blank. It may then repeat a boot count and
// report numbers that the cluster has already seen. A random nonce for each boot tells the repeats
// apart, and the cluster's replies move the counters past the numbers that were used.

// drawNonce returns the nonce of a boot, which is never zero.
func drawNonce(seed uint64, boot uint32, now unit.Instant) checkin.Nonce {
	random := rand.NewPCG(seed^uint64(now), ^uint64(boot))
	return checkin.Nonce(1 + random.Uint64()%math.MaxUint32)
}

func (d *Device) number() checkin.Number { return checkin.NewNumber(d.disk.Boot, d.exchange.sequence) }

// restartNumbers switches to the boot count that the cluster has named. The plan and its lease stay,
// since the clock has not restarted. After one such reply the device asks again at once. After two in
// a row it waits about a second, since someone else may be using its keys.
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

// skipReportsTo makes later activations' numbers follow the last report that the cluster has saved.
// Reports that are already filed keep their numbers, and the nonce tells them apart. A running
// activation keeps its number too, since a checkpoint may already hold it.
func (d *Device) skipReportsTo(last checkin.ReportNumber) {
	k := &d.disk
	k.skipTo = max(k.skipTo, last)
	if k.skipTo > k.Filed && !d.activated {
		k.Filed = k.skipTo
		k.changes++
	}
}
