package device

import (
	"slices"

	"prearm/protocol/unit"
)

// A stolen node can say "saved" of a report that it throws away. So a device keeps
// the newest reports that it was told were saved, as receipts on its disk, and sends
// them again when it learns of a theft. It does the same when the cluster has been
// restored, or has accepted a loss.

// NoteDirectory takes the LastTheft of the directory that the shell holds. Call it after Boot, and
// whenever the directory changes. If the theft is new to the device, its receipts become unsaved
// reports again. The cluster never counts a report twice, so sending them all is harmless.
//
// The theft and the reports go to disk in one write, so a power cut cannot keep one without the other.
func (d *Device) NoteDirectory(now unit.Instant, lastTheft uint64) {
	k := &d.disk
	if lastTheft <= k.LastTheft {
		return
	}
	k.LastTheft = lastTheft
	d.resendReceipts()
	d.due = now
}

// noteEpoch takes a reply's EpochMark. If that has changed, the cluster may have lost reports that it called saved.
func (d *Device) noteEpoch(mark uint32) {
	if mark != d.disk.EpochMark {
		d.disk.EpochMark = mark
		d.resendReceipts()
	}
}

// resendReceipts makes the receipts unsaved reports again, and forgets which parts and tallies were saved.
func (d *Device) resendReceipts() {
	k := &d.disk
	d.exchange.partsSent, d.exchange.partsSaved = partProgress{}, partProgress{}
	if len(k.Receipts) > 0 {
		// A reply to the open request would seem to cover the receipts, which it does not carry.
		d.exchange.lastReport = 0
	}
	k.Reports = slices.Insert(k.Reports, 0, k.Receipts...)
	k.Receipts = nil
	k.Tallies.Saved, d.exchange.talliesSent = 0, 0
	k.thinBacklog()
	k.changes++
}

// NoteTheft tells the device that a node which it trusted has turned out to be stolen. The device
// drops its open request, and sends a new one at once to the given gateway, which brought the news.
func (d *Device) NoteTheft(now unit.Instant, gateway int) {
	d.noteReply(now, gateway, defaultResendDelay) // the thief may have named a long wait
	d.calendar.forgetFixes()
	d.doubtDates()

	x := &d.exchange
	x.open = false
	x.accepted = false // the thief may have used up its numbers
	x.urgent = true
	x.next = now
	d.due = now
}
