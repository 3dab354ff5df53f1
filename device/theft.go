package device

import (
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A stolen node can say "saved" of a report that it throws away. So a device keeps
// the newest reports that it was told were saved, as receipts on its disk, and sends
// them again when it learns of a theft. It does the same when the cluster has been
// restored, or has accepted a loss.

const (
	// receiptBytes keeps a state with no unsaved report inside one 4,096-byte page of
	// flash. A write costs a whole page anyway, so receipts add no wear.
	receiptBytes = 3900
	// maxReceipts is about seven weeks of events.
	maxReceipts = receiptBytes / (reportBytes + breakpointBytes)
	// redatingBytes lets a receipt grow, as when it gets another date.
	redatingBytes = 12
)

// keepReceipts remembers the last reports that the device has been told are saved. The newest
// keep their points for as long as those fit, and the others only their mean power.
func (k *disk) keepReceipts(saved []checkin.Report) {
	if len(saved) == 0 {
		return
	}
	k.Receipts = append(k.Receipts, saved...)
	k.Receipts = slices.Delete(k.Receipts, 0, max(len(k.Receipts)-maxReceipts, 0))
	if fitEasily(k.Receipts) {
		return
	}
	room := receiptBytes
	for i := range k.Receipts {
		room -= flatSize(k.Receipts[i])
	}
	for i := range slices.Backward(k.Receipts) {
		if more := max(pointsSize(k.Receipts[i].Power)-breakpointBytes, 0); more <= room {
			room -= more
		} else {
			k.Receipts[i].Flatten()
		}
	}
}

// fitEasily reports whether receipts would fit even if each point took twice its most. That needs no encoding.
func fitEasily(receipts []checkin.Report) bool {
	most := 0
	for i := range receipts {
		most += maxEncodedSize(&receipts[i]) + breakpointBytes*(len(receipts[i].Power)+1)
	}
	return most <= receiptBytes
}

// flatSize returns the room that a receipt needs with one point of power.
func flatSize(r checkin.Report) int {
	var scratch [2 * reportBytes]byte
	r.Power = nil
	return min(len(r.Append(scratch[:0]))+redatingBytes, maxEncodedSize(&r)) + breakpointBytes
}

func pointsSize(points []checkin.Breakpoint) (size int) {
	var scratch [2 * breakpointBytes]byte
	var before checkin.Breakpoint
	for _, point := range points {
		size += len(point.Append(scratch[:0], before))
		before = point
	}
	return size
}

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

// resendReceipts makes the receipts unsaved reports again, and forgets which parts were saved.
func (d *Device) resendReceipts() {
	k := &d.disk
	d.exchange.partsSent, d.exchange.partsSaved = partProgress{}, partProgress{}
	if len(k.Receipts) > 0 {
		// A reply to the open request would seem to cover the receipts, which it does not carry.
		d.exchange.lastReport = 0
	}
	k.Reports = slices.Insert(k.Reports, 0, k.Receipts...)
	k.Receipts = nil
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
