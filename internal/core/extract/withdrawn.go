package extract

import (
	"crypto/ed25519"
	"slices"

	"prearm/internal/core/filing"
	"prearm/protocol/checkin"
)

// DropWithdrawn drops the reports that a later withdrawal names, and notes the withdrawals.
func (x *Extract) DropWithdrawn() {
	for i := range x.Parts {
		if f := &x.Parts[i]; filing.IsWithdrawal(&f.Report) {
			x.Withdrawals = append(x.Withdrawals, *f)
		}
	}
	x.Drop(x.Withdrawals, nil)
}

// A datedReport is what a withdrawal names.
type datedReport struct {
	device   checkin.DeviceID
	stub     filing.Stub
	crossing checkin.Moment
}

func datedReportOf(f *filing.Filed) datedReport {
	return datedReport{f.Device, filing.StubOf(&f.Report), checkin.Moment{Era: f.Report.Dating.Era, Time: f.Report.Crossing}}
}

// lastWithdrawals returns the index of the last withdrawal of each report.
func lastWithdrawals(withdrawals []filing.Filed) map[datedReport]uint64 {
	last := map[datedReport]uint64{}
	for i := range withdrawals {
		key := datedReportOf(&withdrawals[i])
		last[key] = max(last[key], withdrawals[i].Index)
	}
	return last
}

// Drop drops the reports that are named by a later one of some withdrawals, which are placed along the same journeys.
func (x *Extract) Drop(withdrawals []filing.Filed, journeys Journeys) {
	withdrawnAt := lastWithdrawals(withdrawals)
	if len(withdrawnAt) > 0 {
		x.Reports = slices.DeleteFunc(x.Reports, func(f filing.Filed) bool { return journeys.Along(f).Index <= withdrawnAt[datedReportOf(&f)] })
	}
}

// Resavings signs those of the extract's reports that have not been withdrawn.
func (x *Extract) Resavings(authority ed25519.PrivateKey) []filing.Resaving {
	x.DropWithdrawn()
	return filing.SignResavings(authority, &x.Timeline, x.Reports, x.Parts)
}
