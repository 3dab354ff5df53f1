package device

import (
	"slices"

	"prearm/internal/checkin"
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

// NoteTheft says that a node which the device believed has turned out to be
// stolen. The cluster stores no report twice, so nothing is lost by doubting all.
func (d *Device) NoteTheft() { d.disk.doubted = true }

// refile makes doubted reports unsaved again. It must wait for a new request, or
// the reply to one that lacks them would seem to cover them.
func (k *disk) refile() {
	if !k.doubted {
		return
	}
	k.doubted = false
	n := min(len(k.receipts), MaxBacklog-len(k.Reports))
	if n > 0 {
		k.Reports = slices.Insert(k.Reports, 0, k.receipts[len(k.receipts)-n:]...)
		k.receipts = nil
		k.changes++
	}
}
