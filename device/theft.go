package device

import (
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A stolen node can say "saved" of a report that it throws away. So a device
// remembers the last few that it was told were saved, and sends them again if it
// learns of a theft. They are not written to disk, which would make every
// renewal's write some ten times as large.

// maxReceipts is ten days of events.
const maxReceipts = 8

// keepReceipts remembers reports that the device has been told are saved.
func (k *disk) keepReceipts(saved []checkin.Report) {
	k.receipts = append(k.receipts, saved...)
	k.receipts = slices.Delete(k.receipts, 0, max(len(k.receipts)-maxReceipts, 0))
}

// NoteTheft takes word, from the given gateway, that a node which the device
// believed has turned out to be stolen. The device starts afresh at that gateway.
func (d *Device) NoteTheft(now unit.Instant, gateway int) {
	d.answered(now, gateway, firstResend) // the thief may have named a long wait
	d.disk.refile()

	x := &d.exchange
	x.open = false
	x.accepted = false // the thief may have used up its numbers
	x.pressing = true
	x.next = now
	d.due = now
}

// refile makes the reports that were said to be saved unsaved again. The cluster
// stores none twice, so nothing is lost by doubting them all.
func (k *disk) refile() {
	n := min(len(k.receipts), MaxBacklog-len(k.Reports))
	if n > 0 {
		k.Reports = slices.Insert(k.Reports, 0, k.receipts[len(k.receipts)-n:]...)
		k.receipts = nil
		k.changes++
	}
}
