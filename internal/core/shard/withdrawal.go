package shard

import (
	"slices"

	"prearm/protocol/checkin"
)

// Reports are looked up by date, so whoever reads a misdated one may not see that it was dated again, and
// two events would pay it (promise 10). So the shard also stores a withdrawal under the old date: a part with no points.

func isWithdrawal(r *checkin.Report) bool { return r.Partial && len(r.Power) == 0 }

// withdrawMisdated withdraws the saved reports that r dates again. One that was only a little out stays,
// since a reader sees both, and the first may have more of the power's shape; but not if a forgotten clock dated it.
func (s *Shard) withdrawMisdated(from *arrival, r *checkin.Report, into *Deposit) {
	for _, saved := range s.contacts[from.position].filing.namesakes(&s.stubs, r) {
		forgotten := saved.stub == stubOf(r) && s.timeline.Learnt(saved.date.Era) && s.datedNow(r)
		if forgotten || saved.redatedBy(r) && r.Crossing.Sub(saved.date.Time).Abs() > MaxUncertainty {
			s.store(from, &checkin.Report{
				Nonce: r.Nonce, Number: r.Number, Duration: r.Duration, Energy: r.Energy, Partial: true,
				Crossing: saved.date.Time, Dating: checkin.Dating{Era: saved.date.Era, Uncertainty: saved.date.Uncertainty},
			}, into)
			if s.justMoved == nil {
				s.justMoved = make(map[devicesStub]bool)
			}
			s.justMoved[devicesStub{from.id, saved.stub}] = true
		}
	}
}

// A devicesStub names one device's report, whatever its date.
type devicesStub struct {
	device checkin.DeviceID
	stub   stub
}

// DropWithdrawn drops the reports that a later withdrawal names, and notes the withdrawals.
func (x *Extract) DropWithdrawn() {
	for i := range x.Parts {
		if f := &x.Parts[i]; isWithdrawal(&f.Report) {
			x.Withdrawals = append(x.Withdrawals, *f)
		}
	}
	x.Drop(x.Withdrawals, nil)
}

// A datedReport is what a withdrawal names.
type datedReport struct {
	devicesStub
	crossing checkin.Moment
}

func datedReportOf(f *Filed) datedReport {
	return datedReport{devicesStub{f.Device, stubOf(&f.Report)}, checkin.Moment{Era: f.Report.Dating.Era, Time: f.Report.Crossing}}
}

// lastWithdrawals returns the index of the last withdrawal of each report.
func lastWithdrawals(withdrawals []Filed) map[datedReport]uint64 {
	last := map[datedReport]uint64{}
	for i := range withdrawals {
		key := datedReportOf(&withdrawals[i])
		last[key] = max(last[key], withdrawals[i].Index)
	}
	return last
}

// Drop drops the reports that are named by a later one of some withdrawals, which are placed along the same journeys.
func (x *Extract) Drop(withdrawals []Filed, journeys Journeys) {
	withdrawnAt := lastWithdrawals(withdrawals)
	if len(withdrawnAt) > 0 {
		x.Reports = slices.DeleteFunc(x.Reports, func(f Filed) bool { return journeys.Along(f).Index <= withdrawnAt[datedReportOf(&f)] })
	}
}
