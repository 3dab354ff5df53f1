package device

import (
	"slices"
	"testing"

	"prearm/protocol/checkin"
)

// Lines 26 and 345. A receipt is what the home resends after a restore, and the dip is then scored on it.
func TestAnOlderReceiptKeepsItsShape(t *testing.T) {
	var k disk
	var earlier []byte
	for n := range maxReceipts {
		report := rampReport()
		report.Number, report.Power[1].Watts = checkin.ReportNumber(n+1), report.Power[1].Watts+1
		earlier = k.Shapes()
		k.keepReceipts([]checkin.Report{report})
	}
	for name, c := range map[string]struct {
		shapes []byte
		whole  bool
	}{
		"with its second file":            {k.Shapes(), true},
		"which missed its last write":     {earlier, true},
		"which is lost":                   {nil, false},
		"which is cut short in its write": {k.Shapes()[:1000], false},
	} {
		d := &Device{}
		if err := d.disk.Decode(k.Append(nil)); err != nil {
			t.Fatal(err)
		}
		d.disk.TakeShapes(c.shapes)
		d.resendReceipts()
		whole := slices.EqualFunc(d.disk.Reports, k.Receipts, func(a, b checkin.Report) bool { return !a.Flattened && slices.Equal(a.Power, b.Power) })
		if oldest := d.disk.Reports[0]; whole != c.whole || oldest.Flattened == c.whole || oldest.Energy != k.Receipts[0].Energy {
			t.Errorf("%s: the oldest is resent with %d points", name, len(oldest.Power))
		}
	}
}

// The state must fit its flash when the receipts join a backlog.
func TestResentReceiptsTakeNoMorePointsThanABacklogHas(t *testing.T) {
	d := &Device{}
	for range maxReceipts {
		d.disk.keepReceipts([]checkin.Report{rampReport()})
		d.disk.Reports = append(d.disk.Reports, rampReport())
	}
	d.resendReceipts()
	points := 0
	for _, r := range d.disk.Reports {
		points += len(r.Power) - 1
	}
	if points > receiptPoints {
		t.Errorf("it has %d points", points)
	}
}
