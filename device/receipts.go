package device

import (
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// The state is written at every renewal, so its receipts must fit in one page of flash, and the older ones there have only
// their mean power. A dip is scored on the shape of that power. So the shapes go in a second file, which changes once in a dip.

const (
	// receiptBytes keeps a state with no unsaved report inside one 4,096-byte page of
	// flash. A write costs a whole page anyway, so receipts add no wear.
	receiptBytes = 3900
	// maxReceipts is about seven weeks of events under static, but three days of them under FCR-D.
	maxReceipts = receiptBytes / (reportBytes + breakpointBytes)
	// receiptPoints is as many as a backlog keeps, since receipts can become one again.
	receiptPoints = pointsPerReport * MaxBacklog
	// redatingBytes lets a receipt grow, as when it gets another date.
	redatingBytes = 12
)

// keepReceipts remembers the last reports that the device has been told are saved.
func (k *disk) keepReceipts(saved []checkin.Report) {
	k.Receipts = append(k.Receipts, saved...)
	k.Receipts = slices.Delete(k.Receipts, 0, max(len(k.Receipts)-maxReceipts, 0))
	keepPoints(k.Receipts, receiptPoints)
}

// onePage returns receipts as the state's encoding has them. The newest keep their points for as long as those fit.
func onePage(receipts []checkin.Report) []checkin.Report {
	if fitEasily(receipts) {
		return receipts
	}
	receipts = slices.Clone(receipts)
	room := receiptBytes
	for i := range receipts {
		room -= flatSize(receipts[i])
	}
	for i := range slices.Backward(receipts) {
		if more := max(pointsSize(receipts[i].Power)-breakpointBytes, 0); more <= room {
			room -= more
		} else {
			receipts[i].Flatten()
		}
	}
	return receipts
}

// Shapes returns the receipts with all of their points, or nil if [State.Append] has room for those. Whenever the bytes are new,
// write them to a file of their own, after the state. Nothing waits for that: without it, a resent report may have only its mean power.
func (s *State) Shapes() []byte {
	if fitEasily(s.Receipts) {
		return nil
	}
	return appendReports(nil, s.Receipts)
}

// TakeShapes gives a decoded state's receipts their points again, from what [State.Shapes] last returned. That may be out of date.
func (s *State) TakeShapes(b []byte) {
	r := wire.NewReader(b)
	shapes := readReports(&r, maxReceipts)
	for i := 0; i < len(shapes) && !r.Failed(); i++ {
		for j := range s.Receipts {
			if whole, own := &shapes[i], &s.Receipts[j]; own.Flattened && own.ID() == whole.ID() && own.Duration == whole.Duration && own.Energy == whole.Energy {
				own.Power, own.Skipped, own.Flattened = whole.Power, whole.Skipped, whole.Flattened
			}
		}
	}
	keepPoints(s.Receipts, receiptPoints)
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
